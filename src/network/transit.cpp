#include "network/transit.h"

#include <array>
#include <memory_resource>
#include <vector>

#include "base/huge_pages.h"
#include "base/prefetch.h"

namespace simclock::network {
namespace {

constexpr size_t kBlocksFetchedAhead = 3;

constexpr size_t lines_for(size_t packet_size) { return (sizeof(Transit) + packet_size + kCacheLine - 1) / kCacheLine; }

// Unlike malloc, it touches no neighbouring block, and hands out first whatever is likeliest to be in the cache.
struct Pool {
  HugePages pages{size_t{4} << 30};  // Beyond these, it goes on in the heap.
  std::pmr::monotonic_buffer_resource memory{pages.bytes().data(), pages.bytes().size()};
  std::array<std::vector<void*>, lines_for(kLargestMtu) + 1> spare;
};
thread_local Pool pool;

}  // namespace

void FreeTransit::operator()(Transit* transit) const { pool.spare[lines_for(transit->size)].push_back(transit); }

OwnedTransit make_transit(const Transit& header, ByteView bytes) {
  const size_t lines = lines_for(bytes.size());
  auto& spare = pool.spare[lines];
  if (spare.empty()) {
    spare.push_back(pool.memory.allocate(lines * kCacheLine, kCacheLine));
  }
  OwnedTransit transit(new (spare.back()) Transit(header));
  spare.pop_back();
  // Packets come in batches, which reach down to blocks that have left the cache.
  if (spare.size() >= kBlocksFetchedAhead) {
    prefetch(spare[spare.size() - kBlocksFetchedAhead], lines * kCacheLine);
  }
  transit->size = static_cast<uint16_t>(bytes.size());
  std::memcpy(transit->bytes().data(), bytes.data(), bytes.size());
  return transit;
}

}  // namespace simclock::network
