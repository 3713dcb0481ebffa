#pragma once

#include <span>
#include <vector>

#include "engine/plan/traffic.h"

namespace simclock::engine {

// The work to be shared out, in core-seconds for each simulated second.
class Workload {
 public:
  // `measured` is by guest, or empty. `traffic` must outlive it.
  Workload(const Traffic& traffic, size_t guests, std::span<const double> measured);

  // With the hops of its packets, and without.
  [[nodiscard]] double of_guest(GuestId guest) const { return by_guest_[guest]; }
  [[nodiscard]] double of_guest_alone(GuestId guest) const { return by_guest_[guest] * (1 - share_of_hops_); }
  [[nodiscard]] double of_port(PortId port) const { return total_ * share_of_hops_ * traffic_.share(port); }
  // Of the relay of a host that has these guests, among `hosts`.
  [[nodiscard]] double of_relay(size_t guests, size_t hosts) const;
  // Of each relay, if all hosts have copies of the shared ports.
  [[nodiscard]] double of_ghosts() const;

  [[nodiscard]] double share_of_hops() const { return share_of_hops_; }
  [[nodiscard]] double mean_of_a_guest() const { return by_guest_.empty() ? 0 : total_ / by_guest_.size(); }

 private:
  const Traffic& traffic_;
  std::vector<double> by_guest_;
  double total_ = 0;
  double share_of_hops_ = 0;
  double packets_of_a_guest_ = 0;
};

}  // namespace simclock::engine
