#include "engine/shard/signposts.h"

#include <algorithm>
#include <string>
#include <tuple>
#include <unordered_map>

#include "base/prefetch.h"

namespace simclock::engine {
namespace {

using network::PortId;
using network::RouteTable;
using scenario::RouterId;

constexpr size_t kMostBytesKeptCached = 24 << 10;

// Appends each distinct row of items once.
template <class T>
class Rows {
 public:
  explicit Rows(std::vector<T>& items) : items_(items) {}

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
  std::vector<T>& items_;
  std::unordered_map<std::string, uint32_t> starts_;
};

}  // namespace

class Signposts::Compiler {
 public:
  Compiler(const scenario::Scenario& scenario, const Layout& layout, Signposts& out)
      : numbering_(scenario),
        layout_(layout),
        out_(out),
        versions_(out.versions_),
        rules_(out.rules_),
        lists_(out.lists_),
        exit_indexes_(layout.ports.size(), kElsewhere) {}

  void compile(ShardId shard) {
    number_ports(shard);
    std::unordered_map<RouterId, uint32_t> junction_of;
    for (const PortId id : out_.ids_) {
      Signpost signpost{.stage = layout_.ports[id].stage, .is_downlink = numbering_.is_downlink(id)};
      if (!signpost.is_downlink) {
        const auto [found, is_new] = junction_of.try_emplace(numbering_.far_router(id), out_.junctions_.size());
        if (is_new) {
          out_.junctions_.push_back(compile_router(found->first));
        }
        signpost.junction = found->second;
      }
      out_.signposts_.push_back(signpost);
    }
  }

 private:
  // An uplink counts as its router's, next to the downlink.
  [[nodiscard]] RouterId owner_of(PortId port) const { return numbering_.far_router(port ^ 1); }

  // A router's equal ports mostly share a stage, and so come to stand in a row.
  void number_ports(ShardId shard) {
    for (PortId id = 0; id < layout_.ports.size(); ++id) {
      if (layout_.ports[id].shard == shard) {
        out_.ids_.push_back(id);
      }
    }
    std::ranges::sort(out_.ids_, {}, [&](PortId id) {
      return std::tuple{owner_of(id), numbering_.is_access(id), layout_.ports[id].stage, id};
    });
    out_.indexes_.assign(layout_.ports.size(), kElsewhere);
    for (uint32_t index = 0; index < out_.ids_.size(); ++index) {
      out_.indexes_[out_.ids_[index]] = index;
    }
  }

  Junction compile_router(RouterId router) {
    const auto row = std::ranges::lower_bound(out_.ids_, router, {}, [&](PortId id) { return owner_of(id); });
    Junction junction{router, static_cast<uint32_t>(row - out_.ids_.begin()),
                      static_cast<uint32_t>(out_.exits_.size())};
    std::vector<Version> versions;
    for (const RouteTable::Version& version : layout_.routes.versions(router)) {
      const std::vector<Rule> rules = rules_for(version, junction);
      if (!rules.empty()) {
        versions.push_back({version.first, rules_.start_of(rules), static_cast<uint32_t>(rules.size())});
      }
    }
    versions.front().count = versions.size();
    junction.first_version = versions_.start_of(versions);
    return junction;
  }

  // No packet asks for a destination that has no choices, so the rule before may cover it.
  std::vector<Rule> rules_for(const RouteTable::Version& version, const Junction& junction) {
    std::vector<Rule> rules;
    network::Choices last = network::ChoiceSets::kNone;
    for (const RouteTable::Entry& entry : version.entries) {
      if (entry.choices != network::ChoiceSets::kNone && entry.choices != last) {
        last = entry.choices;
        rules.push_back(rule_for(rules.empty() ? 0 : entry.first, layout_.routes.ports(entry), junction));
      }
    }
    return rules;
  }

  Rule rule_for(network::Rank first, std::span<const PortId> ports, const Junction& junction) {
    hops_.clear();
    for (const PortId port : ports) {
      hops_.push_back(hop_to(port, junction));
    }
    const auto apart = [](Hop a, Hop b) { return b != Hop{a.index + 1U, a.is_exit}; };
    const bool is_listed = std::ranges::adjacent_find(hops_, apart) != hops_.end();
    return {first, is_listed ? Hop{lists_.start_of(hops_)} : hops_.front(), static_cast<uint32_t>(hops_.size()),
            is_listed};
  }

  Hop hop_to(PortId port, const Junction& junction) {
    if (out_.indexes_[port] != kElsewhere) {
      return {out_.indexes_[port] - junction.first_port, false};
    }
    if (exit_indexes_[port] == kElsewhere) {
      exit_indexes_[port] = out_.exits_.size();
      out_.exits_.push_back({layout_.ports[port].offset, port, layout_.ports[port].shard});
    }
    return {exit_indexes_[port] - junction.first_exit, true};
  }

  network::PortNumbering numbering_;
  const Layout& layout_;
  Signposts& out_;
  Rows<Version> versions_;
  Rows<Rule> rules_;
  Rows<Hop> lists_;
  std::vector<uint32_t> exit_indexes_;  // By port.
  std::vector<Hop> hops_;
};

Signposts::Signposts(const scenario::Scenario& scenario, const Layout& layout, ShardId shard) {
  Compiler(scenario, layout, *this).compile(shard);
}

void Signposts::keep_cached() const {
  size_t budget = kMostBytesKeptCached;
  for (const auto part : {std::as_bytes(std::span(versions_)), std::as_bytes(std::span(rules_)),
                          std::as_bytes(std::span(junctions_)), std::as_bytes(std::span(signposts_))}) {
    if (part.size() <= budget) {
      budget -= part.size();
      prefetch(part.data(), part.size());
    }
  }
}

}  // namespace simclock::engine
