#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "blocks/pack_file.h"
#include "blocks/store.h"
#include "engine/images/pack.h"

namespace simclock::engine {

// Packs that have these blocks of a store, and outlive it. A pack of the store just gets a second name, if the blocks
// take at least half of it. Those of any other are copied if there is room, or a log that lies between the blocks of a
// raw disk would keep all of that disk on two hosts.
class FinalPacks {
 public:
  struct Place {
    PackId pack = 0;
    uint32_t slot = 0;
  };

  // Puts them in `folder`, which is this worker's alone. Disk errors throw std::system_error, and damage
  // std::runtime_error.
  FinalPacks(const blocks::Store& store, std::vector<blocks::BlockId> blocks, std::filesystem::path folder);

  // By position among the blocks.
  [[nodiscard]] Place place_of(size_t block) const;
  // By their paths.
  [[nodiscard]] const std::vector<WrittenPack>& files() const { return files_; }

 private:
  struct Source {
    PackId id = 0;
    std::vector<bool> is_used;  // By slot.
    std::vector<Place> copies;  // The same, if it is not kept.
  };

  void keep_or_copy(Source& source, const blocks::PackSummary& summary);
  Place copy(ByteView stored, uint64_t sum);
  void close_new_pack();

  std::filesystem::path folder_;
  std::vector<blocks::Place> places_;
  std::vector<Source> sources_;  // By the store's numbers.
  std::optional<blocks::PackFileWriter> new_pack_;
  Place next_;
  std::vector<WrittenPack> files_;
};

}  // namespace simclock::engine
