#pragma once

#include "base/coarse_clock.h"
#include "guest/guest.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/cpu/cpu.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/stacks/stack_sampler.h"
#include "guest/kernel/supervisor.h"
#include "guest/world.h"

namespace simclock::kernel {

// The root of a guest's arena. It does whatever comes next in virtual time, up to the horizon.
//
// Things due at one instant happen in a fixed order: the scenario's actions, packets, timers, and then the cores'
// steps. All state is data, so the loop can stop between any two of them, in any of the guest's host processes, and the
// guest cannot tell.
class GuestLoop {
 public:
  GuestLoop(GuestId id, machine::Machine& machine);

  // As Guest::deliver.
  Instant deliver(Instant due, ByteView packet);

  void set_horizon(Instant horizon) {
    horizon_ = horizon;
    steps_in_grant_ = 0;
    ++grants_;
  }
  [[nodiscard]] uint64_t grants() const { return grants_; }
  // Returns an address space that needs the turn, or null at the horizon, when the outbox is full, or when a sign of
  // life is due.
  machine::AddressSpace* advance();
  // Once advance has returned null: when the next thing is due.
  [[nodiscard]] Instant next_wakeup() const { return next_wakeup_; }

  // Samples of CPU time would not do here: they miss the kernel's own work. The end of a short grant is sign enough.
  [[nodiscard]] bool owes_sign_of_life() const {
    return (steps_in_grant_ > kStepsInAShortGrant || has_spun_) &&
           std::chrono::abs(coarse_wall_time() - last_sign_of_life_) >= kBetweenSignsOfLife;
  }
  void give_sign_of_life(guest::Sink& sink);

  // Lists the memory that the next grant is likely to touch.
  void trace_footprint(Footprint& footprint);

  Kernel& kernel() { return kernel_; }
  Inbox& inbox() { return inbox_; }
  Cpu& cpu() { return cpu_; }
  // Null unless `profile` is replaying this guest.
  [[nodiscard]] const StackSampler* stacks() const { return stacks_.get(); }
  Supervisor& supervisor() { return supervisor_; }

 private:
  void handle_event();
  void anticipate_packets();
  void move_packet_on();
  void begin_work_on(const Inbox::Entry& entry);
  void end_work_on(const Inbox::Entry& entry);

  static constexpr Duration kBetweenSignsOfLife = 40ms;
  static constexpr uint64_t kStepsInAShortGrant = 16;

  Instant horizon_;
  uint64_t grants_ = 0;
  uint64_t steps_in_grant_ = 0;            // Not counting packets, which are always quick.
  WallTime last_sign_of_life_;             // After a restore, by another host's clock.
  bool has_spun_ = false;                  // Since the last.
  const Waiter* first_spinner_ = nullptr;  // Only ever compared.
  Instant next_wakeup_;
  size_t anticipated_ = 0;  // How many of its first packets have had their connections fetched.
  Kernel kernel_;
  Inbox& inbox_ = kernel_.network().inbox();
  Instant snapshot_due_;  // The core dumps' own, which are cold.
  std::unique_ptr<StackSampler> stacks_;
  Duration receive_delay_ = guest::world().scenario().network.receive_delay;
  Cpu cpu_;
  Supervisor supervisor_;
};

}  // namespace simclock::kernel
