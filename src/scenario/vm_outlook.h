#pragma once

#include <algorithm>

#include "scenario/scenario.h"

namespace simclock::scenario {

// All that a VM's boot takes from the events to come. Its state serves only runs that have the same.
struct VmOutlook {
  bool do_names_change = false;
  bool has_quota = false;
  uint64_t fault_seed_of_names = 0;  // 0 unless a lookup may fail by chance.
  SIMCLOCK_FIELDS(do_names_change, has_quota, fault_seed_of_names)
};

inline VmOutlook outlook_of_vm(const Scenario& scenario, const Guest& guest) {
  const auto is_ever_set = [&](std::string_view prefix) {
    return std::ranges::any_of(guest.events, [&](const GuestEvent& event) {
      return event.changes_settings() &&
             std::ranges::any_of(scenario.changes[event.value].keys,
                                 [&](const std::string& key) { return key.starts_with(prefix); });
    });
  };
  const bool has_moves = std::ranges::count(guest.events, GuestEvent::Kind::kMove, &GuestEvent::kind) > 0;
  const bool lookups_may_fail =
      guest.dns.errors > 0 || guest.dns.loss > 0 || is_ever_set("dns.errors") || is_ever_set("dns.loss");
  return {.do_names_change = has_moves || is_ever_set("dns."),
          .has_quota = guest.cpu.quota_thousandths > 0 || is_ever_set("cpu.quota"),
          .fault_seed_of_names = lookups_may_fail ? scenario.fault_seed : 0};
}

}  // namespace simclock::scenario
