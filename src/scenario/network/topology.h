#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "scenario/network/link_patch.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

struct Fabric {
  std::vector<RouterId> edge;  // Where guests attach.
  std::vector<RouterId> top;   // What a border router is joined to. Empty for an imported graph.
  uint32_t spec = 0;           // Of the links to the border router.
};

// Links with consecutive numbers that lead from one router to another.
struct Path {
  LinkId first = 0;
  uint32_t hops = 1;
  bool is_backwards = false;  // It was named from its last router to its first.
};

// Builds a Network, and knows its parts by name. Every failure is an InputError that gives only the cause.
class Topology {
 public:
  explicit Topology(Network& network) : network_(network) {}

  // Refuses early what would pass the limits.
  void expect_growth(int64_t routers, int64_t links) const;

  RouterId add_router(std::string name);
  // A second name for a router, unless the name is taken.
  void add_alias(const std::string& name, RouterId router);
  // A name that stands for several routers, so that using it is an error which lists `choices`.
  void add_ambiguous_name(const std::string& name, std::string choices);
  void add_fabric(const std::string& name, Fabric fabric);
  uint32_t add_spec(const LinkSpec& spec);
  uint32_t add_spec(const LinkSpec& forward, const LinkSpec& back);
  void add_link(RouterId a, RouterId b, uint32_t spec);
  // Joins two routers through `via` new ones. The settings describe the whole path.
  void add_path(RouterId a, RouterId b, uint32_t via, const LinkPatch& forward, const LinkPatch& back);

  // A link's end: a router, or a generated fabric's border router, which is added when it is first named.
  RouterId link_end(const std::string& name);

  [[nodiscard]] RouterId router(const std::string& name) const;
  // The same, where a fabric's name means the border router that it has.
  [[nodiscard]] RouterId named_end(const std::string& name) const;
  // One router, all of a fabric, or all whose names begin as one that ends with `*` does. At least one, in order.
  [[nodiscard]] std::vector<RouterId> routers_named(const std::string& name) const;
  [[nodiscard]] const Fabric* find_fabric(const std::string& name) const;
  // Where a guest goes if it does not say: the only router or fabric, or else an empty name.
  [[nodiscard]] std::string only_place() const;
  // At least one.
  std::vector<Path> paths_between(const std::string& a, const std::string& b);
  // Only once all links are there.
  const std::vector<LinkId>& links_of(RouterId router);
  // For each router, a number that it shares with those that it can reach.
  [[nodiscard]] std::vector<RouterId> components() const;

  [[nodiscard]] Network& network() const { return network_; }

 private:
  using Ends = std::pair<RouterId, RouterId>;

  void claim(const std::string& name) const;

  Network& network_;
  std::unordered_map<std::string, RouterId> routers_;
  std::map<std::string, Fabric> fabrics_;
  std::map<std::string, std::string> ambiguous_;
  std::multimap<Ends, Path> long_paths_;
  std::vector<std::pair<Ends, LinkId>> links_by_ends_;  // Sorted; made when an event first names a link.
  std::vector<std::vector<LinkId>> links_by_router_;    // Made when one first names a router.
};

}  // namespace simclock::scenario
