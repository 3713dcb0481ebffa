#include "base/huge_pages.h"

#include <sys/mman.h>

#include <stdexcept>

#include "base/sparse_memory.h"

namespace simclock {

HugePages::HugePages(size_t size) {
  void* start =
      mmap(nullptr, size + kPageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) {
    throw std::runtime_error("cannot reserve memory for packets: " + cause_of_refused_memory());
  }
  mapping_ = {static_cast<uint8_t*>(start), size + kPageBytes};
  bytes_ = mapping_.subspan(-reinterpret_cast<uintptr_t>(start) % kPageBytes, size);
  // A fork would leave the pages to be split and copied, and no child has a use for them.
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP}) {
    madvise(mapping_.data(), mapping_.size(), advice);
  }
}

void HugePages::discard_beyond(size_t kept) const {
  const MutableByteView rest = bytes_.subspan(kept + -kept % kPageBytes);
  madvise(rest.data(), rest.size(), MADV_DONTNEED);
}

void HugePages::discard_page_at(size_t offset) const { madvise(&bytes_[offset], kPageBytes, MADV_DONTNEED); }

HugePages::~HugePages() { munmap(mapping_.data(), mapping_.size()); }

std::pmr::memory_resource& hot_memory() {
  thread_local const HugePages pages{size_t{4} << 30};  // Beyond these, it goes on in the heap.
  thread_local std::pmr::monotonic_buffer_resource memory{pages.bytes().data(), pages.bytes().size()};
  return memory;
}

}  // namespace simclock
