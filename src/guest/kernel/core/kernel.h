#pragma once

#include <memory>
#include <string_view>

#include "base/packet.h"
#include "base/random.h"
#include "base/time.h"
#include "guest/guest.h"
#include "guest/kernel/core/timer.h"
#include "scenario/scenario.h"

namespace simclock::machine {
class Machine;
}

namespace simclock::kernel {

class FileSystem;
class NetworkStack;
class ProcessTable;

// One guest's kernel. It, and all that it owns, lives in the guest's arena.
class Kernel {
 public:
  Kernel(GuestId id, machine::Machine& machine);
  ~Kernel();

  [[nodiscard]] GuestId id() const { return id_; }
  // In the World: keep no pointer into it.
  [[nodiscard]] const scenario::Guest& spec() const;

  // True virtual time. Timers are set in this.
  [[nodiscard]] Instant now() const { return now_; }
  // The guest's own clocks, with their offset and drift.
  [[nodiscard]] Duration realtime() const;
  [[nodiscard]] Duration monotonic() const;
  // When a span of the guest's own time will have passed.
  [[nodiscard]] Instant after(Duration span) const;
  // When the clock (CLOCK_REALTIME, CLOCK_MONOTONIC...) will first read `reading`.
  [[nodiscard]] Instant when_clock_reads(int clock, Duration reading) const;

  TimerQueue& timers() { return timers_; }
  Random& random() { return random_; }
  machine::Machine& machine() { return machine_; }
  ProcessTable& processes() { return *processes_; }
  FileSystem& files() { return *files_; }
  NetworkStack& network() { return *network_; }

  // These wait in the arena until the grant ends.
  void write_output(guest::OutputStream stream, ByteView text);
  // Returns room for a packet of `size` bytes that joins the uplink's queue now. Fill it before the next call.
  MutableByteView transmit(Instant departed, size_t size);
  // Goes into the run's `warnings`, once for each text.
  void warn(std::string_view text);

 private:
  GuestId id_;
  machine::Machine& machine_;
  Instant now_;
  TimerQueue timers_;
  Random random_;
  std::unique_ptr<FileSystem> files_;
  std::unique_ptr<NetworkStack> network_;
  std::unique_ptr<ProcessTable> processes_;
};

}  // namespace simclock::kernel
