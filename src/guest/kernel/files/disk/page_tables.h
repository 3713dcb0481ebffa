#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/hash.h"
#include "guest/kernel/files/disk/page_set.h"

namespace simclock::kernel {

// Which of a file's pages one mapping has used, so that it pays for the faults on the others.
//
// Each run of them takes two of the host's mappings. So once they lie too far apart it is *thinned*: of each stretch of
// the file only one page still faults, and that stands for the whole stretch.
class PageTables {
 public:
  [[nodiscard]] bool contains(Pages pages) const { return mapped_.contains(pages); }
  [[nodiscard]] bool is_thinned() const { return thinned_until_ > 0; }
  [[nodiscard]] uint64_t count() const { return count_; }

  // Gives how many are new. The stretches that they stand for join `presumed`.
  uint64_t add(Pages pages, PageSet& presumed) {
    uint64_t added = mapped_.add(pages);
    for (auto probe = stretches_.lower_bound(pages.first); probe != stretches_.end() && probe->first < pages.end;) {
      added += probe->second.count() - 1;
      presumed.add(probe->second);
      probe = stretches_.erase(probe);
    }
    count_ += added;
    return added;
  }

  void thin_if_scattered(uint64_t pages_in_file) {
    if (mapped_.run_count() <= kMostRuns + stretches_.size() || pages_in_file <= thinned_until_) {
      return;
    }
    const uint64_t each = (pages_in_file - thinned_until_ + kStretches - 1) / kStretches;
    for (; thinned_until_ < pages_in_file; thinned_until_ += each) {
      const Pages stretch{thinned_until_, thinned_until_ + each};
      // A fixed place in each stretch could fall in step with a program's data.
      const uint64_t probe = stretch.first + mix64(stretch.end) % each;
      if (!mapped_.contains({probe, probe + 1})) {
        stretches_[probe] = stretch;
      }
      mapped_.add({stretch.first, probe});
      mapped_.add({probe + 1, stretch.end});
    }
  }

 private:
  static constexpr uint64_t kMostRuns = 4096;
  static constexpr uint64_t kStretches = 1024;

  PageSet mapped_;
  std::map<uint64_t, Pages> stretches_;  // By the page that still faults.
  uint64_t thinned_until_ = 0;
  uint64_t count_ = 0;
};

}  // namespace simclock::kernel
