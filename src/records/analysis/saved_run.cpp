#include "records/analysis/saved_run.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <tbb/parallel_for_each.h>

#include "base/error.h"
#include "records/store/run_description.h"

namespace simclock::records {

SavedRun::SavedRun(std::filesystem::path results)
    : folder(std::move(results)), manifest(read_manifest(folder)), scenario(read_run(folder, manifest)) {}

void SavedRun::load_network() { read_network(folder, manifest, scenario); }

std::vector<bool> SavedRun::select_guests(const std::vector<std::string>& patterns) const {
  std::vector<bool> selected(patterns.empty() ? 0 : guest_count());
  for (const std::string& pattern : patterns) {
    bool matched = false;
    for (GuestId guest = 0; guest < guest_count(); ++guest) {
      if (fnmatch(pattern.c_str(), name_of(guest).c_str(), 0) == 0) {
        selected[guest] = matched = true;
      }
    }
    if (!matched) {
      throw InputError(fmt::format("the run in {} has no guest named '{}'", folder.string(), pattern));
    }
  }
  return selected;
}

void SavedRun::require_trace(scenario::TraceLevel level, std::string_view what) const {
  if (scenario.trace < level) {
    throw InputError(fmt::format("the run in {} did not record {}: run it with `trace: {}`", folder.string(), what,
                                 level == scenario::TraceLevel::kFull ? "full" : "headers"));
  }
}

TapeDeck SavedRun::open_tapes(Wanted wanted, Instant from) const {
  TapeDeck deck(folder, guest_count(), wanted);
  deck.follow(manifest);
  if (from > kStart) {
    tbb::parallel_for_each(deck.tapes(), [&](TapeReader* tape) { tape->seek(interval_of(from)); });
  }
  return deck;
}

int64_t next_interval(const TapeDeck& deck) {
  int64_t earliest = kNoInterval;
  for (TapeReader* tape : deck.tapes()) {
    earliest = std::min(earliest, tape->next_interval());
  }
  return earliest;
}

}  // namespace simclock::records
