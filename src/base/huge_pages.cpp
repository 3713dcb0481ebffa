#include "base/huge_pages.h"

#include <sys/mman.h>

#include "base/error.h"

namespace simclock {

HugePages::HugePages(size_t size) {
  constexpr size_t kHugePage = 2 << 20;
  void* start =
      mmap(nullptr, size + kHugePage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) {
    throw_errno("cannot reserve memory for packets");
  }
  mapping_ = {static_cast<uint8_t*>(start), size + kHugePage};
  bytes_ = mapping_.subspan(-reinterpret_cast<uintptr_t>(start) % kHugePage, size);
  // A fork would leave the pages to be split and copied, and no child has a use for them.
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP}) {
    madvise(mapping_.data(), mapping_.size(), advice);
  }
}

HugePages::~HugePages() { munmap(mapping_.data(), mapping_.size()); }

}  // namespace simclock
