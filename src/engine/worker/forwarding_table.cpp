#include "engine/worker/forwarding_table.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <unordered_map>
#include <utility>

namespace simclock::engine {
namespace {

using network::PortId;
using network::RouteTable;
using scenario::RouterId;

constexpr size_t kRulesWorthAnIndex = 8;
constexpr size_t kMostGrowthForAnIndex = 8;

// Appends each distinct row of items once.
template <class T>
class Rows {
 public:
  explicit Rows(HotTable<T>& items) : items_(items) {}

  uint32_t start_of(const std::vector<T>& row) {
    static_assert(std::has_unique_object_representations_v<T>);
    const std::string bytes(reinterpret_cast<const char*>(row.data()), row.size() * sizeof(T));
    const auto [found, is_new] = starts_.try_emplace(bytes, items_.size());
    if (is_new) {
      items_.insert(items_.end(), row.begin(), row.end());
    }
    return found->second;
  }

 private:
  HotTable<T>& items_;
  std::unordered_map<std::string, uint32_t> starts_;
};

// By router: whether one of these ports leads to it or from it.
std::vector<bool> routers_beside(const scenario::Scenario& scenario, std::span<const PortId> ports) {
  const network::PortNumbering numbering(scenario);
  std::vector<bool> routers(scenario.network.routers.size());
  for (const PortId id : ports) {
    routers[numbering.far_router(id)] = routers[numbering.far_router(id ^ 1)] = true;
  }
  return routers;
}

// By router: whether one of its links to others may hold packets, or keep them until the routes are known.
std::vector<bool> routers_that_wait(const scenario::Network& network, const network::LinkStates& states) {
  std::vector<bool> routers(network.routers.size(), states.has_cues());
  for (const scenario::LinkChange& change : network.changes) {
    routers[network.links[change.link].a] = routers[network.links[change.link].b] = true;
  }
  return routers;
}

}  // namespace

class ForwardingTable::Compiler {
 public:
  Compiler(const scenario::Scenario& scenario, const HostLayout& layout, ForwardingTable& out)
      : numbering_(scenario),
        layout_(layout),
        ids_(layout.ports_of[out.worker_]),
        routes_(layout.routes.unpack(routers_beside(scenario, ids_))),
        waits_(routers_that_wait(scenario.network, layout.link_states)),
        out_(out),
        versions_(out.versions_),
        rules_(out.rules_),
        rule_numbers_(out.rule_numbers_),
        lists_(out.lists_) {}

  void compile() {
    std::unordered_map<RouterId, ForwardingEntry> by_router;
    for (const PortId id : ids_) {
      ForwardingEntry table_entry{.is_downlink = true};
      if (!numbering_.is_downlink(id)) {
        const auto [found, is_new] = by_router.try_emplace(numbering_.far_router(id));
        table_entry = is_new ? found->second = compile_router(found->first) : found->second;
      }
      table_entry.stage = layout_.ports[id].stage;
      table_entry.has_one_feeder = has_one_feeder(id);
      if (const std::optional<uint32_t> next = only_way_after(id)) {
        table_entry.has_one_way = true;
        table_entry.first_port = *next;
      }
      out_.ports_.emplace_back(id, table_entry);
    }
  }

 private:
  [[nodiscard]] bool is_used(PortId port) const { return layout_.ports[port].worker != kNoWorker; }

  // A packet goes back over the link that it came by only if the routes have changed meanwhile.
  [[nodiscard]] bool may_turn_back(RouterId router) const { return routes_.versions(router).size() > 1; }

  // A packet crosses such a port at once, however far that is past the cues that its worker knows.
  [[nodiscard]] bool has_one_feeder(PortId port) const {
    const RouterId router = numbering_.far_router(port ^ 1);
    return !numbering_.is_access(port) && !waits_[router] && !layout_.history.hears_cues(port) &&
           layout_.inputs[router] - (is_used(port ^ 1) && !may_turn_back(router) ? 1 : 0) == 1;
  }

  [[nodiscard]] std::optional<uint32_t> only_way_after(PortId port) const {
    if (numbering_.is_downlink(port)) {
      return std::nullopt;
    }
    const bool turns_back = may_turn_back(numbering_.far_router(port));
    std::optional<PortId> way;
    for (const RouteTable::Version& version : routes_.versions(numbering_.far_router(port))) {
      for (const RouteTable::Entry& entry : version.entries) {
        for (const PortId next : routes_.ports(entry)) {
          if ((turns_back || next != (port ^ 1)) && std::exchange(way, next).value_or(next) != next) {
            return std::nullopt;
          }
        }
      }
    }
    return way && out_.index_of(*way) != kElsewhere ? std::optional{out_.index_of(*way)} : std::nullopt;
  }

  ForwardingEntry compile_router(RouterId router) {
    const auto row =
        std::ranges::lower_bound(ids_, router, {}, [&](PortId id) { return numbering_.far_router(id ^ 1); });
    ForwardingEntry table_entry{router, static_cast<uint32_t>(row - ids_.begin()),
                                static_cast<uint32_t>(out_.exits_.size())};
    std::vector<Version> versions;
    for (const RouteTable::Version& version : routes_.versions(router)) {
      std::vector<Rule> rules;
      for (const RouteTable::Entry& entry : version.entries) {
        rules.push_back(rule_for(entry.first, routes_.ports(entry), table_entry));
      }
      versions.push_back(version_of(version.first, rules));
    }
    versions.front().count = versions.size();
    table_entry.first_version = versions_.start_of(versions);
    return table_entry;
  }

  Version version_of(network::StateId first, const std::vector<Rule>& rules) {
    const size_t guests = layout_.order.guests.size();
    if (rules.size() >= kRulesWorthAnIndex && guests <= kMostGrowthForAnIndex * rules.size() * sizeof(Rule)) {
      if (const std::optional<Version> indexed = indexed_version_of(first, rules)) {
        return *indexed;
      }
    }
    return {first, rules_.start_of(rules), static_cast<uint32_t>(rules.size())};
  }

  // None if a byte cannot number the distinct rules. They are put in order, so that many routers have the same.
  std::optional<Version> indexed_version_of(network::StateId first, const std::vector<Rule>& rules) {
    const auto way = [](const Rule& rule) {
      return std::tuple<uint32_t, uint32_t, uint32_t, uint32_t>{rule.hop.index, rule.hop.is_exit, rule.count,
                                                                rule.is_listed};
    };
    std::vector<Rule> distinct = rules;
    std::ranges::for_each(distinct, [](Rule& rule) { rule.first = 0; });
    std::ranges::sort(distinct, {}, way);
    const auto same = [&](const Rule& a, const Rule& b) { return way(a) == way(b); };
    distinct.erase(std::unique(distinct.begin(), distinct.end(), same), distinct.end());
    if (distinct.size() > std::numeric_limits<uint8_t>::max()) {
      return std::nullopt;
    }
    std::vector<uint8_t> numbers;
    for (size_t at = 0; at < rules.size(); ++at) {
      const size_t end = at + 1 < rules.size() ? rules[at + 1].first : layout_.order.guests.size();
      numbers.resize(end, std::ranges::lower_bound(distinct, way(rules[at]), {}, way) - distinct.begin());
    }
    return Version{first, rules_.start_of(distinct), rule_numbers_.start_of(numbers), 0, true};
  }

  Rule rule_for(network::Rank first, std::span<const PortId> ports, const ForwardingEntry& table_entry) {
    hops_.clear();
    for (const PortId port : ports) {
      hops_.push_back(hop_to(port, table_entry));
    }
    const auto apart = [](Hop a, Hop b) { return b != Hop{a.index + 1U, a.is_exit}; };
    const bool is_listed = std::ranges::adjacent_find(hops_, apart) != hops_.end();
    return {first, is_listed ? Hop{lists_.start_of(hops_)} : hops_.front(), static_cast<uint32_t>(hops_.size()),
            is_listed};
  }

  Hop hop_to(PortId port, const ForwardingEntry& table_entry) {
    if (const uint32_t index = out_.index_of(port); index != kElsewhere) {
      return {index - table_entry.first_port, false};
    }
    const auto [exit, is_new] = exit_indexes_.try_emplace(port, out_.exits_.size());
    if (is_new) {
      out_.exits_.push_back({layout_.ports[port].offset, port, layout_.ports[port].worker});
    }
    return {exit->second - table_entry.first_exit, true};
  }

  network::PortNumbering numbering_;
  const HostLayout& layout_;
  std::span<const PortId> ids_;
  RouteTable routes_;
  std::vector<bool> waits_;
  ForwardingTable& out_;
  Rows<Version> versions_;
  Rows<Rule> rules_;
  Rows<uint8_t> rule_numbers_;
  Rows<Hop> lists_;
  std::unordered_map<PortId, uint32_t> exit_indexes_;
  std::vector<Hop> hops_;
};

ForwardingTable::ForwardingTable(const scenario::Scenario& scenario, const HostLayout& layout, WorkerId worker)
    : places_(layout.ports), worker_(worker) {
  Compiler(scenario, layout, *this).compile();
}

}  // namespace simclock::engine
