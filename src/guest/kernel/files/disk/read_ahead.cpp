#include "guest/kernel/files/disk/read_ahead.h"

#include <algorithm>

namespace simclock::kernel {

Pages ReadAhead::after(Pages wanted, Pages file) {
  constexpr size_t kMostSequences = 64;
  // Linux lets a large read have a window of its own size.
  constexpr uint64_t kLargestRequest = 256;
  if (largest_window_ == 0) {
    return {};
  }
  // Only the latest read can be followed by another of its own pages: to come back to one later is no sequence.
  auto found = std::ranges::find_if(sequences_, [&](const Sequence& each) {
    const bool is_latest = &each == sequences_.data();
    // One comparison, since the processor cannot foresee on which side a random read lies.
    const uint64_t from = is_latest ? each.last.first : each.last.end - 1;
    return wanted.first - from <= each.last.end - from && from <= each.last.end &&
           (is_latest || wanted.end > each.last.end || each.window > 0);
  });
  const bool in_sequence = found != sequences_.end() || wanted.first == file.first;
  if (found == sequences_.end()) {
    sequences_.resize(std::min(sequences_.size() + 1, kMostSequences));
    found = sequences_.end() - 1;
    *found = {};
  }
  std::rotate(sequences_.begin(), found, found + 1);
  Sequence& sequence = sequences_.front();
  sequence.last = wanted;
  if (!in_sequence || wanted.end + sequence.window <= sequence.fetched_until) {
    return {};
  }
  const uint64_t largest = std::max<uint64_t>(largest_window_, std::min(wanted.count(), kLargestRequest));
  sequence.window =
      static_cast<uint32_t>(std::min(std::max(uint64_t{2} * sequence.window, 4 * wanted.count()), largest));
  const uint64_t first = std::max(sequence.fetched_until, wanted.end);
  sequence.fetched_until = first + sequence.window;
  return file.within({first, sequence.fetched_until});
}

Pages ReadAhead::after_cached_run(Pages wanted, Pages file, const PageCache& cache) const {
  const Pages missed = cache.first_absent(wanted);
  if (missed.empty()) {
    return {};
  }
  const uint64_t longest = std::min<uint64_t>(largest_window_, missed.first - file.first);
  uint64_t run = 0;
  while (run < longest && cache.first_absent({missed.first - run - 1, missed.first - run}).empty()) {
    ++run;
  }
  // A random read may well follow one other.
  const uint64_t window = run > wanted.count() ? std::min<uint64_t>(run + wanted.count(), largest_window_) : 0;
  return file.within({wanted.end, missed.first + window});
}

}  // namespace simclock::kernel
