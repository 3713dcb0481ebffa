#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/packet.h"
#include "base/random.h"
#include "base/time.h"
#include "guest/guest.h"
#include "guest/kernel/core/clocks.h"
#include "guest/kernel/core/mailbox.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/scheduler.h"
#include "guest/kernel/core/timer.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/machine/chores.h"
#include "guest/machine/layout.h"
#include "guest/open_lines.h"
#include "scenario/scenario.h"

namespace simclock::machine {
class Machine;
}

namespace simclock::kernel {

class BufferMemory;
class FileSystem;
class FutexTable;
class NetworkStack;
class ProcessTable;
struct SystemV;

// What uname, sysinfo and /proc say of every guest, whatever the host has.
inline constexpr const char* kKernelRelease = "6.1.0-simclock";
inline constexpr const char* kKernelVersion = "#1 SMP PREEMPT_DYNAMIC";
inline constexpr uint64_t kGuestMemoryBytes = machine::kGuestRamBytes;  // Unless its `memory` is set.
inline constexpr Duration kClockTick = 10ms;                            // The unit of clock_t.

// One guest's kernel. It, and all that it owns, lives in the guest's arena.
class Kernel {
 public:
  Kernel(GuestId id, machine::Machine& machine);
  ~Kernel();

  [[nodiscard]] GuestId id() const { return id_; }
  // In the World: keep no pointer into it.
  [[nodiscard]] const scenario::Guest& spec() const;
  [[nodiscard]] const scenario::Profile& profile() const;
  // At `cpu.speed` 1.
  [[nodiscard]] Duration cost_of(scenario::Price price, uint64_t count = 1) const {
    return std::chrono::duration_cast<Duration>(profile().*price * count);
  }

  // True virtual time. Timers are set in this.
  [[nodiscard]] Instant now() const { return now_; }
  // The guest's own clocks, with their offset and drift.
  [[nodiscard]] Duration realtime() const { return clocks_.elapsed(now_) + clocks_.realtime_offset; }
  [[nodiscard]] Duration monotonic() const { return clocks_.elapsed(now_) + clocks_.monotonic_offset; }
  // The same time counted from the run's start, for parts that keep their own deadlines, and the way back from it.
  [[nodiscard]] Instant own_now() const { return Instant{clocks_.elapsed(now_)}; }
  [[nodiscard]] Instant true_instant(Instant own) const { return clocks_.when_elapsed(own.time_since_epoch()); }
  // When a span of the guest's own time will have passed.
  [[nodiscard]] Instant after(Duration span) const {
    return span <= 0ns ? now_ : clocks_.when_elapsed(clocks_.elapsed(now_) + std::min(span, kForever));
  }
  // When the clock (CLOCK_REALTIME, CLOCK_MONOTONIC...) will first read `reading`; now, if that is past.
  [[nodiscard]] Instant when_clock_reads(int clock, Duration reading) const;
  // How much of the guest's own time is left before `deadline`; zero, if that is past.
  [[nodiscard]] Duration until(Instant deadline) const;
  [[nodiscard]] const Clocks& clocks() const { return clocks_; }
  // A step moves CLOCK_REALTIME alone. Every wait still ends at the reading that it is for.
  void set_clock_error(const scenario::ClockError& error);
  // Gives every timer and every wait a new deadline.
  void retime(const DeadlineMover& moved);

  TimerQueue& timers() { return timers_; }
  Random& random() { return random_; }
  Scheduler& scheduler() { return scheduler_; }
  machine::Machine& machine() { return machine_; }
  ProcessTable& processes() { return *processes_; }
  FutexTable& futexes() { return *futexes_; }
  BufferMemory& buffers() { return *buffers_; }
  FileSystem& files() { return *files_; }
  NetworkStack& network() { return *network_; }
  SystemV& system_v() { return *system_v_; }

  // These wait in the arena until the grant ends.
  void write_output(guest::OutputStream stream, ByteView text) { outbox_.add_output(now_, stream, text); }
  // Returns room for a packet of `size` bytes that joins the uplink's queue now. Fill it before the next call.
  MutableByteView transmit(Instant departed, size_t size) { return outbox_.add_packet(now_, departed, size); }
  Outbox& outbox() { return outbox_; }
  guest::OpenLines& open_lines() { return open_lines_; }
  // Goes into the run's `warnings`, once for each text.
  void warn(std::string_view text);
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }

  // The kernel has done work that takes this long at `cpu.speed` 1. In a thread's step it is that thread's system time,
  // which passes before the thread or its core goes on. For a packet or a timer it is taken from a core. `cpu: free`
  // ignores it.
  void charge(Duration work) { charges_ += work; }
  void charge(scenario::Price price, uint64_t count = 1) { charge(cost_of(price, count)); }
  // For the bytes that one call has read or written.
  void charge_for_copy(uint64_t bytes);
  Duration take_charges() { return std::exchange(charges_, 0ns); }

  // Only the guest's loop moves the clock.
  void advance_to(Instant instant) { now_ = instant; }

  std::string hostname;
  WaitQueue realtime_steps;
  machine::Chores chores;

 private:
  GuestId id_;
  uint32_t profile_;
  machine::Machine& machine_;
  Instant now_;
  Duration charges_{};
  Clocks clocks_;
  TimerQueue timers_;
  Scheduler scheduler_;
  Outbox outbox_;
  guest::OpenLines open_lines_;
  Random random_;
  std::vector<std::string> warnings_;
  std::unique_ptr<BufferMemory> buffers_;
  std::unique_ptr<FutexTable> futexes_;
  std::unique_ptr<FileSystem> files_;
  std::unique_ptr<SystemV> system_v_;
  std::unique_ptr<NetworkStack> network_;
  std::unique_ptr<ProcessTable> processes_;
};

}  // namespace simclock::kernel
