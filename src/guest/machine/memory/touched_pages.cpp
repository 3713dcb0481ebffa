#include "guest/machine/memory/touched_pages.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <boost/range/iterator_range.hpp>

namespace simclock::machine {
namespace {

using Interval = boost::icl::right_open_interval<uint64_t>;
using AddressSet = boost::icl::interval_set<uint64_t, std::less, Interval>;

constexpr uint64_t kShortestRunWorthSkipping = 128 * kKiB;

auto overlapping(const AddressSet& set, Range range) {
  return boost::make_iterator_range(range.empty() ? std::pair{set.end(), set.end()}
                                                  : set.equal_range({range.start, range.end}));
}

}  // namespace

struct TouchedPages::Runs {
  AddressSet all;
  AddressSet shared;  // Those that it had at its last fork.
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
    runs_->shared.subtract({range.start, range.end});
    set_bytes(bytes_ - fewer);
    pages_removed += fewer / kPageSize;
  }
}

void TouchedPages::move(Range from, uint64_t to) {
  const Interval source{from.start, from.end};
  for (AddressSet* set : {&runs_->all, &runs_->shared}) {
    const AddressSet moved = *set & source;
    set->subtract(source);
    for (const Interval& run : moved) {
      set->add({run.lower() - from.start + to, run.upper() - from.start + to});
    }
  }
}

void TouchedPages::share_with(TouchedPages& child) {
  runs_->shared = runs_->all;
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
  AddressSet shared;
  uint64_t unshared = 0;
  for (const TouchedPages* member : family) {
    shared += member->runs_->shared;
    unshared += member->bytes_ - member->shared_bytes();
  }
  return unshared + boost::icl::length(shared);
}

}  // namespace simclock::machine
