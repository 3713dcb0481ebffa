#include "engine/images/spooled_pack.h"

namespace simclock::engine {

std::optional<uint32_t> SpoolSlots::next_free(uint32_t slot, uint64_t within) const {
  while (++slot < within / kBytesEach) {
    if (std::atomic_ref(memory_[slot]).load() == 0) {
      return slot;
    }
  }
  return std::nullopt;
}

std::optional<WrittenPack> SpooledPack::write(const std::filesystem::path& folder, SpoolSlots spool,
                                              const std::stop_token& stop) const {
  PackWriter pack(folder / name, saves_room);
  ByteView rest;
  for (auto slot = slots.begin(); const uint16_t length : lengths) {
    if (stop.stop_requested()) {
      return std::nullopt;
    }
    rest = rest.size() < length ? spool[*slot++] : rest;
    pack.add(rest.first(length));
    rest = rest.subspan(SpoolSlots::room_taken_by(length));
  }
  return pack.finish();
}

}  // namespace simclock::engine
