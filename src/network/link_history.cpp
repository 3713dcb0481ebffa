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
  for (const scenario::BackgroundLoad& load : scenario.network.background) {
    background_[load.port][load.from] += static_cast<int64_t>(load.rate.bits_per_second);
    background_[load.port][load.until] -= static_cast<int64_t>(load.rate.bits_per_second);
  }
  for (auto& [port, rates] : background_) {
    for (int64_t sum = 0; auto& [from, rate] : rates) {
      rate = sum += rate;
    }
  }
  for (PortId port = numbering_.uplink(0); port < numbering_.count(); ++port) {
    const scenario::LinkSpec& spec = numbering_.spec(port);
    const bool as_before = !access_specs_.empty() && spec == *access_specs_.back();
    access_specs_.push_back(as_before ? access_specs_.back() : &spec);
  }
}

const scenario::LinkSpec& LinkHistory::first_spec(PortId port) const {
  return numbering_.is_access(port) ? *access_specs_[port - numbering_.uplink(0)] : numbering_.spec(port);
}

std::span<const scenario::LinkChange> LinkHistory::changes(PortId port) const {
  const auto found = changes_.find(port / 2);
  return found == changes_.end() ? std::span<const scenario::LinkChange>{} : found->second;
}

const BackgroundRates* LinkHistory::background(PortId port) const {
  const auto found = background_.find(port);
  return found == background_.end() ? nullptr : &found->second;
}

std::unique_ptr<AccessLink> LinkHistory::changing_access(PortId port, const events::Decisions& decisions) const {
  if (!numbering_.is_access(port) || !scenario_.guests[numbering_.guest_of(port)].fastest_access) {
    return nullptr;
  }
  const GuestId guest = numbering_.guest_of(port);
  return std::make_unique<AccessLink>(scenario_, decisions, guest, port == numbering_.uplink(guest));
}

Duration LinkHistory::least_delay(PortId port) const {
  if (numbering_.is_access(port)) {
    return least_delay_of(scenario_.guests[numbering_.guest_of(port)].fastest_access.value_or(numbering_.spec(port)));
  }
  Duration least = least_delay_of(numbering_.spec(port));
  for (const auto& change : changes(port)) {
    least = std::min(least, least_delay_of(scenario_.network.spec_towards(change.spec, port)));
  }
  return least;
}

}  // namespace simclock::network
