#pragma once

// Packs that a worker only plans. Its agent writes them, on other cores and while the run goes on.

#include <atomic>
#include <stop_token>

#include "engine/images/pack.h"

namespace simclock::engine {

// Memory that a worker shares with its agent. The worker fills a slot, and the agent frees it once it is written.
class SpoolSlots {
 public:
  static constexpr size_t kBytesEach = 64 << 10;
  // The first slot has a byte for each of the others, which says whether it is taken.
  static constexpr uint64_t kMostBytes = uint64_t{kBytesEach} * kBytesEach;

  // Each chunk begins a line of the processor's cache.
  static constexpr size_t room_taken_by(size_t chunk_bytes) { return (chunk_bytes + 63) / 64 * 64; }

  SpoolSlots() = default;
  explicit SpoolSlots(MutableByteView memory) : memory_(memory) {}

  // The first after that one which is free, and lies within so many bytes.
  [[nodiscard]] std::optional<uint32_t> next_free(uint32_t slot, uint64_t within) const;
  void set_taken(uint32_t slot, bool is_taken) const { std::atomic_ref(memory_[slot]).store(is_taken ? 1 : 0); }
  [[nodiscard]] MutableByteView operator[](uint32_t slot) const {
    return memory_.subspan(slot * kBytesEach, kBytesEach);
  }

 private:
  MutableByteView memory_;
};

struct SpooledPack {
  std::string name;
  bool saves_room = false;
  std::vector<uint32_t> slots;  // Each has as many of the chunks as fit.
  std::vector<uint16_t> lengths;
  SIMCLOCK_FIELDS(name, saves_room, slots, lengths)

  // Nothing if it was stopped. Disk errors throw std::system_error.
  [[nodiscard]] std::optional<WrittenPack> write(const std::filesystem::path& folder, SpoolSlots spool,
                                                 const std::stop_token& stop = {}) const;
};

}  // namespace simclock::engine
