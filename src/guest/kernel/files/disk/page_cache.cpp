#include "guest/kernel/files/disk/page_cache.h"

#include <bit>
#include <utility>

namespace simclock::kernel {
namespace {

constexpr uint64_t kAll = ~uint64_t{0};

// For pages of one group.
uint64_t mask_of(Pages pages) {
  return pages.empty() ? 0 : kAll >> (Pages::kPerGroup - pages.count()) << pages.first % Pages::kPerGroup;
}

Pages pages_of_group(uint64_t number) { return {number * Pages::kPerGroup, (number + 1) * Pages::kPerGroup}; }

}  // namespace

Pages PageCache::use_until_absent(Pages pages) {
  for (; !pages.empty(); pages.first = pages.in_first_group().end) {
    const Pages part = pages.in_first_group();
    const auto found = groups_.find(part.first / Pages::kPerGroup);
    if (found == groups_.end()) {
      return part;
    }
    Group& group = found->second;
    group.used |= mask_of(part) & group.present;
    if (const uint64_t absent = mask_of(part) & ~group.present; absent != 0) {
      const int skipped = std::countr_zero(absent);
      const uint64_t first = pages_of_group(group.number).first + skipped;
      return {first, first + std::countr_one(absent >> skipped)};
    }
  }
  return pages;
}

uint64_t PageCache::add(Pages pages) {
  const uint64_t before = count_;
  for (; !pages.empty(); pages.first = pages.in_first_group().end) {
    Group& group = groups_[pages.first / Pages::kPerGroup];
    if (!group.is_linked()) {
      group.number = pages.first / Pages::kPerGroup;
      eviction_order_.push_back(group);
    }
    const uint64_t mask = mask_of(pages.in_first_group());
    count_ += std::popcount(mask & ~group.present);
    group.used |= mask & group.present;
    group.present |= mask;
  }
  const uint64_t added = count_ - before;
  shrink_to_capacity();
  return added;
}

uint64_t PageCache::add_dirty(Pages pages) {
  const uint64_t dirtied = dirty_.add(pages);
  if (dirtied > 0) {
    add(pages);
  }
  return dirtied;
}

void PageCache::drop_clean(Pages pages) {
  for (auto next = groups_.lower_bound(pages.first / Pages::kPerGroup);
       next != groups_.end() && pages_of_group(next->first).first < pages.end;) {
    Group& group = (next++)->second;
    evict(group, mask_of(pages.within(pages_of_group(group.number))));
  }
}

void PageCache::drop(Pages pages) {
  mark_clean(pages);
  drop_clean(pages);
}

void PageCache::evict(Group& group, uint64_t mask) {
  dirty_.for_each_in(pages_of_group(group.number), [&](Pages run) { mask &= ~mask_of(run); });
  count_ -= std::popcount(group.present & mask);
  group.present &= ~mask;
  group.used &= ~mask;
  if (group.present == 0) {
    groups_.erase(uint64_t{group.number});
  }
}

void PageCache::shrink_to_capacity() {
  while (count_ > std::max(capacity_, dirty_.count())) {
    has_overflowed_ = true;
    Group& group = eviction_order_.front();
    group.unlink();
    eviction_order_.push_back(group);
    evict(group, ~std::exchange(group.used, 0));
  }
}

}  // namespace simclock::kernel
