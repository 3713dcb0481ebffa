#include "report/events.h"

#include <nlohmann/json.hpp>

#include "records/analysis/past_events.h"
#include "report/time_axis.h"

namespace simclock::report {

nlohmann::json event_list(const records::SavedRun& run) {
  auto list = nlohmann::json::array();
  for (const records::PastEvent& event : records::past_events(run, records::history_of(run))) {
    list.push_back({{"at", in_seconds(event.at)}, {"text", event.text}});
  }
  return list;
}

}  // namespace simclock::report
