#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <vector>

#include "tcp/segment.h"

namespace simclock::tcp {

// Which stretches have arrived beyond a hole, and how to report them (RFC 2018, RFC 2883). The bytes lie elsewhere.
class Reassembly {
 public:
  void add(Range range);
  // Whether adding it would move a block out of the first two places of a report.
  [[nodiscard]] bool would_displace(Range range) const;
  [[nodiscard]] uint32_t bytes() const { return bytes_; }
  // Moves `next` past whatever it has now reached.
  Sequence advance(Sequence next);
  void note_duplicate(Range range) { duplicate_ = range; }

  [[nodiscard]] bool has_holes() const { return !ranges_.empty(); }
  [[nodiscard]] size_t holes() const { return ranges_.size(); }
  [[nodiscard]] uint32_t block_count() const { return recent_.size() + (duplicate_ ? 1 : 0); }
  void report(Segment& segment, uint32_t most_blocks) const;
  void on_reported() { duplicate_.reset(); }

  std::optional<Sequence> fin;

 private:
  std::vector<Range> ranges_;                                      // In order, and never touching.
  boost::container::static_vector<Range, kMaxSackBlocks> recent_;  // The newest first.
  std::optional<Range> duplicate_;
  uint32_t bytes_ = 0;
};

}  // namespace simclock::tcp
