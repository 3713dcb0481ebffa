#include "blocks/collection.h"

#include <algorithm>

namespace simclock::blocks {
namespace {

constexpr uint32_t kSmallPacksInAFullOne = 8;
constexpr double kMostStoredOnceThinned = 1.1;
// The heir of a new pack is synced and copied in its place. That of a pack which a checkpoint has is extra work, and
// takes extra room until that checkpoint goes. These limits keep two checkpoints in a row smallest: see
// journal/decisions/cluster/heirs-of-packs.md.
constexpr double kMostStoredInANewPiece = 1.05;
constexpr double kMostStoredInAnOldPiece = 2.5;
constexpr double kMostStoredInACheckpoint = 1.25;
constexpr uint32_t kLeastDeadForAnHeir = 32;

double waste_of(const PackUse& pack, double most_stored_for_each_used) {
  return pack.written - most_stored_for_each_used * pack.live;
}

double fullness_of(const PackUse& pack) { return static_cast<double>(pack.live) / pack.written; }

// A host that takes over a guest must fetch every pack that has any of it, so writers' blocks stay apart.
std::vector<PackNumber> choose_emptiest(std::vector<PackUse> packs, uint32_t full_pack) {
  std::ranges::sort(packs, {}, fullness_of);
  std::vector<PackNumber> chosen;
  uint32_t moved = 0;
  for (const PackUse& pack : packs) {
    if (moved < full_pack / 2 && pack.writer == packs.front().writer && moved + pack.live <= kMostSlots) {
      chosen.push_back(pack.number);
      moved += pack.live;
    }
  }
  return chosen;
}

// What has been rewritten may soon be so again, so its room is taken back as late as the limit allows. That of a
// thinned pack is taken at once.
std::vector<PackNumber> choose_wasteful(std::vector<PackUse> packs, const CollectionLimits& limits) {
  std::erase_if(packs, [](const PackUse& pack) { return pack.is_shared && !pack.is_thinned; });
  double waste = 0;
  std::ranges::for_each(packs, [&](const PackUse& pack) { waste += waste_of(pack, limits.most_stored_for_each_used); });
  std::erase_if(packs, [&](const PackUse& pack) {
    return (waste <= limits.full_pack || waste_of(pack, limits.most_stored_for_each_used) <= 0) &&
           (!pack.is_thinned || pack.is_foreign || waste_of(pack, kMostStoredOnceThinned) <= 0);
  });
  return choose_emptiest(std::move(packs), limits.full_pack);
}

// Each checkpoint seals one for each writer. A pack joins the smaller ones only if they double it, so that no block is
// moved many times.
std::vector<PackNumber> choose_small(std::vector<PackUse> packs, const CollectionLimits& limits) {
  std::erase_if(packs, [&](const PackUse& pack) {
    return pack.is_foreign || pack.live >= limits.full_pack / kSmallPacksInAFullOne;
  });
  if (packs.size() <= limits.most_small_packs) {
    return {};
  }
  std::ranges::sort(packs, {}, &PackUse::live);
  size_t merged = 0;
  uint32_t smaller = 0;
  for (size_t at = 0; at < packs.size() && smaller + packs[at].live <= limits.full_pack; smaller += packs[at++].live) {
    merged = packs[at].live <= smaller ? at + 1 : merged;
  }
  std::vector<PackNumber> chosen(merged > 1 ? merged : 0);
  std::transform(packs.begin(), packs.begin() + std::ssize(chosen), chosen.begin(),
                 [](const PackUse& pack) { return pack.number; });
  return chosen;
}

}  // namespace

std::vector<PackNumber> choose_packs_to_empty(std::vector<PackUse> packs, const CollectionLimits& limits) {
  std::vector<PackNumber> chosen = choose_wasteful(packs, limits);
  return chosen.empty() ? choose_small(std::move(packs), limits) : chosen;
}

std::set<PackNumber> choose_packs_for_heirs(std::vector<PackUse> packs, uint64_t spare_blocks) {
  std::ranges::sort(packs, {}, fullness_of);
  double waste = 0;
  for (const PackUse& pack : packs) {
    waste += (pack.is_shared ? pack.written : pack.live) - kMostStoredInACheckpoint * pack.live;
  }
  std::set<PackNumber> chosen;
  for (const PackUse& pack : packs) {
    if (pack.written < pack.live + kLeastDeadForAnHeir || waste_of(pack, kMostStoredInANewPiece) <= 0) {
      continue;
    }
    if (!pack.is_shared) {
      chosen.insert(pack.number);
    } else if ((waste > 0 || waste_of(pack, kMostStoredInAnOldPiece) > 0) && pack.live <= spare_blocks) {
      chosen.insert(pack.number);
      spare_blocks -= pack.live;
      waste -= pack.written - pack.live;
    }
  }
  return chosen;
}

}  // namespace simclock::blocks
