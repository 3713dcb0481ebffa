#pragma once

#include <array>
#include <cstdint>

#include "base/hash.h"

namespace simclock::machine {

// Which branches a real predictor would miss. It sees too few of them to learn as one does, so it asks only whether a
// branch went another way than it did the last times that the same path led to it.
class BranchModel {
 public:
  enum class Verdict : uint8_t {
    kPredicted,
    kUnfamiliar,  // The branch itself has not been seen lately.
    kDoubtful,    // The path to it has not, and it did not go its usual way.
    kMispredicted,
  };

  Verdict see(uint64_t address, uint64_t next) {
    const uint64_t way = mix64(next);
    const Guess by_path = guess(by_path_, address ^ mix64(path_), way);
    const Guess by_address = guess(by_address_, address, way);
    path_ = path_ << kBitsOfEachBranch ^ way >> (64 - kBitsOfEachBranch);
    // That a path is new to the first samples does not make it new to the program.
    if (by_path == Guess::kRoom) {
      return Verdict::kPredicted;
    }
    if (by_path != Guess::kNone) {
      return by_path == Guess::kRight ? Verdict::kPredicted : Verdict::kMispredicted;
    }
    return by_address <= Guess::kNone    ? Verdict::kUnfamiliar
           : by_address == Guess::kWrong ? Verdict::kDoubtful
                                         : Verdict::kPredicted;
  }

 private:
  static constexpr int kBitsOfEachBranch = 4;

  // The first two are no guess: the entry was empty, or another's.
  enum class Guess : uint8_t { kRoom, kNone, kRight, kWrong };
  struct Entry {
    uint16_t tag = 0;
    uint8_t way = 0;
    bool is_sure = false;
  };

  template <size_t kSize>
  static Guess guess(std::array<Entry, kSize>& table, uint64_t key, uint8_t way) {
    const uint64_t hash = mix64(key);
    const auto tag = static_cast<uint16_t>(hash >> 48);
    Entry& entry = table[hash % kSize];
    const Guess result = entry.tag == 0     ? Guess::kRoom
                         : entry.tag != tag ? Guess::kNone
                         : entry.way == way ? Guess::kRight
                                            : Guess::kWrong;
    entry = {tag, result == Guess::kWrong && entry.is_sure ? entry.way : way, result == Guess::kRight};
    return result;
  }

  uint64_t path_ = 0;  // The last 16 branches.
  std::array<Entry, 4096> by_path_{};
  std::array<Entry, 2048> by_address_{};
};

}  // namespace simclock::machine
