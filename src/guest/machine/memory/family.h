#pragma once

#include <xxhash.h>

#include <cstdint>
#include <vector>

#include "guest/machine/memory/page_runs.h"

namespace simclock::machine {

class AddressSpace;

// Spaces that came from one another by fork. They share most of their pages, so a checkpoint holds those once, with
// the head, and a restore forks the others from it.
class Family {
 public:
  // The first of the spaces is the head of the first family. In the others it is the one that has forked most.
  static std::vector<Family> sort(const std::vector<AddressSpace*>& spaces);

  // The head comes first.
  [[nodiscard]] const std::vector<AddressSpace*>& members() const { return members_; }
  [[nodiscard]] AddressSpace& head() const { return *members_.front(); }

  // For a page of anonymous memory, in the member's own process. All the head's pages come first, in order.
  PageKind classify(const AddressSpace& member, uint64_t page);

 private:
  // No process can read another's memory, so they compare hashes.
  struct HashedPage {
    uint64_t address;
    XXH128_hash_t hash;
  };

  std::vector<AddressSpace*> members_;
  std::vector<HashedPage> heads_pages_;
};

}  // namespace simclock::machine
