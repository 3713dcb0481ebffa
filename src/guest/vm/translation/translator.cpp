#include "guest/vm/translation/translator.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"
#include "base/hash.h"
#include "guest/vm/shared_memory.h"

namespace simclock::vm {

Translator::Translator()
    : file_(memfd_create("vm-translations", MFD_CLOEXEC)),
      memory_(share<simclock_translations>(file_, "make room for VMs' translated code")),
      writer_(memory_, observed_) {
  writer_.start_afresh();
}

Translator& Translator::of_worker() {
  static Translator translator;
  return translator;
}

uint64_t Translator::translate(const simclock_code_page& page, uint64_t owner) {
  if (!writer_.has_room() || page_numbers_.size() == SIMCLOCK_MAX_CODE_PAGES) {
    clear();
  }
  const uint64_t identity =
      page.frame != 0 ? hash64(bytes_of(page.frame), owner) : hash64({page.bytes, SIMCLOCK_PAGE_BYTES});
  const uint64_t key = hash64(bytes_of(page.breakpoints), identity);
  const uint32_t number = page_numbers_.try_emplace(key, page_numbers_.size()).first->second;
  if (page.shared_page != 0) {
    memory_.places[page.shared_page % SIMCLOCK_MAX_SHARED_PAGES] = number + 1;
  }
  const PageEntries entries(memory_.entries[number][page.is_observed]);
  if (entries[page.entry] == 0 || page.is_stale != 0) {
    const PageBlocks blocks = find_blocks(page, [&](uint64_t offset) { return entries[offset] != 0; });
    if (blocks.empty()) {
      return SIMCLOCK_MAX_CODE_PAGES;
    }
    writer_.write(page, blocks, entries);
  }
  return number;
}

void Translator::limit_observed() {
  constexpr size_t kMostInstructions = 1 << 20;
  if (observed_.size() > kMostInstructions) {
    observed_ = {};
    clear();
  }
}

void Translator::clear() {
  // A store to each would take memory for the many that were never used.
  const size_t start = offsetof(simclock_translations, entries);
  if (fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, sizeof memory_ - start) != 0) {
    throw_errno("drop a VM's translated code");
  }
  page_numbers_.clear();
  writer_.start_afresh();
  ++memory_.clearings;
}

}  // namespace simclock::vm
