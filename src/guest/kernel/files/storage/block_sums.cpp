#include "guest/kernel/files/storage/block_sums.h"

#include <algorithm>
#include <utility>

namespace simclock::kernel {
namespace {

constexpr SummedBlock kBlockOfZeros{};

// Blocks that were lately used in part. They are found by their sums, so none is ever out of date.
struct CachedBlock {
  uint64_t sum = 0;
  SummedBlock bytes{};
};
std::array<CachedBlock, 32> cache;

CachedBlock& place_for(uint64_t sum) { return cache[sum % cache.size()]; }

}  // namespace

bool SummedFile::read_checked(uint64_t offset, MutableByteView bytes) const {
  const size_t head = std::min(bytes.size(), -offset % kSummedBytes);
  const size_t whole = (bytes.size() - head) / kSummedBytes * kSummedBytes;
  return read_within_block(offset, bytes.first(head)) &&
         read_blocks((offset + head) / kSummedBytes, bytes.subspan(head, whole)) &&
         read_within_block(offset + head + whole, bytes.subspan(head + whole));
}

bool SummedFile::read_blocks(uint64_t first, MutableByteView bytes) const {
  if (!bytes.empty()) {
    read_unchecked(first * kSummedBytes, bytes);
  }
  for (uint64_t block = first; !bytes.empty(); ++block, bytes = bytes.subspan(kSummedBytes)) {
    if (block_sum(bytes) != sum_of(block)) {
      return false;
    }
  }
  return true;
}

bool SummedFile::read_within_block(uint64_t offset, MutableByteView bytes) const {
  if (bytes.empty()) {
    return true;
  }
  const uint64_t sum = sum_of(offset / kSummedBytes);
  CachedBlock& cached = place_for(sum);
  if (sum != 0 && cached.sum != sum) {
    cached.sum = 0;
    if (!read_blocks(offset / kSummedBytes, cached.bytes)) {
      return false;
    }
    cached.sum = sum;
  }
  std::copy_n((sum == 0 ? kBlockOfZeros : cached.bytes).begin() + offset % kSummedBytes, bytes.size(), bytes.begin());
  return true;
}

uint64_t BlockSums::at(uint64_t block) const {
  const auto group = groups_.find(block / kGroup);
  return group == groups_.end() ? 0 : group->second[block % kGroup];
}

uint64_t BlockSums::set(uint64_t block, uint64_t sum) {
  return sum != 0 || at(block) != 0 ? std::exchange(groups_[block / kGroup][block % kGroup], sum) : 0;
}

std::optional<uint64_t> BlockSums::next_used(uint64_t block) const {
  for (auto group = groups_.lower_bound(block / kGroup); group != groups_.end(); ++group) {
    const uint64_t base = group->first * kGroup;
    for (uint64_t each = std::max(block, base); each < base + kGroup; ++each) {
      if (group->second[each - base] != 0) {
        return each;
      }
    }
  }
  return std::nullopt;
}

}  // namespace simclock::kernel
