#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "records/store/tape_deck.h"
#include "scenario/scenario.h"

namespace simclock::records {

// Which records a command is about.
struct Filter {
  std::vector<bool> guests;  // Empty: all.
  Instant from;
  Instant until = kNever;
  // For packets. Each is empty for all.
  std::vector<uint16_t> ports;  // At either end.
  std::vector<Fate> fates;

  [[nodiscard]] bool has(GuestId guest) const { return guests.empty() || guests[guest]; }
  [[nodiscard]] bool has(Instant at) const { return from <= at && at < until; }
  // The first interval that lies wholly past it.
  [[nodiscard]] int64_t end_interval() const { return interval_of(std::min(until + kInterval - 1ns, kNever)); }
};

// A results folder, opened for reading. The run may still be going on.
struct SavedRun {
  // Throws InputError if `results` is no results folder, and DamagedRecords.
  // With patterns as for select_guests, it may know only the names and groups of the other guests.
  explicit SavedRun(std::filesystem::path results, const std::vector<std::string>& patterns = {});

  // As it is now. That of a live copy shows only what the copy has.
  [[nodiscard]] RecordsManifest latest_manifest() const;

  // Fills in scenario.network.
  void load_network();

  [[nodiscard]] size_t guest_count() const { return scenario.guests.size(); }
  [[nodiscard]] const std::string& name_of(GuestId guest) const { return scenario.guests[guest].name; }
  // For Filter::guests. Each pattern is a name, a shell wildcard or a group's name. Throws InputError if one matches no
  // guest.
  [[nodiscard]] std::vector<bool> select_guests(const std::vector<std::string>& patterns) const;
  // Throws InputError, saying that `what` needs it, unless the run was traced at `level` or above.
  void require_trace(scenario::TraceLevel level, std::string_view what) const;

  // Tells which release made the run. A later `collect` writes every file anew but the segments, so this goes by the
  // first sound one.
  [[nodiscard]] uint32_t segment_version() const;
  // Whether that was one up to 0.3.0.
  [[nodiscard]] bool has_old_segments() const { return segment_version() < kVersionWithTurns; }

  // Readers that stand at or before `from`. `guests` is as in a Filter.
  [[nodiscard]] TapeDeck open_tapes(ToDecode wanted, Instant from = kStart, std::vector<bool> guests = {}) const;

  std::filesystem::path folder;
  RecordsManifest manifest;
  scenario::Scenario scenario;  // Only what records/ keeps of it.
  bool is_live_copy = false;    // See live_copy.h.
};

// Shows it all output and notes, interval by interval.
void read_outputs(const SavedRun& run, RecordVisitor& visitor);

// The earliest interval that any tape has yet to read; kNoInterval if there is none.
int64_t next_interval(const TapeDeck& deck);

}  // namespace simclock::records
