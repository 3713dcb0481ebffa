#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "records/store/tape_reader.h"

namespace simclock::records {

// A reader for each tape of a run.
class TapeDeck {
 public:
  // Unless `only` is empty, tapes that have none of those guests are left out.
  TapeDeck(std::filesystem::path results, size_t guests, ToDecode wanted, std::vector<bool> only = {})
      : results_(std::move(results)), guests_(guests), wanted_(wanted), only_(std::move(only)) {}

  // Call it before reading, and again when the run has recorded more.
  void follow(const RecordsManifest& manifest);

  // Earlier epochs first: read in this order, each guest's records come in theirs.
  [[nodiscard]] const std::vector<TapeReader*>& tapes() const { return in_order_; }
  // The same, by epoch. No two tapes of one epoch share a guest, so they can be read at once.
  [[nodiscard]] const std::map<uint64_t, std::vector<TapeReader*>>& epochs() const { return epochs_; }
  // For each guest, how far its records go without a gap.
  [[nodiscard]] const std::vector<Instant>& covered_until() const { return covered_until_; }

 private:
  std::filesystem::path results_;
  size_t guests_;
  ToDecode wanted_;
  std::vector<bool> only_;
  std::map<TapeId, TapeReader> readers_;
  std::vector<TapeReader*> in_order_;
  std::map<uint64_t, std::vector<TapeReader*>> epochs_;
  std::vector<Instant> covered_until_;
};

}  // namespace simclock::records
