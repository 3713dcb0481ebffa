#include "guest/kernel/files/tree/change_ages.h"

#include <boost/range/iterator_range.hpp>

#include <algorithm>

namespace simclock::kernel {
namespace {

// Past this many runs, times are rounded up to a millisecond, so that a large file is not an entry for each page.
constexpr size_t kMostExactRuns = 4096;

FileRange range_of(Pages pages) { return pages.empty() ? FileRange() : FileRange(pages.first, pages.end); }

}  // namespace

void ChangeAges::note_change(Pages pages, Duration now) {
  Layer& latest = layers_[next_mark_];
  const Duration at =
      latest.iterative_size() < kMostExactRuns ? now : std::chrono::ceil<std::chrono::milliseconds>(now);
  latest.insert({range_of(pages), at.count()});
}

void ChangeAges::forget(Pages pages) {
  for (auto& [mark, layer] : layers_) {
    layer.erase(range_of(pages));
  }
}

void ChangeAges::forget_all() { layers_.clear(); }

ChangeAges::Mark ChangeAges::begin_sync() {
  layers_.try_emplace(next_mark_);
  return next_mark_++;
}

bool ChangeAges::note_saved(Mark mark, Pages pages) {
  bool had_change = false;
  for (auto& [earlier, layer] : boost::make_iterator_range(layers_.begin(), layers_.upper_bound(mark))) {
    had_change |= !pages.empty() && boost::icl::intersects(layer, range_of(pages));
    layer.erase(range_of(pages));
  }
  return had_change;
}

// Its layer joins the next, and where both have a page the older one counts.
void ChangeAges::end_sync(Mark mark) {
  auto own = layers_.extract(mark);
  if (!own || own.mapped().empty()) {
    return;
  }
  const auto next = layers_.upper_bound(mark);
  Layer& newer = next != layers_.end() ? next->second : layers_[next_mark_];
  for (const auto& entry : newer) {
    own.mapped().insert(entry);
  }
  newer.swap(own.mapped());
}

FileRanges ChangeAges::bytes() const {
  FileRanges bytes;
  for (const auto& [mark, layer] : layers_) {
    for (const auto& [pages, at] : layer) {
      bytes += FileRange(pages.lower() * Pages::kBytesEach, pages.upper() * Pages::kBytesEach);
    }
  }
  return bytes;
}

std::optional<Duration> ChangeAges::oldest() const {
  std::optional<Duration> oldest;
  for (const auto& [mark, layer] : layers_) {
    for (const auto& [pages, at] : layer) {
      oldest = std::min(oldest.value_or(Duration::max()), Duration{at});
    }
  }
  return oldest;
}

}  // namespace simclock::kernel
