#include "scenario/guests/router_picker.h"

#include <algorithm>

namespace simclock::scenario {
namespace {

// Published graphs often have islands, where a guest could reach nobody.
std::vector<RouterId> largest_part(std::vector<RouterId> routers, const Topology& topology) {
  const std::vector<RouterId> part_of = topology.components();
  std::vector<size_t> sizes(part_of.size());
  for (const RouterId router : routers) {
    ++sizes[part_of[router]];
  }
  const RouterId largest =
      part_of[std::ranges::max(routers, {}, [&](RouterId router) { return sizes[part_of[router]]; })];
  std::erase_if(routers, [&](RouterId router) { return part_of[router] != largest; });
  return routers;
}

}  // namespace

std::vector<RouterId> RouterPicker::place(const Field& group, int64_t count) {
  const std::vector<Field> places = group.items_of("at");
  const std::string only_place = places.empty() ? topology_.only_place() : "";
  if (places.empty() && only_place.empty()) {
    group.fail("'at' is missing: name the router or fabric that the guest attaches to");
  }
  std::vector<RouterId> routers(count);
  std::map<const Fabric*, std::vector<int64_t>> members;
  for_each_copy(group, count, [&](const Field& guest, int64_t index) {
    const Field place = places.empty() ? guest : places[index % places.size()].within(*guest.scope());
    const std::string name = places.empty() ? only_place : place.text();
    if (const Fabric* fabric = topology_.find_fabric(name)) {
      members[fabric].push_back(index);
    } else {
      routers[index] = place.blame([&] { return topology_.router(name); });
    }
  });
  for (const auto& [fabric, indexes] : members) {
    spread(*fabric, indexes, routers);
  }
  return routers;
}

// Each group starts one router further on than the last, so that small groups do not all share the first.
void RouterPicker::spread(const Fabric& fabric, const std::vector<int64_t>& members, std::vector<RouterId>& routers) {
  const size_t first = groups_placed_[&fabric]++;
  const std::vector<RouterId> usable = fabric.top.empty() ? largest_part(fabric.edge, topology_) : fabric.edge;
  const size_t edges = usable.size();
  for (size_t i = 0; i < members.size(); ++i) {
    const size_t step = members.size() < edges ? i * edges / members.size() : i;
    routers[members[i]] = usable[(first + step) % edges];
  }
}

}  // namespace simclock::scenario
