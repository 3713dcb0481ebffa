#include "guest/machine/counting/code_guard.h"

#include <sys/mman.h>

#include <utility>

#include "guest/machine/counting/code_cache.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

// A page that is written this often holds data too.
constexpr uint32_t kMostFaults = 8;

}  // namespace

CodeGuard::CodeGuard() {
  release_all();
  active_ = true;
}

CodeGuard::~CodeGuard() {
  release_all();
  active_ = false;
}

bool CodeGuard::protect(const Region& region, Range code) {
  // Shared code can be written through another mapping.
  bool all_protected = active_ && !region.shared && region.range.contains(code.start, code.size());
  for (uint64_t address = page_floor(code.start); address < code.end; address += kPageSize) {
    Page& page = pages_[address];
    if (all_protected && !page.is_protected) {
      page.is_protected = page.faults < kMostFaults &&
                          mprotect(reinterpret_cast<void*>(address), kPageSize, PROT_READ | PROT_EXEC) == 0;
      all_protected = page.is_protected;
    }
  }
  return all_protected;
}

bool CodeGuard::on_fault(uint64_t address) {
  const auto found = active_ ? pages_.find(page_floor(address)) : pages_.end();
  if (found == pages_.end() || !found->second.is_protected) {
    return false;
  }
  ++found->second.faults;
  release(found->first, found->second);
  return true;
}

void CodeGuard::forget(Range range) {
  for (auto page = pages_.lower_bound(range.start); page != pages_.end() && page->first < range.end; ++page) {
    page->second.is_protected = false;
  }
}

void CodeGuard::release(uint64_t address, const Page& page) {
  const Range range{address, address + kPageSize};
  if (page.is_protected) {
    host_memory::protect(range, PROT_READ | PROT_WRITE | PROT_EXEC);
  }
  CodeCache::forget(range);
}

void CodeGuard::release_all() {
  const Machine::WorkerScope scope;
  for (const auto& [address, page] : std::exchange(pages_, {})) {
    release(address, page);
  }
}

}  // namespace simclock::machine
