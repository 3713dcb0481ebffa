#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <set>
#include <vector>

#include "tcp/segment.h"

namespace simclock::tcp {

// Which stretches have arrived beyond a hole, and how to report them (RFC 2018, RFC 2883). The bytes lie elsewhere.
class Reassembly {
 public:
  // As on Linux, it joins the record that it follows, if that then holds no more than `largest_record` bytes.
  void add(Range range, uint32_t largest_record);
  // Whether adding it would move a block out of the first two places of a report.
  [[nodiscard]] bool would_displace(Range range) const;
  [[nodiscard]] uint32_t bytes() const { return bytes_; }
  // Moves `next` past whatever it has now reached.
  Sequence advance(Sequence next);
  // Call it until it gives none: the start of the next record that lies before `next`.
  std::optional<Sequence> take_record_before(Sequence next);
  [[nodiscard]] size_t records() const { return record_starts_.size(); }
  void note_duplicate(Range range) { duplicate_ = range; }

  [[nodiscard]] bool has_holes() const { return !ranges_.empty(); }
  [[nodiscard]] uint32_t block_count() const { return recent_.size() + (duplicate_ ? 1 : 0); }
  void report(Segment& segment, uint32_t most_blocks) const;
  void on_reported() { duplicate_.reset(); }

  std::optional<Sequence> fin;

 private:
  std::vector<Range> ranges_;                                      // In order, and never touching.
  boost::container::static_vector<Range, kMaxSackBlocks> recent_;  // The newest first.
  std::set<Sequence> record_starts_;
  std::optional<Range> duplicate_;
  uint32_t bytes_ = 0;
};

}  // namespace simclock::tcp
