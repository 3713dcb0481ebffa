#pragma once

// All that a worker sees of a guest, whether it is a set of processes or a virtual machine.

#include <cstdint>
#include <map>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/fields.h"
#include "base/time.h"
#include "blocks/block.h"

namespace simclock {
struct ContentId;
class HeldBytes;
}  // namespace simclock

namespace simclock::guest {

// CLOCK_MONOTONIC at the start of the run. A VM boots before that, on time that nobody else sees.
inline constexpr Duration kUptimeAtStart = 100s;
inline constexpr char kWarningOfClocks[] = "setting the clock is not supported; use clock.offset and clock.drift";
// What a guest's NIC holds during a pause.
inline constexpr size_t kReceiveRingPackets = 1024;

// A worker's address space has this many slots; guests that share a slot never share a worker.
// It could not hold many more: a process may have 65,530 mappings, and a server takes about 150.
inline constexpr uint32_t kSlotCount = 300;

// Only the records know the last as a stream: see Sink::note.
enum class OutputStream : uint8_t { kStdout, kStderr, kStrace, kNotes };

// Takes what a guest produces, in the worker's own process and on the worker's own heap.
// Each kind of item comes in time order, and the items do not depend on where grants were cut.
class Sink {
 public:
  virtual ~Sink() = default;

  // An IPv4 packet for another guest joined the uplink's queue at `sent`. If no event comes, its last bit leaves at
  // `departed`.
  virtual void transmit(Instant sent, Instant departed, ByteView packet) = 0;
  // The same for a TCP segment whose payload is still in its send buffer, and not yet in its checksum. The sink
  // releases it.
  virtual void transmit_held(Instant sent, Instant departed, ByteView headers, const HeldBytes& payload);
  // No text means that the line so far breaks off, since its writer has died of a signal or the guest was killed.
  virtual void output(Instant at, OutputStream stream, ByteView text) = 0;
  // From the guest's init: one of events::kSignNotes, or a restart.
  virtual void note(Instant /*at*/, std::string_view /*text*/) {}
  // From `at` on, no awaited process runs and nothing waits to start. A restored guest says so again.
  virtual void settled(Instant at) = 0;
  // A process ended against its `expect`, or the guest cannot go on.
  virtual void failed(Instant at, std::string_view reason) = 0;
  // A sign of life, some times a second from a guest that keeps its worker busy. It depends on real time, so nothing
  // may be recorded of it. `has_spun`: since the last, a thread was found in a loop that changes nothing.
  virtual void still_running(Instant /*clock*/, bool /*has_spun*/) {}
  // The same, from a guest that gets on although its clock may stand still, and that only the host makes slow.
  virtual void held_up_by_host() {}
  // The guest has done a piece of work that must end, though it moves no clock. So it is not stuck.
  virtual void got_on() {}
};

// Takes what a guest left in its working folder. A folder comes before what it holds.
class FileSink {
 public:
  virtual ~FileSink() = default;
  // `mode` is as in stat. What follows is a regular file's contents, or a link's target.
  virtual void begin(std::string_view relative_path, uint32_t mode) = 0;
  // May come next in place of all else, for a file that has the very bytes of one that was sent with the scenario.
  virtual void end_as_sent(const ContentId& id) = 0;
  // May come first for a regular file that may have several names, each with the same `identity`. Returns true if an
  // earlier one had it. The entry has then ended as that did.
  virtual bool end_as_other_name(uint64_t identity) = 0;
  virtual void contents(uint64_t offset, ByteView bytes) = 0;
  // In place of those, for whole blocks that are in the host's store, and stay there.
  virtual void stored_blocks(uint64_t first, std::span<const blocks::BlockId> blocks) = 0;
  virtual void end(uint64_t size) = 0;
};

struct Report {
  uint64_t system_calls = 0;
  uint64_t tcp_retransmits = 0;
  uint64_t tcp_timeouts = 0;
  uint64_t kernel_bytes = 0;  // Our own memory for this guest.
  Duration real_cpu{};
  std::vector<std::string> warnings;
  std::vector<std::string> unmet_expectations;  // At the end of the run.
  bool has_finished = false;                    // Each of its processes had exited by then, none of a signal.
  std::map<std::string, uint64_t> chores;       // Counts of our own work, by name.
  SIMCLOCK_FIELDS(system_calls, tcp_retransmits, tcp_timeouts, kernel_bytes, real_cpu, warnings, unmet_expectations,
                  SinceFormat(4, has_finished), SinceFormat(6, chores))
};

struct Usage;

struct GrantResult {
  Instant next_wakeup;  // The first instant, at or past the horizon, with anything to do; or kNever.
  Instant latest_read;  // The latest instant that the guest has observed.
};

// What tells whether a run with other events to come may go on from a guest's state.
struct Prospect {
  Instant foreseen_until;   // It has looked at no later event.
  bool is_at_rest = false;  // It would have settled, if no event were to start anything in it.
};

class Guest {
 public:
  virtual ~Guest() = default;

  // Queues a copy of a packet that the NIC is to get at `due`. `due` never decreases from call to call.
  // Returns when the NIC will really get it: later than `due` only if the guest's clock has passed that.
  virtual Instant deliver(Instant due, ByteView packet) = 0;

  // A grant: does everything that happens strictly before `horizon`. A guest may be given any horizon,
  // even one in its past, just to learn its next wake-up.
  virtual GrantResult run(Instant horizon, Sink& sink) = 0;

  // A `last_printed` hits this guest. Told before any grant past that pick's instant, and maybe again.
  virtual void note_picked(uint32_t /*pick*/) {}
  // Its event that tells of this new address at `at` does not happen. Told in the same way.
  virtual void note_void_move(uint32_t /*address*/, Instant /*at*/) {}
  // A cue of some of its events falls at `at`. Told in the same way, and followed by a grant of no time.
  virtual void note_cue(uint32_t /*cue*/, Instant /*at*/) {}

  // Hints, which only ask the cache for memory. A grant is near:
  virtual void warm_up() {}
  // A packet that begins with these bytes is near. The steps come in order, each once the last has had time.
  static constexpr size_t kTellingBytes = 24;
  static constexpr int kFetchSteps = 4;
  virtual void fetch_for(ByteView /*head*/, int /*step*/) const {}
  // The worker has time to wait for all that a grant will touch: with this packet, unless it is empty.
  virtual void warm_up_fully(ByteView /*packet*/) {}

  // Between grants: what it has used by `at`, before which it has nothing left to do. Asking changes nothing in it.
  virtual void read_usage(Instant /*at*/, Usage& /*usage*/) {}

  // Between grants: writes all that is needed to go on in another worker of the same build, on any machine.
  virtual void save(ByteSink& image) = 0;
  virtual Prospect prospect() { return {.foreseen_until = kNever}; }

  virtual void export_files(FileSink& sink) = 0;
  virtual Report report() = 0;
};

}  // namespace simclock::guest
