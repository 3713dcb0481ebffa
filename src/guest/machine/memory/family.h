#pragma once

#include <cstdint>
#include <vector>

#include "blocks/name.h"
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
  // One that is unchanged since the member's Kinship was made is seldom read.
  PageKind classify(const AddressSpace& member, uint64_t page, bool is_unchanged);
  // After all of a member's pages. It makes its Kinship anew.
  void finish(const AddressSpace& member, bool is_watched);

 private:
  // No process can read another's memory, so they compare hashes. Those have a key that no guest sees.
  struct HashedPage {
    uint64_t address;
    blocks::Name hash;
  };

  [[nodiscard]] bool is_like_heads(const AddressSpace& member, uint64_t page, bool is_unchanged) const;

  std::vector<AddressSpace*> members_;
  bool has_stranger_ = false;  // A member whose Kinship is with another than the head.
  std::vector<HashedPage> heads_pages_;
  std::vector<Range> heads_unchanged_;
  std::vector<Range> inherited_;  // By the member that is being saved.
};

}  // namespace simclock::machine
