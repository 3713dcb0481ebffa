#pragma once

#include <string>
#include <vector>

#include "records/analysis/saved_run.h"

namespace simclock::records {

// A run's events, as `logs` prints them among the guests' lines.
class EventLines {
 public:
  // `width` is that of the column of guests' names. Of some guests, it has their events and those of links.
  EventLines(const SavedRun& run, const Filter& filter, size_t width, bool is_wanted);

  // Learns of all the events so far. Records that are damaged give none, and their reader says so.
  void catch_up();
  // Those that it has not added yet.
  void add_before(Instant until, std::string& text);

 private:
  const SavedRun& run_;
  const Filter& filter_;
  size_t width_;
  bool is_wanted_;
  std::vector<std::pair<Instant, std::string>> lines_;  // The latest first.
  Instant added_until_;
};

}  // namespace simclock::records
