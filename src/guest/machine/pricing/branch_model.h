#pragma once

#include <array>
#include <cstdint>

#include "base/hash.h"

namespace simclock::machine {

// Which branches a real predictor would miss. It sees too few of them to learn as one does, so it asks only whether a
// branch went another way than it did the last times that the same path led to it.
class BranchModel {
 public:
  enum class Verdict : uint8_t { kPredicted, kUnfamiliar, kMispredicted };

  Verdict see(uint64_t address, uint64_t next) {
    const uint64_t context = mix64(address ^ mix64(path_));
    const auto way = static_cast<uint8_t>(mix64(next));
    path_ = path_ << kBitsOfEachBranch ^ (mix64(next) >> (64 - kBitsOfEachBranch));

    Entry& entry = entries_[context % entries_.size()];
    const auto tag = static_cast<uint16_t>(context >> 48);
    if (entry.tag != tag) {
      entry = {tag, way};
      return Verdict::kUnfamiliar;
    }
    if (entry.way == way) {
      entry.is_sure = true;
      return Verdict::kPredicted;
    }
    entry = {tag, entry.is_sure ? entry.way : way};
    return Verdict::kMispredicted;
  }

 private:
  static constexpr int kBitsOfEachBranch = 4;

  struct Entry {
    uint16_t tag = 0;
    uint8_t way = 0;
    bool is_sure = false;
  };

  uint64_t path_ = 0;  // The last 16 branches.
  std::array<Entry, 4096> entries_{};
};

}  // namespace simclock::machine
