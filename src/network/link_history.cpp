#include "network/link_history.h"

#include "events/timeline.h"
#include "network/cued_links.h"
#include "network/partitions.h"

namespace simclock::network {
namespace {

Instant first_fixed_event(const scenario::Scenario& scenario, const scenario::Guest& guest, bool is_uplink) {
  const auto is_of_link = [](const std::string& key) { return key.starts_with("access."); };
  const auto first = std::ranges::find_if(guest.events, [&](const scenario::GuestEvent& event) {
    return event.changes_settings() ? std::ranges::any_of(scenario.changes[event.value].keys, is_of_link)
                                    : is_uplink && event.kind == scenario::GuestEvent::Kind::kKill;
  });
  return first == guest.events.end() ? kNever : first->at;
}

}  // namespace

LinkHistory::LinkHistory(const scenario::Scenario& scenario)
    : scenario_(scenario), numbering_(scenario), has_open_partition_(guests_of_open_partitions(scenario)) {
  for (const auto& change : scenario.network.changes) {
    changes_[change.link].push_back(change);
  }
  bool shares_marks = false;  // As earlier releases did.
  for (const scenario::BackgroundLoad& load : scenario.network.background) {
    BackgroundWay way{load.came_from};
    way.insert(way.end(), load.spacers.begin(), load.spacers.end());
    if (load.spaced_by != scenario::BackgroundLoad::kStartsHere) {
      way.push_back(load.spaced_by);
      shares_marks = true;
    }
    for (const PortId spacer : std::span(way).subspan(1)) {
      marks_[spacer] = 0;
    }
    BackgroundRates& steps = background_[load.port][way];
    steps[load.from] += static_cast<int64_t>(load.rate.bits_per_second);
    steps[load.until] -= static_cast<int64_t>(load.rate.bits_per_second);
  }
  for (uint32_t index = 0; auto& [port, mark] : marks_) {
    mark = index < 16 || shares_marks ? 1U << index % 16 : 0;
    ++index;
  }
  for (auto& [port, inflows] : background_) {
    for (auto& [way, rates] : inflows) {
      for (int64_t sum = 0; auto& [from, rate] : rates) {
        rate = sum += rate;
      }
    }
  }
  for (PortId port = numbering_.uplink(0); port < numbering_.count(); ++port) {
    const scenario::LinkSpec& spec = numbering_.spec(port);
    const bool as_before = !access_specs_.empty() && spec == *access_specs_.back();
    access_specs_.push_back(as_before ? access_specs_.back() : &spec);
    const scenario::Guest& guest = scenario.guests[numbering_.guest_of(port)];
    first_access_events_.push_back(has_open_partition(port) || events::must_land_on_time(scenario, guest)
                                       ? kStart
                                       : first_fixed_event(scenario, guest, numbering_.is_uplink(port)));
  }
}

const scenario::LinkSpec& LinkHistory::first_spec(PortId port) const {
  return numbering_.is_access(port) ? *access_specs_[port - numbering_.uplink(0)] : numbering_.spec(port);
}

std::span<const scenario::LinkChange> LinkHistory::changes(PortId port) const {
  const auto found = changes_.find(port / 2);
  return found == changes_.end() ? std::span<const scenario::LinkChange>{} : found->second;
}

const BackgroundInflows* LinkHistory::background(PortId port) const {
  const auto found = background_.find(port);
  return found == background_.end() ? nullptr : &found->second;
}

Instant LinkHistory::first_event(PortId port) const {
  if (numbering_.is_access(port)) {
    return first_access_events_[port - numbering_.uplink(0)];
  }
  const auto own = changes(port);
  return own.empty() ? kNever : is_cued(scenario_.network, port / 2) ? kStart : own.front().at;
}

std::unique_ptr<LinkEvents> LinkHistory::events(PortId port, const events::Decisions& decisions) const {
  if (!has_events(port)) {
    return nullptr;
  }
  return numbering_.is_access(port) ? events_of_access_link(scenario_, decisions, port)
                                    : events_of_link(scenario_, decisions, port, changes(port));
}

bool LinkHistory::hears_cues(PortId port) const {
  const auto comes_by_cued_link = [&](const auto& inflow) {
    return std::ranges::any_of(inflow.first, [&](PortId each) { return is_cued(scenario_.network, each / 2); });
  };
  const BackgroundInflows* inflows = background(port);
  return is_cued(scenario_.network, port / 2) ||
         (inflows != nullptr && std::ranges::any_of(*inflows, comes_by_cued_link));
}

template <class Measure>
Duration LinkHistory::least_of(PortId port, Measure measure) const {
  if (numbering_.is_access(port)) {
    return measure(scenario_.guests[numbering_.guest_of(port)].fastest_access.value_or(numbering_.spec(port)));
  }
  Duration least = measure(numbering_.spec(port));
  for (const auto& change : changes(port)) {
    least = std::min(least, measure(scenario_.network.spec_towards(change.spec, port)));
  }
  return least;
}

Duration LinkHistory::least_delay(PortId port) const {
  return least_of(
      port, [](const scenario::LinkSpec& spec) { return spec.latency + link_time(spec.bandwidth, kIpHeaderBytes); });
}

Duration LinkHistory::least_notice(PortId port) const {
  return has_events(port) ? least_of(port, [](const scenario::LinkSpec& spec) { return spec.latency + 1ns; })
                          : least_delay(port);
}

}  // namespace simclock::network
