#include "guest/kernel/aims/novelty.h"

#include <algorithm>
#include <bit>

namespace simclock::kernel {

bool PacketNovelty::is_new(const PacketData& packet) {
  const uint32_t key = uint32_t{packet.protocol} << 16 | packet.port;
  Service& service = services_[services_.size() < kMostServices || services_.contains(key) ? key : 0];
  bool is_new = service.packets == 0;
  const auto see = [&](Values& seen, uint32_t value) {
    if (seen.size() <= kFewValues && std::ranges::find(seen, value) == seen.end()) {
      is_new |= service.packets >= kPacketsForAValue * std::max<size_t>(seen.size(), 1);
      seen.push_back(value);
    }
  };
  see(service.sizes, packet.size);
  see(service.magnitudes, std::bit_width(packet.size));
  for (size_t at = 0; at < std::min(packet.first.size() + packet.rest.size(), PacketData::kTellingBytes); ++at) {
    see(service.bytes[at], at < packet.first.size() ? packet.first[at] : packet.rest[at - packet.first.size()]);
  }
  ++service.packets;
  return is_new;
}

}  // namespace simclock::kernel
