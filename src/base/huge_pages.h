#pragma once

#include <memory_resource>
#include <vector>

#include "base/bytes.h"

namespace simclock {

// Private memory that the host backs as it is touched, with huge pages if it can. A burst touches many megabytes for
// the first time, and one huge page costs far less than the faults of its small ones.
class HugePages {
 public:
  static constexpr size_t kPageBytes = 2 << 20;

  explicit HugePages(size_t size) : HugePages(size, size) {}
  // Only its usable start counts against the host's limits.
  HugePages(size_t size, size_t usable);
  HugePages(const HugePages&) = delete;
  HugePages& operator=(const HugePages&) = delete;
  ~HugePages();

  [[nodiscard]] MutableByteView bytes() const { return bytes_; }
  [[nodiscard]] bool make_usable(size_t size) const;
  // Gives back the whole pages after the first `kept` bytes.
  void discard_beyond(size_t kept) const;
  void discard_page_at(size_t offset) const;

 private:
  MutableByteView mapping_;
  MutableByteView bytes_;
};

// The thread's huge pages for what each packet touches, where nearly every miss would otherwise begin with a page walk.
// Nothing is given back before the thread ends.
std::pmr::memory_resource& hot_memory();

template <class T>
struct HotTable : std::pmr::vector<T> {
  HotTable() : std::pmr::vector<T>(&hot_memory()) {}
};

}  // namespace simclock
