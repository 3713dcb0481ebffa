#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace simclock::cluster {

// Two copies of a file that has no sum for each block. If they are damaged in different places, some choice between
// them for each stretch in which they differ gives the true bytes, and the file's own checksums tell which.
class Blend {
 public:
  using Read = std::function<bool(uint64_t offset, MutableByteView bytes)>;

  // Each fills in what it can. Where only one has given bytes, those are taken.
  Blend(uint64_t length, const Read& one, const Read& other);

  [[nodiscard]] uint64_t length() const { return one_.size(); }
  // Calls `is_sound` with each choice in turn, until it says yes. Returns whether it did.
  [[nodiscard]] bool try_each(const std::function<bool(const Read&)>& is_sound) const;

 private:
  Bytes one_;
  Bytes other_;
  std::vector<uint64_t> ends_;  // Of the stretches, which cover the file.
};

}  // namespace simclock::cluster
