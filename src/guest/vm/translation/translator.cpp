#include "guest/vm/translation/translator.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/hash.h"

namespace simclock::vm {
namespace {

simclock_translations& map_translations(const FileDescriptor& file) {
  constexpr size_t kSize = sizeof(simclock_translations);
  void* memory = file && ftruncate(file.get(), kSize) == 0
                     ? mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED || madvise(memory, kSize, MADV_DONTFORK) != 0) {
    throw_errno("make room for a VM's translated code");
  }
  return *static_cast<simclock_translations*>(memory);
}

}  // namespace

Translator::Translator()
    : file_(memfd_create("vm-translations", MFD_CLOEXEC)), memory_(map_translations(file_)), writer_(memory_) {
  writer_.start_afresh();
}

Translator::~Translator() { munmap(&memory_, sizeof memory_); }

uint64_t Translator::translate(const simclock_code_page& page) {
  if (!writer_.has_room() || page_numbers_.size() == SIMCLOCK_MAX_CODE_PAGES) {
    clear();
  }
  const uint64_t key = page.frame != 0 ? page.frame : hash64({page.bytes, SIMCLOCK_PAGE_BYTES});
  const uint32_t number = page_numbers_.try_emplace(key, page_numbers_.size()).first->second;
  const PageEntries entries(memory_.entries[number]);
  if (entries[page.entry] == 0 || page.is_stale != 0) {
    const PageBlocks blocks = find_blocks(page, [&](uint64_t offset) { return entries[offset] != 0; });
    if (blocks.empty()) {
      return SIMCLOCK_MAX_CODE_PAGES;
    }
    writer_.write(page, blocks, entries);
  }
  return number;
}

void Translator::clear() {
  std::memset(memory_.entries, 0, page_numbers_.size() * sizeof memory_.entries[0]);
  page_numbers_.clear();
  writer_.start_afresh();
  ++memory_.clearings;
}

}  // namespace simclock::vm
