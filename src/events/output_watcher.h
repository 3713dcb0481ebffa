#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "events/picks.h"

namespace re2 {
class RE2;
}

namespace simclock::events {

// What the watches have made of one guest's output so far.
struct WatchedOutput {
  std::array<std::string, 2> open_lines;  // Of standard output and error.
  std::map<PickId, Instant> last_matches;
  SIMCLOCK_FIELDS(open_lines, last_matches)
};

// Matches guests' lines against the patterns of `last_printed`. A line counts from the write that ends it.
// Workers use it as the run goes, and readers of the records again afterwards.
class OutputWatcher {
 public:
  explicit OutputWatcher(const scenario::Scenario& scenario);
  ~OutputWatcher();

  [[nodiscard]] bool watches(GuestId guest) const { return !watches_of_.empty() && !watches_of_[guest].empty(); }
  // Calls `on_match` with the first pick that each matching line counts for.
  void read(GuestId guest, Instant at, bool is_error_stream, ByteView text, WatchedOutput& so_far,
            const std::function<void(PickId, LineSighting)>& on_match) const;

 private:
  const scenario::Scenario& scenario_;
  std::vector<std::vector<PickId>> picks_;  // By watch, like patterns_.
  std::vector<std::unique_ptr<re2::RE2>> patterns_;
  std::vector<std::vector<uint32_t>> watches_of_;  // By guest.
};

}  // namespace simclock::events
