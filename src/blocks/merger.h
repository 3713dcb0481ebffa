#pragma once

#include <set>

#include "blocks/pack_file.h"
#include "blocks/store.h"

namespace simclock::blocks {

// A host keeps copies of another's packs. Where those have blocks that its own guests have too, it uses them in place
// of its own. The two hosts then keep such a block twice between them, and not four times.
//
// Only the later of two hosts gives way, or they would trade places.
class Merger {
 public:
  explicit Merger(const Store& store) : store_(store) {}
  Merger(const Merger&) = delete;
  // Leaves the packs that have lost blocks to be collected, which is best done once for a whole checkpoint.
  ~Merger();

  [[nodiscard]] static bool gives_way_to(const Store& store, PackId pack);
  // It leaves alone a pack that has few such blocks. Damage throws std::runtime_error, and loses nothing.
  void merge(PackId id, const std::filesystem::path& path);

 private:
  [[nodiscard]] bool is_worth_merging(const PackFile& file);
  // Returns whether the Store has such a block. If there is a `place` with the same bytes, it moves there.
  bool find(const uint8_t* bytes, Place place);

  const Store& store_;
  std::set<PackNumber> thinned_;
};

}  // namespace simclock::blocks
