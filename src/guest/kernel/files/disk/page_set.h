#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>

#include "guest/kernel/files/disk/pages.h"

namespace simclock::kernel {

// Kept as runs, so a file that was written from start to end is one entry.
class PageSet {
 public:
  [[nodiscard]] uint64_t count() const { return count_; }

  [[nodiscard]] uint64_t run_count() const { return runs_.iterative_size(); }

  [[nodiscard]] uint64_t count_in(Pages pages) const {
    uint64_t found = 0;
    for_each_in(pages, [&](Pages run) { found += run.count(); });
    return found;
  }

  [[nodiscard]] bool contains(Pages pages) const { return first_in(pages).count() == pages.count(); }

  // Empty if there is none.
  [[nodiscard]] Pages first_in(Pages pages) const {
    const auto run = first_run(pages);
    return run == runs_.end() ? Pages{pages.end, pages.end} : pages.within({run->lower(), run->upper()});
  }

  template <class Visit>
  void for_each_in(Pages pages, Visit visit) const {
    for (auto run = first_run(pages); run != runs_.end() && run->lower() < pages.end; ++run) {
      visit(pages.within({run->lower(), run->upper()}));
    }
  }

  // Where `wanted` must end, if no more than `most` may be added.
  [[nodiscard]] uint64_t reach(Pages wanted, uint64_t most) const {
    uint64_t end = wanted.first + most;
    if (end < wanted.end) {
      // Each run that is within reach lets it reach further.
      for_each_in(wanted, [&](Pages run) { end += run.first <= end ? run.count() : 0; });
    }
    return std::min(end, wanted.end);
  }

  // Gives how many are new.
  uint64_t add(Pages pages) {
    const uint64_t added = pages.count() - count_in(pages);
    if (added > 0) {
      runs_.add(Run(pages.first, pages.end));
      count_ += added;
    }
    return added;
  }

  void remove(Pages pages) {
    if (const uint64_t removed = count_in(pages); removed > 0) {
      runs_.subtract(Run(pages.first, pages.end));
      count_ -= removed;
    }
  }

 private:
  using Run = boost::icl::right_open_interval<uint64_t>;
  using Runs = boost::icl::interval_set<uint64_t, std::less, Run>;

  [[nodiscard]] Runs::const_iterator first_run(Pages pages) const {
    return pages.empty() ? runs_.end() : runs_.lower_bound(Run(pages.first, pages.end));
  }

  Runs runs_;
  uint64_t count_ = 0;
};

}  // namespace simclock::kernel
