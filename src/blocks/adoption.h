#pragma once

#include <functional>

#include "blocks/listing.h"
#include "blocks/pack_file.h"

namespace simclock::blocks {

// Turns the Places that some Store's Listing gave into blocks of this one. Their packs become this Store's too, so
// nothing is copied. Each block is read once, for its name. Damage throws std::runtime_error.
class Adoption {
 public:
  using PathOf = std::function<std::filesystem::path(PackId)>;

  Adoption(const Store& store, PathOf path_of) : store_(store), path_of_(std::move(path_of)) {}
  Adoption(const Adoption&) = delete;
  ~Adoption();

  // For the places that follow.
  void begin(const PackIds& packs, GuestId owner);
  // Each block is a new reference.
  void adopt(std::span<const Place> places, std::span<BlockId> blocks);

 private:
  struct Adopted {
    PackFile file;
    PackNumber number = 0;        // In this Store, where it is pinned.
    std::vector<BlockId> blocks;  // By slot, as far as they are known. Each is a reference.
  };

  [[nodiscard]] BlockId find_at(Place place) const;
  // Those in a row at the start of `places`.
  void read_unknown(Adopted& pack, std::span<const Place> places);

  const Store& store_;
  PathOf path_of_;
  std::map<PackId, Adopted> adopted_;
  std::vector<Adopted*> by_listed_number_;
  GuestId owner_ = 0;
  Bytes room_;
};

}  // namespace simclock::blocks
