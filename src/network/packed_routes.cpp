#include "network/packed_routes.h"

#include "base/compression.h"
#include "base/parallel.h"
#include "base/serialize.h"

namespace simclock::network {
namespace {

using Entry = RouteTable::Entry;
using Version = RouteTable::Version;
using Parcel = std::vector<std::vector<Version>>;

constexpr size_t kRoutersOfAParcel = 64;
constexpr size_t kParcelsWorthAThread = 16;

std::vector<Entry> without_gaps(std::span<const Entry> entries) {
  std::vector<Entry> kept;
  for (const Entry& entry : entries) {
    if (entry.choices != ChoiceSets::kNone && (kept.empty() || kept.back().choices != entry.choices)) {
      kept.push_back({kept.empty() ? 0 : entry.first, entry.choices});
    }
  }
  return kept;
}

std::vector<Version> without_gaps(std::span<const Version> versions) {
  std::vector<Version> kept;
  for (const Version& version : versions) {
    std::vector<Entry> entries = without_gaps(version.entries);
    if (!entries.empty() && (kept.empty() || kept.back().entries != entries)) {
      kept.push_back({kept.empty() ? kAllLinksUp : version.first, std::move(entries)});
    }
  }
  return kept;
}

}  // namespace

PackedRoutes::PackedRoutes(const RouteTable& routes)
    : parcels_((routes.router_count() + kRoutersOfAParcel - 1) / kRoutersOfAParcel), sets_(routes.sets()) {
  compute_in_parallel(parcels_.size(), parcels_.size() / kParcelsWorthAThread, [&](size_t index) {
    const size_t first = index * kRoutersOfAParcel;
    Parcel parcel;
    for (size_t router = first; router < std::min(first + kRoutersOfAParcel, routes.router_count()); ++router) {
      parcel.push_back(without_gaps(routes.versions(router)));
    }
    parcels_[index] = compress(encode(parcel));
    parcels_[index].shrink_to_fit();
  });
}

RouteTable PackedRoutes::unpack(const std::vector<bool>& wanted) const {
  std::vector<std::vector<Version>> versions(wanted.size());
  Parcel parcel;
  size_t opened = parcels_.size();
  for (size_t router = 0; router < wanted.size(); ++router) {
    if (wanted[router]) {
      if (router / kRoutersOfAParcel != opened) {
        opened = router / kRoutersOfAParcel;
        parcel = decode<Parcel>(decompress(parcels_[opened]));
      }
      versions[router] = std::move(parcel[router % kRoutersOfAParcel]);
    }
  }
  return {std::move(versions), sets_};
}

}  // namespace simclock::network
