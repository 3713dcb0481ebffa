#include "blocks/tables.h"

#include <immintrin.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "base/error.h"
#include "base/on_exit.h"
#include "base/time.h"
#include "blocks/store.h"

namespace simclock::blocks {

void rest(const Tables& tables) {
  if (tables.header.is_abandoned) {
    throw Abandoned();
  }
  std::this_thread::sleep_for(100us);
}

// A holder that takes longer has met a page fault, or lost its core.
void Locked::wait(const Tables& tables) {
  constexpr int kMostSpins = 2000;
  for (int spins = 0; lock_.load(std::memory_order_relaxed) || lock_.exchange(true, std::memory_order_acquire);) {
    spins < kMostSpins ? (++spins, _mm_pause()) : rest(tables);
  }
}

std::filesystem::path Tables::path_of(uint64_t serial) const {
  return std::filesystem::path(header.folder.data()) / std::to_string(serial);
}

// Each pack is a file to copy and list, so a large store has large ones. The buffers stay a small part of it.
uint32_t Tables::slots_in_a_full_pack() const {
  constexpr uint64_t kLeastSlots = 1024;
  constexpr uint64_t kPacksForAWriter = 64;
  return std::clamp<uint64_t>(header.stored_bytes / kBlockBytes / kPacksForAWriter / header.writers, kLeastSlots,
                              kMostSlots);
}

std::filesystem::path Tables::make_folder_for(const Pack& pack) const {
  std::filesystem::create_directory(header.folder.data());
  return path_of(pack.serial);
}

void Tables::seal(PackNumber number) {
  ensure(packs[number].state.exchange(Pack::State::kSealed) == Pack::State::kOpen, "a pack was sealed twice");
  packs[number].written = packs[number].live.load();
}

PackId Tables::id_for(uint64_t serial) const {
  return PackId{header.host} << (64 - kHostBits) | mix64(header.first_id + serial) >> kHostBits;
}

void Tables::promise_heir(PackNumber number) {
  std::ranges::for_each(listed[number], [](auto& word) { word.store(0, std::memory_order_relaxed); });
  const Locked locked(*this, header.lock);
  packs[number].listed_as = id_for(++header.last_serial);
}

void Tables::free_buffer_of(Pack& pack) {
  const uint32_t buffer = pack.buffer.exchange(0);
  const Locked locked(*this, header.lock);
  header.buffers[header.free_buffers++] = buffer;
}

PackNumber Tables::make_pack(uint32_t writer) {
  const Locked locked(*this, header.lock);
  const PackNumber number = header.free_pack != 0 ? header.free_pack : header.last_pack + 1;
  ensure(number < kMostPacks, "the guests of one host have more packs of files than the 524,287 that it can hold");
  Pack& pack = packs[number];
  header.free_pack = std::exchange(pack.next_free, 0);
  pack.writer = writer;
  pack.slots = pack.free_slot = pack.written = 0;
  pack.serial = ++header.last_serial;
  pack.listed_as = pack.id = id_for(pack.serial);
  pack.heir = 0;
  pack.is_thinned = pack.is_published = pack.is_final = false;
  pack.summary = {};
  pack.state = Pack::State::kBusy;
  header.last_pack = std::max(header.last_pack.load(), number);
  return number;
}

PackNumber Tables::enter(PackId id, const PackFile& file, const std::filesystem::path& path, uint32_t writer) {
  const Locked adopting(*this, header.adopting);
  for (PackNumber number = header.last_pack; number > 0; --number) {
    if (Pack& pack = packs[number]; pack.id == id) {
      // One that is to have an heir must gain no block, which that would lack.
      if (const Locked locked(*this, pack.lock); pack.state != Pack::State::kFree && pack.id == id && pack.heir == 0 &&
                                                 (pack.pins == 0 || pack.listed_as == id)) {
        pack.listed_as = id;
        ++pack.pins;
        return number;
      }
    }
  }
  const PackNumber number = make_pack(writer);
  Pack& pack = packs[number];
  // If this fails it has no blocks, and is removed like any other.
  const OnExit tell([&] { pack.state = Pack::State::kStored; });
  const std::filesystem::path own_path = make_folder_for(pack);
  share_file(path, own_path);
  header.stored_bytes += pack.summary.length = std::filesystem::file_size(own_path);
  for (uint32_t end = 0; const Listed& listed : file.table()) {
    slots[place_at(number, pack.slots++)] = {kZeros, listed.end, listed.sum};
    pack.written += std::exchange(end, listed.end) != listed.end && writer != kAnotherHost ? 1 : 0;
  }
  pack.is_published = true;
  pack.id = pack.listed_as = id;
  ++pack.pins;
  return number;
}

void Tables::free_pack(PackNumber number) {
  ensure(packs[number].live == 0 && packs[number].pins == 0, "a pack was freed while something referred to it");
  const Locked locked(*this, header.lock);
  packs[number].next_free = std::exchange(header.free_pack, number);
}

void Tables::unpin(PackNumber number) {
  const uint32_t before = packs[number].pins--;
  ensure(before > 0, "a pack lost a pin that it did not have");
  if (before == 1 && packs[number].live == 0) {
    ring();
  }
}

void Tables::ring() {
  ++header.bell;
  syscall(SYS_futex, &header.bell, FUTEX_WAKE, INT_MAX);
}

}  // namespace simclock::blocks
