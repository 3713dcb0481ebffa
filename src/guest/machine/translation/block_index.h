#pragma once

#include <array>
#include <cstdint>
#include <memory_resource>

namespace simclock::machine::translation {

struct TranslatedBlock;

// A module's blocks, by their offsets. Neighbours are translated together, and share its lines of the cache.
class BlockIndex {
 public:
  static constexpr int64_t kMostBytes = int64_t{1} << 30;

  explicit BlockIndex(std::pmr::memory_resource* memory) : allocator_(memory) {}

  // The first of a chain that has all the blocks that start there, and a few others.
  [[nodiscard]] TranslatedBlock* near(int64_t offset) const {
    if (offset < 0 || offset >= kMostBytes) {
      return nullptr;
    }
    const Pages* pages = regions_[offset / kBytesOfARegion];
    const Chains* chains = pages != nullptr ? (*pages)[offset / kBytesOfAPage % kFanOut] : nullptr;
    return chains != nullptr ? (*chains)[offset % kBytesOfAPage / kBytesOfAChain] : nullptr;
  }
  [[nodiscard]] size_t size() const { return size_; }
  void add(TranslatedBlock& block);
  void erase(const TranslatedBlock& block);

 private:
  static constexpr size_t kFanOut = 512;
  static constexpr size_t kBytesOfAChain = 32, kBytesOfAPage = 4096, kBytesOfARegion = kBytesOfAPage * kFanOut;
  using Chains = std::array<TranslatedBlock*, kBytesOfAPage / kBytesOfAChain>;
  using Pages = std::array<Chains*, kFanOut>;

  TranslatedBlock*& chain_at(size_t offset);

  std::pmr::polymorphic_allocator<> allocator_;
  size_t size_ = 0;
  std::array<Pages*, kMostBytes / kBytesOfARegion> regions_{};
};

}  // namespace simclock::machine::translation
