#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>

#include "guest/kernel/files/disk/page_set.h"

namespace simclock::kernel {

// Which pages count as being in the guest's memory, and which of those are dirty. It holds no bytes.
// When it is full, clean pages that have not been used since it last looked at them go first.
class PageCache {
 public:
  explicit PageCache(uint64_t capacity) : capacity_(capacity) {}

  [[nodiscard]] uint64_t capacity() const { return capacity_; }
  [[nodiscard]] uint64_t count() const { return count_; }
  [[nodiscard]] const PageSet& dirty() const { return dirty_; }
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }

  void resize(uint64_t capacity) {
    capacity_ = capacity;
    shrink_to_capacity();
  }

  // The first run of them that is absent, within one group; empty if none is. Those before it count as used.
  Pages use_until_absent(Pages pages);
  // Gives how many are new.
  uint64_t add(Pages pages);
  // Gives how many were clean or absent.
  uint64_t add_dirty(Pages pages);
  void mark_clean(Pages pages) { dirty_.remove(pages); }
  void drop_clean(Pages pages);
  void drop(Pages pages);

 private:
  // A bit for each page.
  struct Group : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t number = 0;
    uint64_t present = 0;
    uint64_t used = 0;
  };

  // Spares dirty pages. The group is gone if that leaves it empty.
  void evict(Group& group, uint64_t mask);
  void shrink_to_capacity();

  uint64_t capacity_;
  uint64_t count_ = 0;
  bool has_overflowed_ = false;
  std::map<uint64_t, Group> groups_;
  boost::intrusive::list<Group, boost::intrusive::constant_time_size<false>> eviction_order_;
  PageSet dirty_;
};

}  // namespace simclock::kernel
