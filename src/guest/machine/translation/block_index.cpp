#include "guest/machine/translation/block_index.h"

#include <utility>

#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {

TranslatedBlock*& BlockIndex::chain_at(size_t offset) {
  Pages*& pages = regions_.at(offset / kBytesOfARegion);
  pages = pages != nullptr ? pages : allocator_.new_object<Pages>();
  Chains*& chains = (*pages)[offset / kBytesOfAPage % kFanOut];
  chains = chains != nullptr ? chains : allocator_.new_object<Chains>();
  return (*chains)[offset % kBytesOfAPage / kBytesOfAChain];
}

void BlockIndex::add(TranslatedBlock& block) {
  block.next_near = std::exchange(chain_at(block.offset), &block);
  ++size_;
}

void BlockIndex::erase(const TranslatedBlock& block) {
  TranslatedBlock** link = &chain_at(block.offset);
  while (*link != &block) {
    link = &(*link)->next_near;
  }
  *link = block.next_near;
  --size_;
}

}  // namespace simclock::machine::translation
