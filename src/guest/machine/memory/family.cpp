#include "guest/machine/memory/family.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/doubt.h"
#include "base/error.h"
#include "guest/machine/address_space.h"

namespace simclock::machine {
namespace {

// It is drawn as the worker starts, so that all of the worker's host processes have the same.
const blocks::NameKey key_of_pages = [] {
  blocks::NameKey key;
  key.draw();
  return key;
}();

void append_page(std::vector<Range>& runs, uint64_t page) {
  if (runs.empty() || runs.back().end != page) {
    runs.push_back({page, page});
  }
  runs.back().end += kPageSize;
}

bool has_page(const std::vector<Range>& runs, uint64_t page) {
  const auto run = std::ranges::upper_bound(runs, page, {}, &Range::end);
  return run != runs.end() && run->contains(page);
}

}  // namespace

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
  for (Family& family : families) {
    family.has_stranger_ =
        std::any_of(family.members_.begin() + 1, family.members_.end(),
                    [&](const AddressSpace* member) { return member->kinship.head != family.head().lineage().number; });
  }
  return families;
}

PageKind Family::classify(const AddressSpace& member, uint64_t page, bool is_unchanged) {
  const PageKind kind = is_unchanged ? PageKind::kWritten : kind_by_contents(page);
  if (kind == PageKind::kLeftOut || members_.size() == 1) {
    return kind;
  }
  if (&member == &head()) {
    if (is_unchanged) {
      append_page(heads_unchanged_, page);
    }
    const auto shared_it = [&](const AddressSpace* other) { return has_page(other->kinship.inherited, page); };
    if (has_stranger_ ||
        ((!is_unchanged || doubts_unchanged_pages()) && std::any_of(members_.begin() + 1, members_.end(), shared_it))) {
      heads_pages_.push_back({page, key_of_pages.name_of(host_pointer(page))});
    }
    return kind;
  }
  if (!is_like_heads(member, page, is_unchanged)) {
    return kind;
  }
  append_page(inherited_, page);
  return PageKind::kInherited;
}

bool Family::is_like_heads(const AddressSpace& member, uint64_t page, bool is_unchanged) const {
  const auto has_heads_hash = [&] {
    const auto heads = std::ranges::lower_bound(heads_pages_, page, {}, &HashedPage::address);
    return heads != heads_pages_.end() && heads->address == page &&
           heads->hash == key_of_pages.name_of(host_pointer(page));
  };
  if (!is_unchanged || member.kinship.head != head().lineage().number) {
    return has_heads_hash();
  }
  if (!has_page(member.kinship.inherited, page)) {
    return false;
  }
  if (!has_page(heads_unchanged_, page)) {
    return has_heads_hash();
  }
  ensure(!doubts_unchanged_pages() || has_heads_hash(), "a checkpoint would have missed a change to a fork's memory");
  return true;
}

void Family::finish(const AddressSpace& member, bool is_watched) {
  member.kinship = {head().lineage().number, std::exchange(inherited_, {}), false, is_watched};
}

}  // namespace simclock::machine
