#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "guest/kernel/files/disk/page_set.h"

namespace simclock::kernel {

// Which pages count as being in the guest's memory, and which of those are dirty. It holds no bytes.
// As on Linux, a page becomes active when it is used a second time, or is wanted again soon after it was evicted. Only
// inactive pages are evicted, so what is read or written once cannot push out what is in use.
// It may serve several disks, but each run of pages that it is given lies on one.
class PageCache {
 public:
  explicit PageCache(uint64_t capacity) : capacity_(capacity) {}

  [[nodiscard]] uint64_t capacity() const { return capacity_; }
  [[nodiscard]] uint64_t count() const { return count_; }
  [[nodiscard]] uint64_t active_count() const { return active_count_; }
  [[nodiscard]] const PageSet& dirty() const { return dirty_; }
  [[nodiscard]] uint64_t dirty_on(size_t disk) const { return disk < by_disk_.size() ? by_disk_[disk].dirty : 0; }
  // The dirty pages whose last writes have failed. Linux would have given them up, so they take none of the cache's
  // room and hold no writer back. The last two count the other dirty pages.
  [[nodiscard]] const PageSet& refused() const { return refused_; }
  [[nodiscard]] uint64_t backlog() const { return dirty_.count() - refused_.count(); }
  [[nodiscard]] uint64_t backlog_on(size_t disk) const;
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }

  // They are told of pages that may have left, and of pages that may have ceased to be dirty. Neither may change the
  // cache.
  std::function<void(Pages)> on_loss = [](Pages) {};
  std::function<void(Pages)> on_clean = [](Pages) {};
  // Must call `lock` for every page that is locked. It is asked only when pages are to go, after `forget_locks`.
  std::function<void()> find_locks = [] {};

  // Locked pages stay while they are present, unless they are dropped.
  void lock(Pages pages);
  void forget_locks() { knows_locks_ = false; }
  // Eviction passes over such a page, whether it is present yet or not. There must be few.
  void spare(uint64_t page) { spared_.add({page, page + 1}); }
  void stop_sparing(uint64_t page) { spared_.remove({page, page + 1}); }

  void resize(uint64_t capacity) {
    capacity_ = capacity;
    shrink_to_capacity();
  }

  // The first run of them that is absent, within one group; empty if none is.
  [[nodiscard]] Pages first_absent(Pages pages) const;
  [[nodiscard]] bool has_any_of(Pages pages);
  void use(Pages pages);
  // Gives how many are new.
  uint64_t add(Pages pages);
  // Gives how many were clean or absent.
  uint64_t add_dirty(Pages pages);
  void mark_clean(Pages pages);
  // They must be dirty.
  void mark_refused(Pages pages);
  void drop_clean(Pages pages);
  void drop(Pages pages);

 private:
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  // A bit for each page. It is in each of the two lists for which it has a page.
  struct Group {
    Hook among_active;
    Hook among_inactive;
    uint64_t number = 0;
    uint64_t present = 0;
    uint64_t used = 0;
    uint64_t active = 0;
  };
  template <Hook Group::*kHook>
  using List = boost::intrusive::list<Group, boost::intrusive::member_hook<Group, Hook, kHook>,
                                      boost::intrusive::constant_time_size<false>>;
  struct Evicted {
    uint64_t pages = 0;
    uint64_t age = 0;
  };

  struct Counts {
    uint64_t dirty = 0;
    uint64_t refused = 0;
  };

  template <class Visit>
  void for_each_group(Pages pages, Visit visit);
  void remove_from_dirty(Pages pages);
  uint64_t insert(Pages pages, bool is_read);
  // The pages of the mask that would still be here, had the active ones made way for them.
  uint64_t take_lately_evicted(uint64_t number, uint64_t mask);
  // Also puts it in the lists in which it now belongs.
  void set_active(Group& group, uint64_t active);
  // Spares dirty pages, and gives the rest. The group is gone if that leaves it empty.
  uint64_t remove(Group& group, uint64_t mask);
  // The same for all those of these pages that are present.
  void remove(Pages pages, bool spares_locked);
  [[nodiscard]] uint64_t locked_in(const Group& group) const;
  void learn_locks();
  // At most. A dirty page may be locked too.
  [[nodiscard]] uint64_t count_spared() const { return dirty_.count() + locked_count_ + spared_.count(); }
  [[nodiscard]] uint64_t most_pages() const { return capacity_ + refused_.count(); }
  [[nodiscard]] bool has_too_few_inactive() const;
  void evict_oldest();
  void shrink_to_capacity();

  uint64_t capacity_;
  uint64_t count_ = 0;
  uint64_t active_count_ = 0;
  uint64_t age_ = 0;  // How many pages have been evicted or made active.
  bool has_overflowed_ = false;
  std::map<uint64_t, Group> groups_;
  List<&Group::among_active> active_;  // The oldest are first.
  List<&Group::among_inactive> inactive_;
  std::map<uint64_t, Evicted> evicted_;
  std::deque<std::pair<uint64_t, uint64_t>> evictions_;  // Each has the age and the group's number.
  PageSet dirty_;
  PageSet refused_;
  std::vector<Counts> by_disk_;
  PageSet spared_;
  PageSet locked_;
  uint64_t locked_count_ = 0;  // Of those that are present.
  bool knows_locks_ = true;
};

}  // namespace simclock::kernel
