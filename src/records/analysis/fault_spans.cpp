#include "records/analysis/fault_spans.h"

#include <re2/re2.h>

#include <algorithm>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "records/analysis/event_account.h"

namespace simclock::records {
namespace {

using Names = std::vector<std::string>;

Names struck_by(const nlohmann::json& event) {
  auto sides = event.value("sides", std::vector<Names>{});
  if (sides.empty()) {
    const Names guests = event.at("guests");
    return guests.empty() ? Names{""} : guests;
  }
  // Of equal sides the last is the rest, as in [db0, db].
  sides.erase(std::prev(std::ranges::max_element(sides.rbegin(), sides.rend(), {}, &Names::size).base()));
  Names guests;
  for (const Names& side : sides) {
    guests.insert(guests.end(), side.begin(), side.end());
  }
  return guests;
}

// The words that an event shares with its end: those after "Set" or "Undid", or after a partition's colon.
std::string subject_of(const std::string& action, const std::string& text) {
  if (action == "partition" || action == "heal") {
    return text.substr(text.find(": ") + 1);
  }
  const size_t first = text.find(' ') + 1;
  return text.substr(first, text.rfind(" on ") - first);
}

}  // namespace

std::vector<FaultSpan> fault_spans(const nlohmann::json& events) {
  static const std::map<std::string, Names> kEnds{
      {"start", {"kill", "crash"}}, {"restart", {"crash"}},       {"resume", {"pause"}},  {"heal", {"partition"}},
      {"unset", {"set", "router"}}, {"kill", {"crash", "pause"}}, {"rejoin", {"cut_off"}}};
  static const Names kLasting{"kill", "crash", "pause", "partition", "set", "router", "cut_off"};
  static const Names kNoFaults{"rejoin", "start", "resume", "heal", "unset", "release", "nobody", "move"};
  static const RE2 kValue(R"(=[^ ,]*)");
  std::vector<FaultSpan> spans;
  std::map<std::tuple<std::string, std::string, std::string>, std::deque<size_t>> open;  // By action, guest, subject.
  for (const nlohmann::json& event : events) {
    const std::string action = event.at("action");
    const std::string text = event.at("text");
    const Instant at = at_ns(event.at("at_ns"));
    const bool may_overlap =
        action == "partition" || action == "heal" || action == "set" || action == "router" || action == "unset";
    const std::string subject = may_overlap ? subject_of(action, text) : "";
    std::string settings = action == "set" ? subject : "";
    RE2::GlobalReplace(&settings, kValue, "");
    for (const std::string& guest : struck_by(event)) {
      bool has_ended_any = false;
      for (const std::string& begun : kEnds.contains(action) ? kEnds.at(action) : Names{}) {
        for (auto& waiting = open[{begun, guest, subject}]; !waiting.empty() && !(may_overlap && has_ended_any);
             waiting.pop_front()) {
          spans[waiting.front()].until = at;
          has_ended_any = true;
        }
      }
      if (std::ranges::count(kLasting, action) > 0) {
        open[{action, guest, subject}].push_back(spans.size());
        spans.push_back({action, guest, at, kNever, text, settings});
      } else if (!has_ended_any && std::ranges::count(kNoFaults, action) == 0) {
        spans.push_back({action, guest, at, at, text});
      }
    }
  }
  return spans;
}

// The summary has them once the run has ended, which spares reading every guest's output.
nlohmann::json events_so_far(const std::filesystem::path& results) {
  const std::filesystem::path file = results / "summary.json";
  auto summary = nlohmann::json::parse(std::filesystem::exists(file) ? read_file(file) : "", nullptr, false);
  if (summary.is_object() && summary.value("ended", false) && summary.contains("events")) {
    return std::move(summary["events"]);
  }
  SavedRun run(results);
  run.load_network();
  return event_account(run)["events"];
}

}  // namespace simclock::records
