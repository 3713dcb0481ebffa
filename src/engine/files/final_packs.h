#pragma once

#include <filesystem>
#include <vector>

#include "blocks/listing.h"
#include "engine/images/pack.h"

namespace simclock::engine {

// Packs that have these blocks of a store, and outlive it. They are second names for the store's own, so all the host's
// workers save a block in the same one. The store first gathers the blocks that lie thinly, or a log that lies between
// the blocks of a raw disk would keep all of that disk on two hosts.
class FinalPacks {
 public:
  struct Place {
    PackId pack = 0;
    uint32_t slot = 0;
  };

  // Puts them in `folder`, which is this worker's alone. Disk errors throw std::system_error, and damage
  // std::runtime_error.
  FinalPacks(const blocks::Store& store, const std::vector<blocks::BlockId>& blocks,
             const std::filesystem::path& folder);

  // By position among the blocks.
  [[nodiscard]] Place place_of(size_t block) const;
  // By their paths.
  [[nodiscard]] const std::vector<WrittenPack>& files() const { return files_; }

 private:
  std::vector<blocks::Place> places_;
  std::vector<PackId> ids_;  // By the store's numbers.
  std::vector<WrittenPack> files_;
};

}  // namespace simclock::engine
