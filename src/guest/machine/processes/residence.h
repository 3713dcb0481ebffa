#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/work.h"

namespace simclock::machine {

struct HostProcess;

// Reckons which of a guest's processes the worker should hold. There it needs no pass of the turn, but its code is
// slower if it has low memory, which is then displaced. A process moves only once staying has cost several times what
// the move does, so no pattern of work can make the moves add much. See
// journal/decisions/machine/which-process-the-worker-holds.md.
class Residence {
 public:
  // There and back, with what it does to the TLB.
  static constexpr Duration kCostOfAPass = 10us;
  // Of putting low memory in place, and displacing it again.
  static constexpr Duration kCostOfALoan = 100us;

  static constexpr Duration loss_by_displacement(Work work) { return Duration{work / (8 * kWorkPerCycle)}; }
  // It holds up every worker, so this is more than it takes.
  static constexpr Duration cost_of_moving(uint64_t bytes) { return 20ms + 4ms * static_cast<int64_t>(bytes / kMiB); }

  // `loss` is what displacement did cost the run, or would have.
  void note_run_in_worker(Duration loss) {
    ran_in_worker_ = true;
    lost_ += loss;
  }
  // It counts double, so that a process near the balance stays where it is.
  void note_run_in(const HostProcess& child, Duration loss) {
    gained_ = &child == candidate_ ? std::max(gained_ - 2 * loss, 0ns) : gained_;
  }
  // From the worker. Only a process that gets most of the grants comes to lead, as in a majority vote.
  void note_pass_to(HostProcess& child) {
    candidate_ = gained_ == 0ns ? &child : candidate_;
    gained_ = &child == candidate_ ? gained_ + kCostOfAPass : std::max(gained_ - kCostOfAPass, 0ns);
  }
  void end_grant() {
    if (std::exchange(ran_in_worker_, false)) {
      lost_ = std::max(lost_ - kCostOfAPass, 0ns);
      gained_ = std::max(gained_ - kCostOfAPass, 0ns);
    }
  }
  // For one that is to hold another space, or none.
  void forget(const HostProcess& child) { gained_ = &child == candidate_ ? 0ns : gained_; }
  void forget_worker() { lost_ = 0ns; }

  // What the worker's space has lost by being there.
  [[nodiscard]] Duration lost() const { return lost_; }
  // What the candidate's would have gained in its place.
  [[nodiscard]] Duration gained() const { return gained_; }
  [[nodiscard]] HostProcess* candidate() const { return gained_ > 0ns ? candidate_ : nullptr; }
  [[nodiscard]] bool may_call_for_a_move() const { return std::max(lost_, gained_) > cost_of_moving(0); }

 private:
  Duration lost_{};
  Duration gained_{};
  HostProcess* candidate_ = nullptr;
  bool ran_in_worker_ = false;
};

}  // namespace simclock::machine
