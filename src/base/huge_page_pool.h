#pragma once

#include <memory_resource>

#include "base/huge_pages.h"

namespace simclock {

// Hands huge pages out in pieces, and takes none back. Beyond `size`, it goes on in the heap.
struct HugePagePool {
  explicit HugePagePool(size_t size) : pages(size) {}

  HugePages pages;
  std::pmr::monotonic_buffer_resource memory{pages.bytes().data(), pages.bytes().size()};
};

}  // namespace simclock
