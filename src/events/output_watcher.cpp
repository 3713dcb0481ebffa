#include "events/output_watcher.h"

#include <re2/re2.h>

#include <algorithm>

namespace simclock::events {
namespace {

// The rest of a longer line is not looked at.
constexpr size_t kLongestLine = 64 << 10;

}  // namespace

OutputWatcher::OutputWatcher(const scenario::Scenario& scenario)
    : scenario_(scenario),
      picks_(picks_by_watch(scenario)),
      watches_of_(scenario.watches.empty() ? 0 : scenario.guests.size()) {
  for (uint32_t watch = 0; watch < scenario.watches.size(); ++watch) {
    patterns_.push_back(std::make_unique<RE2>(scenario.watches[watch].pattern, RE2::Quiet));
    for (const GuestId guest : scenario.watches[watch].among) {
      watches_of_[guest].push_back(watch);
    }
  }
}

OutputWatcher::~OutputWatcher() = default;

void OutputWatcher::read(GuestId guest, Instant at, bool is_error_stream, ByteView text, WatchedOutput& so_far,
                         const std::function<void(PickId, LineSighting)>& on_match) const {
  std::string& line = so_far.open_lines[is_error_stream ? 1 : 0];
  if (text.empty()) {
    line.clear();
  }
  for (std::string_view rest = as_text(text);;) {
    const size_t end = rest.find('\n');
    line += rest.substr(0, std::min(end, kLongestLine - line.size()));
    if (end == std::string_view::npos) {
      return;
    }
    rest.remove_prefix(end + 1);
    for (const uint32_t watch : watches_of_[guest]) {
      const auto pick = std::ranges::upper_bound(picks_[watch], at + scenario::kNewsDelay, {},
                                                 [&](PickId each) { return scenario_.picks[each].at; });
      if (pick != picks_[watch].end() && RE2::PartialMatch(line, *patterns_[watch])) {
        Instant& last = so_far.last_matches[*pick];
        last = std::max(last, at);
        on_match(*pick, LineSighting::of(guest, at));
      }
    }
    line.clear();
  }
}

}  // namespace simclock::events
