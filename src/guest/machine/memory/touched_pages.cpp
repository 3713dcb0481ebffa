#include "guest/machine/memory/touched_pages.h"

#include <algorithm>
#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <boost/range/iterator_range.hpp>
#include <map>

namespace simclock::machine {
namespace {

using Interval = boost::icl::right_open_interval<uint64_t>;
using AddressSet = boost::icl::interval_set<uint64_t, std::less, Interval>;
using ForkMap = boost::icl::interval_map<uint64_t, uint64_t, boost::icl::partial_enricher, std::less,
                                         boost::icl::inplace_identity, boost::icl::inter_section, Interval>;

constexpr uint64_t kShortestRunWorthSkipping = 128 * kKiB;

auto overlapping(const AddressSet& set, Range range) {
  return boost::make_iterator_range(range.empty() ? std::pair{set.end(), set.end()}
                                                  : set.equal_range({range.start, range.end}));
}

}  // namespace

struct TouchedPages::Runs {
  AddressSet all;
  ForkMap shared;  // With the fork that first shared each. Two spaces have the same page only if that is the same.
};

TouchedPages::TouchedPages(uint64_t* total) : runs_(std::make_unique<Runs>()), total_(total) {}
TouchedPages::~TouchedPages() { set_bytes(0); }

void TouchedPages::set_bytes(uint64_t bytes) {
  if (total_ != nullptr) {
    *total_ += bytes - bytes_;
  }
  bytes_ = bytes;
  peak_bytes_ = std::max(peak_bytes_, bytes_);
}

void TouchedPages::add(Range pages) {
  if (const uint64_t more = pages.size() - bytes_in(pages); more > 0) {
    runs_->all.add({pages.start, pages.end});
    set_bytes(bytes_ + more);
    pages_added += more / kPageSize;
  }
}

void TouchedPages::remove(Range range) {
  if (const uint64_t fewer = bytes_in(range); fewer > 0) {
    runs_->all.subtract({range.start, range.end});
    unshare(range);
    set_bytes(bytes_ - fewer);
    pages_removed += fewer / kPageSize;
  }
}

void TouchedPages::move(Range from, uint64_t to) {
  const Interval source{from.start, from.end};
  const auto moved = [&](const Interval& run) {
    return Interval{run.lower() - from.start + to, run.upper() - from.start + to};
  };
  const Runs within{runs_->all & source, runs_->shared & source};
  runs_->all.subtract(source);
  unshare(from);
  for (const Interval& run : within.all) {
    runs_->all.add(moved(run));
  }
  for (const auto& [run, fork] : within.shared) {
    runs_->shared.insert({moved(run), fork});
  }
}

void TouchedPages::unshare(Range range) { runs_->shared.erase(Interval{range.start, range.end}); }

void TouchedPages::share_with(TouchedPages& child, uint64_t fork) {
  for (const Interval& run : runs_->all) {
    runs_->shared.insert({run, fork});
  }
  *child.runs_ = *runs_;
  child.set_bytes(bytes_);
}

bool TouchedPages::contains(uint64_t page) const { return boost::icl::contains(runs_->all, page); }

uint64_t TouchedPages::bytes_in(Range range) const {
  uint64_t bytes = 0;
  for (const Interval& run : overlapping(runs_->all, range)) {
    bytes += range.within({run.lower(), run.upper()}).size();
  }
  return bytes;
}

uint64_t TouchedPages::shared_bytes() const { return boost::icl::length(runs_->shared); }

size_t TouchedPages::run_count() const { return runs_->all.iterative_size(); }

void TouchedPages::append_runs_in(Range range, std::vector<Range>& runs) const {
  for (const Interval& run : overlapping(runs_->all, range)) {
    runs.push_back(range.within({run.lower(), run.upper()}));
  }
}

void TouchedPages::for_each_gap_in(Range range, const std::function<void(Range)>& visit) const {
  for (const Interval& run : overlapping(runs_->all, range)) {
    if (range.start < run.lower()) {
      visit({range.start, run.lower()});
    }
    range.start = run.upper();
  }
  if (!range.empty()) {
    visit(range);
  }
}

void TouchedPages::append_shared_runs_in(Range range, std::vector<Range>& runs) const {
  for (const auto& [run, fork] : runs_->shared& Interval{range.start, range.end}) {
    runs.push_back({run.lower(), run.upper()});
  }
}

Range TouchedPages::first_open_part(Range range) const {
  for (const Interval& run : overlapping(runs_->all, range)) {
    if (run.lower() <= range.start) {
      range.start = std::min(run.upper(), range.end);
    } else if (run.upper() >= range.end || boost::icl::length(run) >= kShortestRunWorthSkipping) {
      return {range.start, run.lower()};
    }
  }
  return range;
}

uint64_t TouchedPages::bytes_together(std::span<const TouchedPages* const> family) {
  if (family.size() == 1) {
    return family[0]->bytes_;
  }
  std::map<uint64_t, AddressSet> shared_by_fork;
  uint64_t bytes = 0;
  for (const TouchedPages* member : family) {
    for (const auto& [run, fork] : member->runs_->shared) {
      shared_by_fork[fork] += run;
    }
    bytes += member->bytes_ - member->shared_bytes();
  }
  for (const auto& [fork, shared] : shared_by_fork) {
    bytes += boost::icl::length(shared);
  }
  return bytes;
}

}  // namespace simclock::machine
