#pragma once

#include <span>
#include <vector>

#include "engine/plan/layout.h"
#include "network/flow_hash.h"
#include "network/transit.h"

namespace simclock::engine {

// One shard's share of the routes, compiled small enough that a packet's way can be found without waiting for memory.
// Each router's ports are numbered in a row, and its rules count from the start of that row. Routers that are wired
// alike then have the same rules, which are stored once.
class Signposts {
 public:
  // Another shard's port that follows one of ours.
  struct Exit {
    Duration offset;
    network::PortId port;
    ShardId shard;
  };
  // A position among the shard's ports, or among its exits.
  struct Hop {
    uint32_t index : 31 = 0;
    uint32_t is_exit : 1 = 0;
    bool operator==(const Hop&) const = default;
  };
  struct Signpost {
    uint32_t junction : 29 = 0;  // The router at the port's far end.
    Stage stage : 2 = Stage::kShared;
    bool is_downlink : 1 = false;  // If so, there is no router.
  };

  static constexpr uint32_t kElsewhere = ~uint32_t{0};

  Signposts(const scenario::Scenario& scenario, const Layout& layout, ShardId shard);

  // The shard's ports, in the order in which it numbers them.
  [[nodiscard]] const std::vector<network::PortId>& port_ids() const { return ids_; }
  [[nodiscard]] Signpost at(uint32_t index) const { return signposts_[index]; }
  [[nodiscard]] uint32_t index_of(network::PortId port) const { return indexes_[port]; }
  [[nodiscard]] const Exit& exit(Hop hop) const { return exits_[hop.index]; }

  [[nodiscard]] Hop next(Signpost signpost, const network::Transit& packet) const {
    const Junction& junction = junctions_[signpost.junction];
    const Version* first = &versions_[junction.first_version];
    const Version& version = last_from(first, first->count, packet.link_state);
    const Rule& rule = last_from(&rules_[version.first_rule], version.rule_count, packet.destination);
    Hop hop = rule.hop;
    if (rule.count > 1) {
      const uint32_t choice = network::choose_port(junction.router, packet.flow, rule.count);
      hop = rule.is_listed ? lists_[hop.index + choice] : Hop{hop.index + choice, hop.is_exit};
    }
    return {hop.index + (hop.is_exit ? junction.first_exit : junction.first_port), hop.is_exit};
  }

  // Guests push any line out of the cache that is not used every few dozen packets, as most of ours are not. Touching
  // them all together now and then costs less than missing them one by one, if they are few.
  void keep_cached() const;

 private:
  class Compiler;

  struct Junction {
    scenario::RouterId router = 0;
    uint32_t first_port = 0;
    uint32_t first_exit = 0;
    uint32_t first_version = 0;
  };
  // For the destinations from `first` on: `count` equal hops in a row from `hop`, or listed from `hop.index`.
  struct Rule {
    network::Rank first = 0;
    Hop hop;
    uint32_t count : 31 = 0;
    uint32_t is_listed : 1 = 0;
  };
  struct Version {
    network::StateId first = 0;
    uint32_t first_rule = 0;
    uint32_t rule_count = 0;
    uint32_t count = 0;  // Of the router's versions.
  };

  // A binary search without branches, which a random destination would mispredict. The first item begins at 0.
  template <class T>
  static const T& last_from(const T* items, uint32_t count, uint32_t key) {
    while (count > 1) {
      const uint32_t half = count / 2;
      items += items[half].first <= key ? half : 0;
      count -= half;
    }
    return *items;
  }

  std::vector<network::PortId> ids_;
  std::vector<Signpost> signposts_;
  std::vector<Junction> junctions_;
  std::vector<uint32_t> indexes_;  // By port.
  std::vector<Exit> exits_;
  std::vector<Version> versions_;
  std::vector<Rule> rules_;
  std::vector<Hop> lists_;
};

}  // namespace simclock::engine
