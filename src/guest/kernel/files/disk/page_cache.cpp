#include "guest/kernel/files/disk/page_cache.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace simclock::kernel {
namespace {

constexpr uint64_t kAll = ~uint64_t{0};

// For pages of one group.
uint64_t mask_of(Pages pages) {
  return pages.empty() ? 0 : kAll >> (Pages::kPerGroup - pages.count()) << pages.first % Pages::kPerGroup;
}

Pages pages_of_group(uint64_t number) { return {number * Pages::kPerGroup, (number + 1) * Pages::kPerGroup}; }

uint64_t mask_in_group(const PageSet& pages, uint64_t number) {
  uint64_t mask = 0;
  if (pages.count() > 0) {
    pages.for_each_in(pages_of_group(number), [&](Pages run) { mask |= mask_of(run); });
  }
  return mask;
}

}  // namespace

template <class Visit>
void PageCache::for_each_group(Pages pages, Visit visit) {
  for (auto next = groups_.lower_bound(pages.first / Pages::kPerGroup);
       !pages.empty() && next != groups_.end() && pages_of_group(next->first).first < pages.end;) {
    Group& group = (next++)->second;
    visit(group, mask_of(pages.within(pages_of_group(group.number))));
  }
}

Pages PageCache::first_absent(Pages pages) const {
  for (; !pages.empty(); pages.first = pages.in_first_group().end) {
    const Pages part = pages.in_first_group();
    const auto found = groups_.find(part.first / Pages::kPerGroup);
    if (found == groups_.end()) {
      return part;
    }
    const Group& group = found->second;
    if (const uint64_t absent = mask_of(part) & ~group.present; absent != 0) {
      const int skipped = std::countr_zero(absent);
      const uint64_t first = pages_of_group(group.number).first + skipped;
      return {first, first + std::countr_one(absent >> skipped)};
    }
  }
  return pages;
}

bool PageCache::has_any_of(Pages pages) {
  uint64_t present = 0;
  for_each_group(pages, [&](const Group& group, uint64_t mask) { present |= mask & group.present; });
  return present != 0;
}

void PageCache::use(Pages pages) {
  for_each_group(pages, [&](Group& group, uint64_t mask) {
    set_active(group, group.active | (mask & group.used));
    group.used |= mask & group.present;
  });
}

void PageCache::set_active(Group& group, uint64_t active) {
  age_ += std::popcount(active & ~group.active);
  active_count_ += std::popcount(active) - std::popcount(std::exchange(group.active, active));
  const auto keep_listed = [&](auto& list, Hook& hook, uint64_t pages) {
    if (pages == 0) {
      hook.unlink();
    } else if (!hook.is_linked()) {
      list.push_back(group);
    }
  };
  keep_listed(active_, group.among_active, active);
  keep_listed(inactive_, group.among_inactive, group.present & ~active);
}

uint64_t PageCache::add(Pages pages) { return insert(pages, true); }

uint64_t PageCache::insert(Pages pages, bool is_read) {
  const uint64_t before = count_;
  for (; !pages.empty(); pages.first = pages.in_first_group().end) {
    Group& group = groups_[pages.first / Pages::kPerGroup];
    group.number = pages.first / Pages::kPerGroup;
    const uint64_t added = mask_of(pages.in_first_group()) & ~group.present;
    const uint64_t wanted_again = take_lately_evicted(group.number, added);
    count_ += std::popcount(added);
    locked_count_ += std::popcount(added & locked_in(group));
    group.present |= added;
    set_active(group, group.active | (is_read ? wanted_again : 0));
  }
  const uint64_t added = count_ - before;
  shrink_to_capacity();
  return added;
}

uint64_t PageCache::take_lately_evicted(uint64_t number, uint64_t mask) {
  const auto found = evicted_.find(number);
  if (found == evicted_.end()) {
    return 0;
  }
  mask &= found->second.pages;
  found->second.pages &= ~mask;
  return age_ - found->second.age < active_count_ ? mask : 0;
}

uint64_t PageCache::add_dirty(Pages pages) {
  const uint64_t dirtied = dirty_.add(pages);
  if (dirtied > 0) {
    by_disk_.resize(std::max<size_t>(by_disk_.size(), pages.disk() + 1));
    by_disk_[pages.disk()].dirty += dirtied;
    insert(pages, false);
  }
  return dirtied;
}

void PageCache::mark_clean(Pages pages) {
  remove_from_dirty(pages);
  shrink_to_capacity();  // One large write may have left more dirty pages than there is room for.
}

void PageCache::mark_refused(Pages pages) { by_disk_[pages.disk()].refused += refused_.add(pages); }

uint64_t PageCache::backlog_on(size_t disk) const {
  return disk < by_disk_.size() ? by_disk_[disk].dirty - by_disk_[disk].refused : 0;
}

void PageCache::remove_from_dirty(Pages pages) {
  const uint64_t before = dirty_.count();
  dirty_.remove(pages);
  if (dirty_.count() < before) {
    by_disk_[pages.disk()].dirty -= before - dirty_.count();
    if (refused_.count() > 0) [[unlikely]] {
      by_disk_[pages.disk()].refused -= refused_.count_in(pages);
      refused_.remove(pages);
    }
  }
  on_clean(pages);
}

void PageCache::lock(Pages pages) {
  for_each_group(pages, [&](Group& group, uint64_t mask) {
    locked_count_ += std::popcount(mask & group.present & ~locked_in(group));
  });
  locked_.add(pages);
}

uint64_t PageCache::locked_in(const Group& group) const { return mask_in_group(locked_, group.number); }

void PageCache::learn_locks() {
  if (!std::exchange(knows_locks_, true)) {
    locked_ = {};
    locked_count_ = 0;
    find_locks();
  }
}

void PageCache::drop_clean(Pages pages) {
  learn_locks();
  remove(pages, true);
}

void PageCache::remove(Pages pages, bool spares_locked) {
  for_each_group(pages,
                 [&](Group& group, uint64_t mask) { remove(group, spares_locked ? mask & ~locked_in(group) : mask); });
  if (!pages.empty()) {
    evicted_.erase(evicted_.lower_bound(pages.first / Pages::kPerGroup),
                   evicted_.lower_bound(pages.end / Pages::kPerGroup));
    on_loss(pages);
  }
}

void PageCache::drop(Pages pages) {
  remove_from_dirty(pages);
  remove(pages, false);
}

uint64_t PageCache::remove(Group& group, uint64_t mask) {
  mask &= group.present & ~mask_in_group(dirty_, group.number);
  count_ -= std::popcount(mask);
  locked_count_ -= std::popcount(mask & locked_in(group));
  group.present &= ~mask;
  group.used &= ~mask;
  set_active(group, group.active & ~mask);
  if (group.present == 0) {
    groups_.erase(uint64_t{group.number});
  }
  return mask;
}

// Linux lets the active pages be half of a small cache, and a share of a large one that grows with its root.
bool PageCache::has_too_few_inactive() const {
  constexpr uint64_t kPagesInAGibibyte = (1 << 30) / Pages::kBytesEach;
  const uint64_t gibibytes = (count_ - refused_.count()) / kPagesInAGibibyte;
  const uint64_t ratio = std::max<uint64_t>(1, static_cast<uint64_t>(std::sqrt(10 * gibibytes)));
  const uint64_t inactive = count_ - active_count_;
  return (inactive - std::min(inactive, refused_.count())) * ratio < active_count_ || inactive <= count_spared();
}

void PageCache::evict_oldest() {
  Group& group = inactive_.front();
  const uint64_t number = group.number;
  inactive_.pop_front();
  const uint64_t kept = group.active | locked_in(group) | mask_in_group(spared_, number);
  if (const uint64_t removed = remove(group, ~kept); removed != 0) {
    age_ += std::popcount(removed);
    Evicted& evicted = evicted_[number];
    evicted = {evicted.pages | removed, age_};
    evictions_.emplace_back(age_, number);
    on_loss(pages_of_group(number));
  }
  for (; !evictions_.empty() && age_ - evictions_.front().first > capacity_; evictions_.pop_front()) {
    if (const auto old = evicted_.find(evictions_.front().second);
        old != evicted_.end() && old->second.age == evictions_.front().first) {
      evicted_.erase(old);
    }
  }
}

void PageCache::shrink_to_capacity() {
  if (count_ <= most_pages()) {
    return;
  }
  learn_locks();
  // However much is locked, a page that has been read must last until it is used.
  const uint64_t least_room = std::min(locked_count_, capacity_ / 8);
  while (count_ > std::max(most_pages(), count_spared() + least_room)) {
    has_overflowed_ = true;
    if (has_too_few_inactive()) {
      Group& group = active_.front();
      group.among_inactive.unlink();
      set_active(group, 0);
    } else {
      evict_oldest();
    }
  }
}

}  // namespace simclock::kernel
