#include "records/analysis/saved_run.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <tbb/parallel_for_each.h>

#include "base/error.h"
#include "records/store/run_description.h"
#include "scenario/document/spelling.h"

namespace simclock::records {
namespace {

bool select_matching(const std::vector<scenario::Guest>& guests, const std::string& pattern, int flags,
                     std::vector<bool>& selected) {
  bool matched = false;
  for (GuestId guest = 0; guest < guests.size(); ++guest) {
    if (fnmatch(pattern.c_str(), guests[guest].name.c_str(), flags) == 0) {
      selected[guest] = matched = true;
    }
  }
  return matched;
}

}  // namespace

SavedRun::SavedRun(std::filesystem::path results)
    : folder(std::move(results)), manifest(read_manifest(folder)), scenario(read_run(folder, manifest)) {}

void SavedRun::load_network() { read_network(folder, manifest, scenario); }

std::vector<bool> SavedRun::select_guests(const std::vector<std::string>& patterns) const {
  std::vector<bool> selected(patterns.empty() ? 0 : guest_count());
  for (const std::string& pattern : patterns) {
    const std::string group = pattern + "+([0-9])";
    if (!select_matching(scenario.guests, pattern, 0, selected) &&
        !select_matching(scenario.guests, group, FNM_EXTMATCH, selected)) {
      std::vector<std::string_view> known;
      std::ranges::transform(scenario.guests, std::back_inserter(known), &scenario::Guest::name);
      throw InputError(fmt::format("{}: {}", folder.string(), scenario::unknown_name("guest", pattern, known)));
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

TapeDeck SavedRun::open_tapes(ToDecode wanted, Instant from) const {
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
