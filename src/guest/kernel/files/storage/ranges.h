#pragma once

// Sets and maps of stretches of a file.

#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <cstdint>
#include <utility>
#include <vector>

namespace simclock::kernel {

using FileRange = boost::icl::right_open_interval<uint64_t>;
using FileRanges = boost::icl::interval_set<uint64_t, std::less, FileRange>;
// `insert` fills only the gaps, and `add` sets bits.
template <class Value>
using FileRangeMap = boost::icl::interval_map<uint64_t, Value, boost::icl::partial_enricher, std::less,
                                              boost::icl::inplace_bit_add, boost::icl::inter_section, FileRange>;

inline FileRange cut_to(FileRange entry, FileRange range) { return entry & range; }

template <class Value>
std::pair<FileRange, Value> cut_to(const std::pair<const FileRange, Value>& entry, FileRange range) {
  return {entry.first & range, entry.second};
}

// A copy of what a set or a map has within the range.
auto parts_in(const auto& ranges, FileRange range) {
  std::vector<decltype(cut_to(*ranges.begin(), range))> parts;
  if (!boost::icl::is_empty(range)) {
    for (auto [entry, end] = ranges.equal_range(range); entry != end; ++entry) {
      parts.push_back(cut_to(*entry, range));
    }
  }
  return parts;
}

inline FileRanges gaps_in(const FileRanges& ranges, FileRange range) {
  FileRanges gaps(range);
  for (const FileRange& part : parts_in(ranges, range)) {
    gaps -= part;
  }
  return gaps;
}

}  // namespace simclock::kernel
