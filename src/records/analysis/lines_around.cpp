#include "records/analysis/lines_around.h"

#include <deque>

#include "base/utf8.h"
#include "records/analysis/log_lines.h"

namespace simclock::records {

std::vector<NearbyLine> lines_around(const SavedRun& run, Instant at, size_t before, size_t after) {
  constexpr size_t kLongestShown = 300;
  std::deque<NearbyLine> kept;
  LogMerger merger(run, {}, false, [&](const LogLines& lines) {
    lines.for_each([&](uint64_t /*number*/, std::string_view text) {
      if (lines.at > at && after == 0) {
        return;
      }
      kept.push_back({lines.at, lines.guest, lines.stream, std::string(text.substr(0, kLongestShown))});
      if (lines.at > at) {
        --after;
      } else if (kept.size() > before) {
        kept.pop_front();
      }
    });
  });
  merger.read_all();
  return {kept.begin(), kept.end()};
}

}  // namespace simclock::records
