#pragma once

#include <array>
#include <cstdint>

#include "base/hash.h"

namespace simclock::machine {

// Which branches a real predictor would miss. It sees too few of them to learn as one does, so it asks only whether a
// branch went another way than it did the last times that the same path led to it. The longest known path decides.
class BranchModel {
 public:
  static constexpr int kSureMiss = 8;

  // How likely it was to be missed, up to kSureMiss.
  int see(uint64_t address, uint64_t next) {
    const uint64_t way = mix64(next);
    int verdict = 0;
    for (size_t index = 0; index < kPaths.size(); ++index) {
      uint64_t& path = paths_[index];
      if (const Guess guess = guess_in(tables_[index], address ^ mix64(path), way); guess != Guess::kNone) {
        verdict = guess == Guess::kWrong ? kPaths[index].miss : 0;
      }
      path = path << 64 / kPaths[index].branches ^ way >> 56;
    }
    return verdict;
  }

 private:
  struct Path {
    int branches;
    int miss;
  };
  // A short path says little. A long one recurs only in code so regular that a real predictor has mostly learnt the
  // surprise too, from the branches that no sample saw.
  static constexpr std::array<Path, 3> kPaths{{{4, kSureMiss / 2}, {16, kSureMiss}, {64, kSureMiss / 8}}};

  enum class Guess : uint8_t { kNone, kRight, kWrong };
  struct Entry {
    uint16_t tag = 0;
    uint8_t way = 0;
    bool is_sure = false;
  };

  using Table = std::array<Entry, 4096>;

  static Guess guess_in(Table& table, uint64_t key, uint8_t way) {
    const uint64_t hash = mix64(key);
    const auto tag = static_cast<uint16_t>(hash >> 48);
    Entry& entry = table[hash % table.size()];
    const Guess result = entry.tag != tag ? Guess::kNone : entry.way == way ? Guess::kRight : Guess::kWrong;
    entry = {tag, result == Guess::kWrong && entry.is_sure ? entry.way : way, result == Guess::kRight};
    return result;
  }

  std::array<uint64_t, kPaths.size()> paths_{};
  std::array<Table, kPaths.size()> tables_{};
};

}  // namespace simclock::machine
