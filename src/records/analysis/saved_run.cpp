#include "records/analysis/saved_run.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <tbb/parallel_for_each.h>

#include "base/error.h"
#include "records/store/live_copy.h"
#include "records/store/run_description.h"
#include "records/store/tape_file.h"
#include "scenario/document/spelling.h"
#include "scenario/units.h"

namespace simclock::records {
namespace {

// Where the run does not say, a group is known by its members' names.
bool is_in_group(const scenario::Guest& guest, const std::string& pattern) {
  return guest.group.empty() ? fnmatch((pattern + "+([0-9])").c_str(), guest.name.c_str(), FNM_EXTMATCH) == 0
                             : fnmatch(pattern.c_str(), guest.group.c_str(), 0) == 0;
}

// Guests of that name, or else those of that group. A wildcard takes both.
std::vector<GuestId> guests_called(const std::vector<scenario::Guest>& guests, const std::string& pattern) {
  std::vector<GuestId> named;
  std::vector<GuestId> grouped;
  for (GuestId id = 0; id < guests.size(); ++id) {
    if (fnmatch(pattern.c_str(), guests[id].name.c_str(), 0) == 0) {
      named.push_back(id);
    } else if (is_in_group(guests[id], pattern)) {
      grouped.push_back(id);
    }
  }
  if (!named.empty() && !grouped.empty() && guests[grouped.front()].group == pattern) {
    throw InputError(
        fmt::format("'{0}' is both a group and a guest; name the group's members, or write '{1}[{2}]' for the guest",
                    pattern, pattern.substr(0, pattern.size() - 1), pattern.back()));
  }
  // Brackets alone are how a guest is told from the group of its name. A group that is only guessed would make db10
  // one of `db?`.
  if (named.empty() || (pattern.find_first_of("*?") != std::string::npos && !guests.front().group.empty())) {
    named.insert(named.end(), grouped.begin(), grouped.end());
  }
  return named;
}

std::vector<bool> select(const std::filesystem::path& folder, const std::vector<std::string>& patterns,
                         const std::vector<scenario::Guest>& guests) {
  std::vector<bool> selected(patterns.empty() ? 0 : guests.size());
  for (const std::string& pattern : patterns) {
    const std::vector<GuestId> called = guests_called(guests, pattern);
    for (const GuestId guest : called) {
      selected[guest] = true;
    }
    if (called.empty()) {
      std::vector<std::string_view> known;
      std::ranges::transform(guests, std::back_inserter(known), &scenario::Guest::name);
      throw InputError(fmt::format("{}: {}", folder.string(), scenario::unknown_name("guest", pattern, known)));
    }
  }
  return selected;
}

}  // namespace

SavedRun::SavedRun(std::filesystem::path results, const std::vector<std::string>& patterns)
    : folder(std::move(results)),
      manifest(read_manifest(folder)),
      scenario(
          read_run(folder, manifest, patterns.empty() ? ChooseGuests() : std::bind_front(select, folder, patterns))),
      is_live_copy(was_copied_live(folder, manifest)) {
  if (!is_live_copy) {
    return;
  }
  const Instant named_until = std::exchange(manifest, latest_manifest()).limit();
  if (manifest.limit() < named_until) {
    fmt::print(stderr, "simclock: warning: {} was copied while its run went on, and has its records only until {}\n",
               folder.string(), scenario::format_duration(manifest.limit() - kStart));
  }
}

RecordsManifest SavedRun::latest_manifest() const {
  RecordsManifest latest = read_manifest(folder);
  return is_live_copy
             ? fit_to_tapes(folder, std::move(latest), guest_count(), scenario.trace != scenario::TraceLevel::kOff)
             : latest;
}

void SavedRun::load_network() { read_network(folder, manifest, scenario); }

std::vector<bool> SavedRun::select_guests(const std::vector<std::string>& patterns) const {
  return select(folder, patterns, scenario.guests);
}

void SavedRun::require_trace(scenario::TraceLevel level, std::string_view what) const {
  if (scenario.trace < level) {
    throw InputError(fmt::format("the run in {} did not record {}: run it with `trace: {}`", folder.string(), what,
                                 level == scenario::TraceLevel::kFull ? "full" : "headers"));
  }
}

uint32_t SavedRun::segment_version() const {
  for (const auto& [id, info] : manifest.tapes) {
    try {
      Bytes segment;
      TapeFile(records_folder(folder) / id.file_name()).read_segment(0, segment);
      return SegmentFile(segment).header().version;
    } catch (const DamagedRecords&) {
      continue;  // Whoever needs it will say so.
    }
  }
  return kSegmentVersion;
}

TapeDeck SavedRun::open_tapes(ToDecode wanted, Instant from, std::vector<bool> guests) const {
  TapeDeck deck(folder, guest_count(), wanted, std::move(guests));
  deck.follow(manifest);
  if (from > kStart) {
    tbb::parallel_for_each(deck.tapes(), [&](TapeReader* tape) { tape->seek(interval_of(from)); });
  }
  return deck;
}

void read_outputs(const SavedRun& run, RecordVisitor& visitor) {
  const TapeDeck deck = run.open_tapes({.outputs = true});
  for (int64_t interval = next_interval(deck); interval < run.manifest.end_interval(); interval = next_interval(deck)) {
    for (TapeReader* tape : deck.tapes()) {
      tape->read(0, interval + 1, visitor);
    }
  }
}

int64_t next_interval(const TapeDeck& deck) {
  int64_t earliest = kNoInterval;
  for (TapeReader* tape : deck.tapes()) {
    earliest = std::min(earliest, tape->next_interval());
  }
  return earliest;
}

}  // namespace simclock::records
