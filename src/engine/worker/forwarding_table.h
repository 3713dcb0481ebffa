#pragma once

#include <span>
#include <vector>

#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "engine/worker/host_layout.h"
#include "network/flow_hash.h"
#include "network/transit.h"

namespace simclock::engine {

// One worker's share of the routes, compiled so that a hop reads little but its own port. Each router's ports are
// numbered in a row, and its rules count from the start of that row. Routers that are wired alike then have the same
// rules, which are stored once and stay in the cache.
class ForwardingTable {
 public:
  // Another worker's port that follows one of ours.
  struct Exit {
    Duration offset;
    network::PortId port;
    WorkerId worker;
  };
  // A position among the worker's ports, or among its exits.
  struct Hop {
    uint32_t index : 31 = 0;
    uint32_t is_exit : 1 = 0;
    bool operator==(const Hop&) const = default;
  };
  // What a port knows of the router at its far end.
  struct ForwardingEntry {
    scenario::RouterId router = 0;
    uint32_t first_port = 0;
    uint32_t first_exit = 0;
    uint32_t first_version : 27 = 0;
    Stage stage : 2 = Stage::kShared;  // The port's own.
    bool is_downlink : 1 = false;      // If so, there is no router.
    bool has_one_feeder : 1 = false;   // All its packets come over one link, unhindered. Never said of a downlink.
    bool has_one_way : 1 = false;      // All of them go on to one of the worker's ports, which is then `first_port`.
  };

  static constexpr uint32_t kElsewhere = ~uint32_t{0};

  ForwardingTable(const scenario::Scenario& scenario, const HostLayout& layout, WorkerId worker);

  // The worker's ports, in the order in which it numbers them. Each is to keep its own forwarding entry.
  [[nodiscard]] std::vector<std::pair<network::PortId, ForwardingEntry>> take_ports() { return std::move(ports_); }
  [[nodiscard]] uint32_t index_of(network::PortId port) const {
    return places_[port].worker == worker_ ? places_[port].index : kElsewhere;
  }
  [[nodiscard]] const Exit& exit(Hop hop) const { return exits_[hop.index]; }

  [[nodiscard, gnu::always_inline]] Hop next(const ForwardingEntry& table_entry, const network::Transit& packet) const {
    if (table_entry.has_one_way) {
      return {table_entry.first_port, false};
    }
    const Version& version = version_for(table_entry, packet);
    const Rule* rules = &rules_[version.first_rule];
    const Rule& rule = version.is_indexed ? rules[rule_numbers_[version.size_or_index + packet.destination]]
                                          : last_from(rules, version.size_or_index, packet.destination);
    Hop hop = rule.hop;
    if (rule.count > 1) {
      const uint32_t choice = network::choose_port(table_entry.router, packet.flow, rule.count);
      hop = rule.is_listed ? lists_[hop.index + choice] : Hop{hop.index + choice, hop.is_exit};
    }
    return {hop.index + (hop.is_exit ? table_entry.first_exit : table_entry.first_port), hop.is_exit};
  }

  void prefetch_rule(const ForwardingEntry& table_entry, const network::Transit& packet) const {
    if (table_entry.has_one_way) {
      return;
    }
    if (const Version& version = version_for(table_entry, packet); version.is_indexed) {
      prefetch(rule_numbers_[version.size_or_index + packet.destination]);
    } else {
      prefetch(rules_[version.first_rule + version.size_or_index / 2]);
    }
  }

 private:
  class Compiler;

  // For the destinations from `first` on: `count` equal hops in a row from `hop`, or listed from `hop.index`.
  struct Rule {
    network::Rank first = 0;
    Hop hop;
    uint32_t count : 31 = 0;
    uint32_t is_listed : 1 = 0;
  };
  // Many rules would take several cache misses to search. Then each is kept once, and an index gives its number for
  // each destination.
  struct Version {
    network::StateId first = 0;
    uint32_t first_rule = 0;
    uint32_t size_or_index = 0;  // How many rules there are, or where the index starts.
    uint32_t count : 31 = 0;     // Of the router's versions.
    uint32_t is_indexed : 1 = 0;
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

  [[nodiscard]] const Version& version_for(const ForwardingEntry& table_entry, const network::Transit& packet) const {
    const Version* first = &versions_[table_entry.first_version];
    return last_from(first, first->count, packet.link_state);
  }

  std::vector<std::pair<network::PortId, ForwardingEntry>> ports_;
  std::span<const PortPlace> places_;
  WorkerId worker_;
  HotTable<Exit> exits_;
  HotTable<Version> versions_;
  HotTable<Rule> rules_;
  HotTable<uint8_t> rule_numbers_;
  HotTable<Hop> lists_;
};

}  // namespace simclock::engine
