#include "scenario/network/topology.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <numeric>

#include "scenario/document/budget.h"
#include "scenario/limits.h"

namespace simclock::scenario {
namespace {

constexpr std::string_view kBorder = ".border";

}  // namespace

void Topology::expect_growth(int64_t routers, int64_t links) const {
  if (std::ssize(network_.routers) + routers > kMaxRouters) {
    throw InputError(fmt::format("this makes more routers than the limit of {}", kMaxRouters));
  }
  if (std::ssize(network_.links) + links > kMaxLinks) {
    throw InputError(fmt::format("this makes more links than the limit of {}", kMaxLinks));
  }
}

void Topology::claim(const std::string& name) const {
  constexpr size_t kLongestName = 500;
  if (name.empty() || name.size() > kLongestName) {
    throw InputError(fmt::format("a router's or fabric's name has from 1 to {} characters", kLongestName));
  }
  if (routers_.contains(name) || fabrics_.contains(name)) {
    throw InputError(fmt::format("duplicate name: there is already a router or fabric called '{}'", name));
  }
}

RouterId Topology::add_router(std::string name) {
  expect_growth(1, 0);
  claim(name);
  const auto router = static_cast<RouterId>(network_.routers.size());
  routers_.emplace(name, router);
  network_.routers.push_back(std::move(name));
  return router;
}

void Topology::add_alias(const std::string& name, RouterId router) { routers_.emplace(name, router); }

void Topology::add_ambiguous_name(const std::string& name, std::string choices) {
  ambiguous_[name] = std::move(choices);
}

void Topology::add_fabric(const std::string& name, Fabric fabric) {
  claim(name);
  fabrics_.emplace(name, std::move(fabric));
}

uint32_t Topology::add_spec(const LinkSpec& spec) {
  // Equal settings come close together, so a short look back finds nearly all of them.
  constexpr size_t kLookBack = 8;
  std::vector<LinkSpec>& specs = network_.specs;
  const auto found = std::find(specs.end() - std::min(specs.size(), kLookBack), specs.end(), spec);
  const auto number = static_cast<uint32_t>(found - specs.begin());
  if (found != specs.end() && !network_.directions.contains(number)) {
    return number;
  }
  specs.push_back(spec);
  return specs.size() - 1;
}

uint32_t Topology::add_spec(const LinkSpec& forward, const LinkSpec& back) {
  const uint32_t first = add_spec(forward);
  if (forward == back) {
    return first;
  }
  const uint32_t second = add_spec(back);
  LinkSpec both = forward;
  both.bandwidth = {std::max(forward.bandwidth.bits_per_second, back.bandwidth.bits_per_second)};
  both.latency = std::min(forward.latency, back.latency);
  both.route_penalty = (forward.route_cost() + back.route_cost()) / 2 - both.latency;
  both.down = forward.down || back.down;
  network_.directions[network_.specs.size()] = {first, second};
  network_.specs.push_back(both);
  return network_.specs.size() - 1;
}

void Topology::add_link(RouterId a, RouterId b, uint32_t spec) {
  expect_growth(0, 1);
  network_.links.push_back({a, b, spec});
}

void Topology::add_path(RouterId a, RouterId b, uint32_t via, const LinkPatch& forward, const LinkPatch& back) {
  if (a == b) {
    throw InputError(fmt::format("a link cannot join '{}' to itself", network_.routers[a]));
  }
  std::string prefix;
  if (via > 0) {
    const Ends ends = std::minmax(a, b);
    prefix = fmt::format("{}-{}.path{}.via", network_.routers[a], network_.routers[b], long_paths_.count(ends));
    long_paths_.emplace(ends, Path{static_cast<LinkId>(network_.links.size()), via + 1});
  }
  for (uint32_t hop = 0; hop <= via; ++hop) {
    const RouterId next = hop == via ? b : add_router(prefix + std::to_string(hop));
    add_link(std::exchange(a, next), next,
             add_spec(forward.for_hop(hop, via + 1).applied_to({}), back.for_hop(hop, via + 1).applied_to({})));
  }
}

RouterId Topology::link_end(const std::string& name) {
  const std::string fabric_name = name.ends_with(kBorder) ? name.substr(0, name.size() - kBorder.size()) : name;
  const Fabric* fabric = find_fabric(fabric_name);
  if (fabric == nullptr || routers_.contains(name)) {
    return router(name);
  }
  if (fabric->top.empty()) {
    throw InputError(fmt::format("'{}' is an imported graph, so name one of its nodes, such as '{}'", fabric_name,
                                 network_.routers[fabric->edge.front()]));
  }
  const std::string border_name = fabric_name + std::string(kBorder);
  if (!routers_.contains(border_name)) {
    const RouterId border = add_router(border_name);
    for (const RouterId top : fabric->top) {
      add_link(top, border, fabric->spec);
    }
  }
  return router(border_name);
}

RouterId Topology::router(const std::string& name) const {
  if (const auto found = routers_.find(name); found != routers_.end()) {
    return found->second;
  }
  if (const auto found = ambiguous_.find(name); found != ambiguous_.end()) {
    throw InputError(fmt::format("several nodes have the label '{}', so write one of: {}", name, found->second));
  }
  if (const Fabric* fabric = find_fabric(name)) {
    throw InputError(fmt::format("'{}' is a whole fabric, so name one of its routers, such as '{}'", name,
                                 network_.routers[(fabric->top.empty() ? fabric->edge : fabric->top).front()]));
  }
  std::vector<std::string_view> known = keys_of(routers_);
  std::ranges::copy(keys_of(fabrics_), std::back_inserter(known));
  throw InputError(unknown_name("router", name, known));
}

std::vector<RouterId> Topology::routers_named(const std::string& name) const {
  std::vector<RouterId> routers;
  if (const Fabric* fabric = find_fabric(name)) {
    if (fabric->top.empty()) {
      routers = fabric->edge;
      std::ranges::sort(routers);
      return routers;
    }
    // A generated fabric's routers are numbered from its first edge to its last top.
    routers.resize(fabric->top.back() + 1 - fabric->edge.front());
    std::iota(routers.begin(), routers.end(), fabric->edge.front());
    if (const auto border = routers_.find(name + std::string(kBorder)); border != routers_.end()) {
      routers.push_back(border->second);
    }
    return routers;
  }
  if (!name.ends_with('*') || routers_.contains(name)) {
    return {router(name)};
  }
  const std::string_view beginning = std::string_view(name).substr(0, name.size() - 1);
  Budget::spend(network_.routers.size());
  for (RouterId id = 0; id < network_.routers.size(); ++id) {
    if (network_.routers[id].starts_with(beginning)) {
      routers.push_back(id);
    }
  }
  if (routers.empty()) {
    throw InputError(fmt::format("no router's name begins with '{}'", beginning));
  }
  return routers;
}

const Fabric* Topology::find_fabric(const std::string& name) const {
  const auto found = fabrics_.find(name);
  return found == fabrics_.end() ? nullptr : &found->second;
}

std::string Topology::only_place() const {
  if (network_.routers.size() == 1) {
    return network_.routers.front();
  }
  if (fabrics_.size() != 1) {
    return "";
  }
  const std::string prefix = fabrics_.begin()->first + ".";
  const bool alone = network_.routers.front().starts_with(prefix) && network_.routers.back().starts_with(prefix);
  return alone ? fabrics_.begin()->first : "";
}

RouterId Topology::named_end(const std::string& name) const {
  const std::string border = name + std::string(kBorder);
  return router(fabrics_.contains(name) && routers_.contains(border) ? border : name);
}

std::vector<Path> Topology::paths_between(const std::string& a, const std::string& b) {
  if (links_by_ends_.empty()) {
    for (const Link& link : network_.links) {
      links_by_ends_.emplace_back(std::minmax(link.a, link.b), links_by_ends_.size());
    }
    std::ranges::sort(links_by_ends_);
  }
  const Ends ends = std::minmax({named_end(a), named_end(b)});
  std::vector<Path> paths;
  for (auto next = std::ranges::lower_bound(links_by_ends_, std::pair(ends, LinkId{0}));
       next != links_by_ends_.end() && next->first == ends; ++next) {
    paths.push_back({next->second, 1});
  }
  for (auto [next, last] = long_paths_.equal_range(ends); next != last; ++next) {
    paths.push_back(next->second);
  }
  for (Path& path : paths) {
    path.is_backwards = network_.links[path.first].a != named_end(a);
  }
  if (paths.empty()) {
    throw InputError(fmt::format("there is no link between '{}' and '{}'", a, b));
  }
  return paths;
}

const std::vector<LinkId>& Topology::links_of(RouterId router) {
  if (links_by_router_.empty()) {
    links_by_router_.resize(network_.routers.size());
    for (LinkId link = 0; link < network_.links.size(); ++link) {
      links_by_router_[network_.links[link].a].push_back(link);
      links_by_router_[network_.links[link].b].push_back(link);
    }
  }
  return links_by_router_[router];
}

std::vector<RouterId> Topology::components() const {
  boost::disjoint_sets_with_storage<> sets(network_.routers.size());
  for (const Link& link : network_.links) {
    sets.union_set(link.a, link.b);
  }
  std::vector<RouterId> components(network_.routers.size());
  for (RouterId router = 0; router < components.size(); ++router) {
    components[router] = sets.find_set(router);
  }
  return components;
}

}  // namespace simclock::scenario
