#include "base/huge_pages.h"

#include <sys/mman.h>

#include <list>
#include <stdexcept>

#include "base/sparse_memory.h"

namespace simclock {

namespace {

[[noreturn]] void fail_to_reserve() {
  throw std::runtime_error("cannot reserve memory for packets: " + cause_of_refused_memory());
}

// A mapping for each request, which it keeps to the end.
class HugeMappings final : public std::pmr::memory_resource {
  void* do_allocate(size_t size, size_t /*alignment*/) override { return mappings_.emplace_back(size).bytes().data(); }
  void do_deallocate(void* /*start*/, size_t /*size*/, size_t /*alignment*/) override {}
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::list<HugePages> mappings_;
};

}  // namespace

HugePages::HugePages(size_t size, size_t usable) {
  void* start = mmap(nullptr, size + kPageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) {
    fail_to_reserve();
  }
  mapping_ = {static_cast<uint8_t*>(start), size + kPageBytes};
  bytes_ = mapping_.subspan(-reinterpret_cast<uintptr_t>(start) % kPageBytes, size);
  // A fork would leave the pages to be split and copied, and no child has a use for them.
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP}) {
    madvise(mapping_.data(), mapping_.size(), advice);
  }
  if (!make_usable(usable)) {
    munmap(mapping_.data(), mapping_.size());
    fail_to_reserve();
  }
}

bool HugePages::make_usable(size_t size) const { return mprotect(bytes_.data(), size, PROT_READ | PROT_WRITE) == 0; }

void HugePages::discard_beyond(size_t kept) const {
  const MutableByteView rest = bytes_.subspan(kept + -kept % kPageBytes);
  madvise(rest.data(), rest.size(), MADV_DONTNEED);
}

void HugePages::discard_page_at(size_t offset) const { madvise(&bytes_[offset], kPageBytes, MADV_DONTNEED); }

HugePages::~HugePages() { munmap(mapping_.data(), mapping_.size()); }

std::pmr::memory_resource& hot_memory() {
  constexpr size_t kFirstMappingBytes = 64 << 20;
  thread_local HugeMappings mappings;
  thread_local std::pmr::monotonic_buffer_resource memory{kFirstMappingBytes, &mappings};
  return memory;
}

}  // namespace simclock
