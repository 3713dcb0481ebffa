#include "cluster/coordinator/planning/speed_trials.h"

#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

constexpr Duration kTryEvery = 1s;

std::optional<double> try_speed(const AddressBook& address_book, HostId host, const std::stop_token& stop) try {
  return hear<SpeedTrial>(*address_book.call(host, SpeedCall{}, stop), {address_book.host_timeout, stop})
      .share_of_a_core;
} catch (const NetworkError&) {
  return std::nullopt;  // The run finds out for itself whether the host is lost.
}

}  // namespace

void SpeedTrials::tend(HostSpeeds& speeds, const Hosts& members, WallTime now) {
  for (auto& [host, trial] : under_way_) {
    if (const auto share = trial.wait_for(0s) == std::future_status::ready ? trial.get() : std::nullopt) {
      speeds.note_trial(host, *share);
    }
  }
  std::erase_if(under_way_, [](const auto& trial) { return !trial.second.valid(); });
  if (now < next_trials_) {
    return;
  }
  next_trials_ = now + kTryEvery;
  for (const HostId host : speeds.hosts_to_try()) {
    if (members.contains(host) && !under_way_.contains(host)) {
      under_way_[host] = std::async(std::launch::async, try_speed, address_book_, host, ending_.get_token());
    }
  }
}

}  // namespace simclock::cluster
