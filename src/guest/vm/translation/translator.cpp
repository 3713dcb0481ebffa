#include "guest/vm/translation/translator.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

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
    : file_(memfd_create("vm-translations", MFD_CLOEXEC)),
      memory_(map_translations(file_)),
      writer_(memory_, observed_) {
  writer_.start_afresh();
}

Translator::~Translator() { munmap(&memory_, sizeof memory_); }

uint64_t Translator::translate(const simclock_code_page& page) {
  if (!writer_.has_room() || page_numbers_.size() == SIMCLOCK_MAX_CODE_PAGES) {
    clear();
  }
  const uint64_t key =
      hash64(bytes_of(page.breakpoints), page.frame != 0 ? page.frame : hash64({page.bytes, SIMCLOCK_PAGE_BYTES}));
  const uint32_t number = page_numbers_.try_emplace(key, page_numbers_.size()).first->second;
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

void Translator::show_sightings(size_t wanted, size_t count, machine::InstructionObserver& observer) const {
  const auto room = std::span(memory_.sightings).subspan(SIMCLOCK_MAX_SIGHTINGS - wanted);
  observed_.show(room.first(std::min(count, room.size())), observer);
}

void Translator::clear() {
  observed_ = {};
  // A store to each would take memory for the many that were never used.
  const size_t start = offsetof(simclock_translations, entries);
  if (fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, sizeof memory_.entries) != 0) {
    throw_errno("drop a VM's translated code");
  }
  page_numbers_.clear();
  writer_.start_afresh();
  ++memory_.clearings;
}

}  // namespace simclock::vm
