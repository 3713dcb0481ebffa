#include "network/transit.h"

#include <array>
#include <memory_resource>
#include <vector>

#include "base/held_packet.h"
#include "base/huge_pages.h"
#include "base/prefetch.h"

namespace simclock::network {
namespace {

constexpr size_t kBlocksFetchedAhead = 6;

constexpr size_t lines_for(size_t stored_size) { return (stored_size + kCacheLine - 1) / kCacheLine; }

// Unlike malloc, it touches no neighbouring block, and hands out first whatever is likeliest to be in the cache.
struct Pool {
  std::array<std::vector<void*>, lines_for(sizeof(Transit) + kLargestMtu) + 1> spare;
};
thread_local Pool pool;

OwnedTransit take_block(const Transit& header, size_t bytes) {
  const size_t lines = lines_for(sizeof header + bytes);
  auto& spare = pool.spare[lines];
  if (spare.empty()) {
    spare.push_back(hot_memory().allocate(lines * kCacheLine, kCacheLine));
  }
  OwnedTransit transit(new (spare.back()) Transit(header));
  spare.pop_back();
  // Packets come in batches, which reach down to blocks that have left the cache.
  if (spare.size() >= kBlocksFetchedAhead) {
    prefetch(spare[spare.size() - kBlocksFetchedAhead], lines * kCacheLine);
  }
  return transit;
}

}  // namespace

// The core finds the rest of a longer one for itself.
void Transit::prefetch_bytes() const {
  const ByteView bytes = is_whole() ? with_bytes() : held().parts().front();
  prefetch(bytes.data(), std::min(bytes.size(), sizeof *this + kEthernetMtu));
}

void FreeTransit::operator()(Transit* transit) const {
  if (transit->holds_bytes()) {
    transit->held().release();
  }
  pool.spare[lines_for(transit->stored_size())].push_back(transit);
}

OwnedTransit make_transit(const Transit& header, ByteView bytes) {
  OwnedTransit transit = take_block(header, bytes.size());
  transit->size = static_cast<uint16_t>(bytes.size());
  std::memcpy(transit->bytes().data(), bytes.data(), bytes.size());
  return transit;
}

OwnedTransit make_transit(const Transit& header, ByteView headers, const HeldBytes& payload) {
  OwnedTransit transit = take_block(header, headers.size() + sizeof payload);
  transit->size = static_cast<uint16_t>(headers.size() + payload.size());
  transit->held_from = headers.size();
  copy_bytes(bytes_of(payload), copy_bytes(headers, transit->bytes().data()));
  return transit;
}

OwnedTransit copy_first_transit(ByteView row) {
  const auto header = load<Transit>(row.data());
  const ByteView bytes = row.first(header.carried_size()).subspan(sizeof header);
  OwnedTransit transit = take_block(header, bytes.size());
  std::memcpy(transit->bytes().data(), bytes.data(), bytes.size());
  return transit;
}

Transit& made_whole(Transit& packet) {
  if (!packet.holds_bytes()) {
    return packet;
  }
  alignas(kCacheLine) thread_local std::array<uint8_t, sizeof(Transit) + kLargestMtu> room;
  Transit& whole = *new (room.data()) Transit(packet);
  whole.held_from = 0;
  join_packet(packet.bytes().first(packet.held_from), packet.held(), whole.bytes().data());
  return whole;
}

}  // namespace simclock::network
