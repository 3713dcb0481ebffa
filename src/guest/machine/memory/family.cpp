#include "guest/machine/memory/family.h"

#include <algorithm>
#include <map>

#include "guest/machine/address_space.h"

namespace simclock::machine {

std::vector<Family> Family::sort(const std::vector<AddressSpace*>& spaces) {
  std::vector<Family> families;
  std::map<uint64_t, size_t> by_founder;
  for (AddressSpace* space : spaces) {
    const auto [entry, is_new] = by_founder.try_emplace(space->lineage().founder, families.size());
    std::vector<AddressSpace*>& members = (is_new ? families.emplace_back() : families[entry->second]).members_;
    members.push_back(space);
    if (members.front() != spaces.front() && space->lineage().forks > members.front()->lineage().forks) {
      std::swap(members.front(), members.back());
    }
  }
  return families;
}

PageKind Family::classify(const AddressSpace& member, uint64_t page) {
  const PageKind kind = kind_by_contents(page);
  if (kind == PageKind::kLeftOut || members_.size() == 1) {
    return kind;
  }
  const XXH128_hash_t hash = XXH3_128bits(host_pointer(page), kPageSize);
  if (&member == &head()) {
    heads_pages_.push_back({page, hash});
    return kind;
  }
  const auto heads = std::ranges::lower_bound(heads_pages_, page, {}, &HashedPage::address);
  const bool same = heads != heads_pages_.end() && heads->address == page && XXH128_isEqual(heads->hash, hash) != 0;
  return same ? PageKind::kInherited : kind;
}

}  // namespace simclock::machine
