#include "records/analysis/event_account.h"

namespace simclock::records {

nlohmann::json event_account(const SavedRun& run, MissRule rule, Wording wording) {
  const auto names_of = [&](const std::vector<GuestId>& guests) {
    std::vector<std::string> names;
    std::ranges::transform(guests, std::back_inserter(names), [&](GuestId guest) { return run.name_of(guest); });
    return names;
  };
  const History history = history_of(run);
  auto events = nlohmann::json::array();
  for (const PastEvent& event : past_events(run, history, wording)) {
    events.push_back({{"at_ns", to_ns(event.at)},
                      {"action", event.action},
                      {"guests", names_of(event.guests)},
                      {"text", event.text}});
    for (const std::vector<GuestId>& side : event.sides) {
      events.back()["sides"].push_back(names_of(side));
    }
  }
  auto flips = nlohmann::json::array();
  for (const auto& [at, guest, file, bit] : history.flips) {
    flips.push_back(
        {{"at_ns", to_ns(at)}, {"guest", run.name_of(guest)}, {"file", file}, {"offset", bit / 8}, {"bit", bit % 8}});
  }
  const MissedEvents missed = missed_events(run, history, rule);
  return {{"events", events},
          {"corrupted", flips},
          {"missed_events", missed.count},
          {"events_after_end", missed.after_end},
          {"warnings", missed.warnings}};
}

}  // namespace simclock::records
