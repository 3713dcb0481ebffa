#include "guest/machine/counting/code_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "guest/machine/counting/code_guard.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/rewriting/assembler.h"

namespace simclock::machine {
namespace {

// A write near running code makes the CPU start over, so the data has pages of its own.
constexpr uint64_t kCodeStart = page_ceil(kTranslations.start + sizeof(CodeCache::Data));
constexpr uint64_t kRoomForOne = 64 * kKiB;

CodeCache* the_cache = nullptr;

void write_code(uint64_t address, ByteView code) { copy_bytes(code, reinterpret_cast<uint8_t*>(address)); }

void write_jump(uint64_t from, uint64_t to) {
  Assembler jump(from);
  jump.jump(to);
  write_code(from, jump.code());
}

}  // namespace

CodeCache::CodeCache() {
  if (mmap(kTranslations.data(), kTranslations.size(), PROT_READ | PROT_WRITE | PROT_EXEC,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) == MAP_FAILED) {
    fail_on_host("map room for translated code");
  }
  clear();
}

CodeCache& CodeCache::of_this_process() {
  static CodeCache cache;
  return *(the_cache = &cache);
}

void CodeCache::clear() {
  Assembler code(kCodeStart);
  indirect_exit_ = code.here();
  code.store(Assembler::kRax, &data().next);
  code.load(Assembler::kRax, &data().borrowed);
  code.load(Assembler::kRcx, &data().rcx);
  exit_ = code.here();
  code.leave_intact(exit_, exit_);
  write_code(code.start(), code.code());
  code_end_ = code.here();

  data().chains.fill(indirect_exit_);
  constant_count_ = 0;
  places_.clear();
  addresses_by_page_.clear();
  origins_.clear();
}

void CodeCache::forget(Range range) {
  if (the_cache == nullptr) [[likely]] {
    return;
  }
  const Machine::WorkerScope scope;
  CodeGuard::forget(range);
  auto& pages = the_cache->addresses_by_page_;
  for (auto page = pages.lower_bound(page_floor(range.start)); page != pages.end() && page->first < range.end;) {
    for (const uint64_t address : page->second) {
      the_cache->drop(address);
    }
    page = pages.erase(page);
  }
}

uint64_t CodeCache::find(uint64_t address) const {
  const auto found = places_.find(address);
  return found != places_.end() ? found->second.entry : 0;
}

uint64_t CodeCache::find_step(uint64_t address) const {
  const auto found = places_.find(address);
  return found != places_.end() ? found->second.step : 0;
}

const Origin& CodeCache::origin_of(uint64_t translated) const {
  return *std::prev(std::ranges::upper_bound(origins_, translated, {}, &Origin::translated));
}

uint64_t CodeCache::make_room() {
  if (code_end_ + kRoomForOne > kTranslations.end || constant_count_ + kRoomForOne > data().constants.size()) {
    clear();
  }
  return code_end_;
}

const uint64_t* CodeCache::add_constant(uint64_t value) { return &(data().constants[constant_count_++] = value); }

CodeCache::Place& CodeCache::store(const Translation& translation) {
  write_code(code_end_, translation.code);
  code_end_ += translation.code.size();
  origins_.insert(origins_.end(), translation.origins.begin(), translation.origins.end());
  for (const uint64_t page : translation.pages) {
    addresses_by_page_[page].push_back(translation.address);
  }
  return places_[translation.address];
}

uint64_t CodeCache::add_step(const Translation& translation) { return store(translation).step = translation.entry; }

uint64_t CodeCache::add(const Translation& translation) {
  Place& place = store(translation);
  place.entry = translation.entry;
  place.gate = translation.gate;
  place.stale_exit = translation.stale_exit;
  data().chains[static_cast<uint16_t>(translation.address)] = translation.indirect_entry;
  for (const Translation::Link& link : place.incoming) {
    write_jump(link.jump, place.entry);
  }
  for (const Translation::Link& link : translation.links) {
    Place& target = places_[link.target];
    target.incoming.push_back(link);
    write_jump(link.jump, target.entry != 0 ? target.entry : link.fallback);
  }
  return translation.entry;
}

// The code stays, since it is part of a chain.
void CodeCache::drop(uint64_t address) {
  Place& place = places_[address];
  place.step = 0;
  if (std::exchange(place.entry, 0) != 0) {
    write_jump(place.gate, place.stale_exit);
    for (const Translation::Link& link : place.incoming) {
      write_jump(link.jump, link.fallback);
    }
  }
}

}  // namespace simclock::machine
