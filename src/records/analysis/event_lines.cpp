#include "records/analysis/event_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "records/analysis/fault_spans.h"
#include "records/analysis/text.h"

namespace simclock::records {

EventLines::EventLines(const SavedRun& run, const Filter& filter, size_t width, bool is_wanted)
    : run_(run), filter_(filter), width_(width), is_wanted_(is_wanted) {}

void EventLines::catch_up() try {
  std::set<std::string> chosen;
  for (GuestId guest = 0; guest < run_.guest_count(); ++guest) {
    if (filter_.has(guest)) {
      chosen.insert(run_.name_of(guest));
    }
  }
  lines_.clear();
  for (const nlohmann::json& event : is_wanted_ ? events_so_far(run_.folder) : nlohmann::json::array()) {
    const Instant at = at_ns(event.at("at_ns"));
    const std::vector<std::string> guests = event.at("guests");
    const auto is_chosen = [&](const std::string& name) { return chosen.contains(name); };
    if (at >= added_until_ && filter_.has(at) && (guests.empty() || std::ranges::any_of(guests, is_chosen))) {
      std::string text = event.at("text");
      std::ranges::replace(text, '\n', ' ');
      lines_.emplace_back(at, fmt::format("{:>14} {:<{}} event  {}\n", seconds_text(at),
                                          guests.size() == 1 ? guests.front() : "-", width_, text));
    }
  }
  std::ranges::reverse(lines_);
} catch (const DamagedRecords&) {
  lines_.clear();
} catch (const nlohmann::json::exception&) {
  lines_.clear();
}

void EventLines::add_before(Instant until, std::string& text) {
  for (; !lines_.empty() && lines_.back().first < until; lines_.pop_back()) {
    text += lines_.back().second;
  }
  added_until_ = std::max(added_until_, until);
}

}  // namespace simclock::records
