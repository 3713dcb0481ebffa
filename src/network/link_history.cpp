#include "network/link_history.h"

namespace simclock::network {
namespace {

Duration least_delay_of(const scenario::LinkSpec& spec) {
  return spec.latency + link_time(spec.bandwidth, kIpHeaderBytes);
}

}  // namespace

LinkHistory::LinkHistory(const scenario::Scenario& scenario) : scenario_(scenario), numbering_(scenario) {
  for (const auto& change : scenario.network.changes) {
    changes_[change.link].push_back(change);
  }
}

std::span<const scenario::LinkChange> LinkHistory::changes(PortId port) const {
  const auto found = changes_.find(port / 2);
  return found == changes_.end() ? std::span<const scenario::LinkChange>{} : found->second;
}

Duration LinkHistory::least_delay(PortId port) const {
  Duration least = least_delay_of(numbering_.spec(port));
  for (const auto& change : changes(port)) {
    least = std::min(least, least_delay_of(scenario_.network.specs[change.spec]));
  }
  return least;
}

}  // namespace simclock::network
