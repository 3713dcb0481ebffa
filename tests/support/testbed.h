#pragma once

// Guests without the engine: any two are joined by a lossless link of fixed latency.

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/random.h"
#include "guest/guest.h"
#include "guest/world.h"

namespace simclock::testing {

// All of a run that is outside its guests, so that another process can take it up.
struct RunState {
  struct Member {
    uint64_t hash = 0;  // Of all that the guest has produced, with the times.
    Instant next_wakeup;
    bool settled = false;
    std::string image;  // Only between processes.
    SIMCLOCK_FIELDS(hash, next_wakeup, settled, image)
  };
  struct Packet {
    GuestId to = 0;
    Bytes bytes;
    SIMCLOCK_FIELDS(to, bytes)
  };

  std::vector<Member> members;
  std::multimap<std::pair<Instant, GuestId>, Packet> in_flight;  // By arrival, then sender.
  Instant end = kNever;
  Instant last_settled;
  std::vector<std::string> problems;
  SIMCLOCK_FIELDS(members, in_flight, end, last_settled, problems)

  [[nodiscard]] uint64_t hash() const;
};

class Testbed final : private guest::Sink {
 public:
  struct Options {
    Duration latency{};
    uint64_t cut_seed = 0;  // Unless 0, grants end at random instants.
    bool print = false;
  };

  // Starts the world's guests, or restores them if `state` has images.
  Testbed(RunState& state, const Options& options);

  [[nodiscard]] const std::vector<uint32_t>& slots() const { return slots_; }
  void run_until(Instant limit);
  void save();
  // Adds unmet expectations to the state's problems.
  void finish();

 private:
  [[nodiscard]] Instant next_event() const;
  Instant choose_horizon(Instant next);
  void grant(Instant horizon);
  void absorb(Instant at, uint64_t kind, ByteView bytes);

  void transmit(Instant sent, Instant departed, ByteView packet) override;
  void output(Instant at, guest::OutputStream stream, ByteView text) override;
  void settled(Instant at) override;
  void failed(Instant at, std::string_view reason) override;

  RunState& state_;
  Options options_;
  Random cuts_;
  std::vector<std::unique_ptr<guest::Guest>> guests_;
  std::vector<uint32_t> slots_;
  std::set<GuestId> restored_as_settled_;
  GuestId running_ = 0;
};

}  // namespace simclock::testing
