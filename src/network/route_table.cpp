#include "network/route_table.h"

#include <tuple>
#include <utility>

#include "base/parallel.h"
#include "network/routing/block_search.h"

namespace simclock::network {
namespace {

using Entry = RouteTable::Entry;
using scenario::RouterId;

constexpr size_t kLinksWorthAThread = 500'000;  // Links times destinations.
constexpr size_t kRoutersWorthAThread = 2'000;

// Part of a block's stretches.
struct Search {
  const NetworkBlock* block;
  size_t first;
  size_t end;
  BlockRoutes found;
};

std::vector<Search> search_blocks(const std::vector<NetworkBlock>& blocks, Rank guest_count) {
  std::vector<Search> searches;
  size_t all_work = 0;
  for (const NetworkBlock& block : blocks) {
    const size_t stretches = block.stretches.size();
    const size_t work = stretches * (block.links.size() + block.steps.size());
    const size_t parts = std::min({1 + work / kLinksWorthAThread, stretches, core_count()});
    for (size_t part = 0; part < parts; ++part) {
      searches.push_back({&block, stretches * part / parts, stretches * (part + 1) / parts});
    }
    all_work += work;
  }
  compute_in_parallel(searches.size(), all_work / kLinksWorthAThread, [&](size_t index) {
    Search& search = searches[index];
    search.found = search_block(*search.block, search.first, search.end, guest_count);
  });
  return searches;
}

// One search's patches for one router, and how to put them in the whole network's numbering.
struct Finding {
  std::vector<Patch> patches;
  const NetworkBlock* block;
  const std::vector<Choices>* set_names;
};

PortId port_id(const NetworkBlock& block, PortId port) { return 2 * block.link_ids[port / 2] + port % 2; }

std::vector<Choices> name_sets(const Search& search, ChoiceSets& sets) {
  std::vector<Choices> names;
  std::vector<PortId> ports;
  for (Choices set = ChoiceSets::kNone; names.size() < search.found.sets.count(); ++set) {
    ports.clear();
    for (const PortId port : search.found.sets.ports(set)) {
      ports.push_back(port_id(*search.block, port));
    }
    names.push_back(sets.name(ports));
  }
  return names;
}

void add_patches(const Finding& finding, std::vector<Patch>& patches) {
  for (Patch patch : finding.patches) {
    patch.choices = ChoiceSets::is_one_port(patch.choices) ? port_id(*finding.block, patch.choices)
                                                           : (*finding.set_names)[patch.choices - ChoiceSets::kNone];
    patches.push_back(patch);
  }
}

// The patches are in order, and do not overlap.
std::vector<Entry> patched(std::span<const Entry> old, std::span<const Patch> patches) {
  const Entry last = old.back();
  std::vector<Entry> entries;
  const auto add = [&](Rank first, Choices choices) {
    if (entries.empty() || entries.back().choices != choices) {
      entries.push_back({first, choices});
    }
  };
  Rank done = 0;
  const auto keep_until = [&](Rank end) {
    while (done < end) {
      old = holding_from(old, done);
      add(done, old[0].choices);
      done = old[1].first;
    }
  };
  for (const Patch& patch : patches) {
    keep_until(patch.first);
    add(patch.first, patch.choices);
    done = patch.end;
  }
  keep_until(last.first);
  entries.push_back(last);
  entries.shrink_to_fit();
  return entries;
}

std::vector<RouteTable::Version> versions_from(std::vector<Patch>& patches, Rank guest_count) {
  if (patches.empty()) {
    return {};
  }
  std::ranges::sort(patches, {}, [](const Patch& patch) { return std::tie(patch.state, patch.first); });
  std::vector<RouteTable::Version> versions = {{kAllLinksUp, {{0}, {guest_count}}}};
  for (auto first = patches.begin(); first != patches.end();) {
    const auto end = std::ranges::upper_bound(patches, first->state, {}, &Patch::state);
    RouteTable::Version next{first->state, patched(versions.back().entries, {first, end})};
    (next.first == kAllLinksUp ? versions.back() : versions.emplace_back()) = std::move(next);
    first = end;
  }
  return versions;
}

}  // namespace

RouteTable::RouteTable(const scenario::Scenario& scenario, const GuestOrder& order, const LinkStates& states)
    : versions_(scenario.network.routers.size()) {
  const Rank guest_count = order.guests.size();
  const std::vector<NetworkBlock> blocks = find_blocks(scenario, order, states);
  std::vector<Search> searches = search_blocks(blocks, guest_count);

  std::vector<std::vector<Choices>> set_names(searches.size());
  std::vector<std::vector<Finding>> findings(versions_.size());
  for (size_t index = 0; index < searches.size(); ++index) {
    Search& search = searches[index];
    set_names[index] = name_sets(search, sets_);
    for (RouterId router = 0; router < search.found.patches.size(); ++router) {
      if (auto& patches = search.found.patches[router]; !patches.empty()) {
        findings[search.block->router_ids[router]].push_back({std::move(patches), search.block, &set_names[index]});
      }
    }
  }
  std::vector<std::vector<Patch>> last_hops(versions_.size());
  for (Rank rank = 0; rank < guest_count; ++rank) {
    const GuestId guest = order.guests[rank];
    last_hops[scenario.guests[guest].router].push_back(
        {kAllLinksUp, rank, rank + 1, PortNumbering(scenario).downlink(guest)});
  }
  compute_in_parallel(versions_.size(), versions_.size() / kRoutersWorthAThread, [&](size_t router) {
    std::vector<Patch> patches = std::move(last_hops[router]);
    for (const Finding& finding : std::exchange(findings[router], {})) {
      add_patches(finding, patches);
    }
    versions_[router] = versions_from(patches, guest_count);
  });
}

std::span<const PortId> RouteTable::choices(RouterId router, StateId state, Rank destination) const {
  const Version& version = holding_from(versions(router), state).front();
  return ports(holding_from(std::span(version.entries), destination).front());
}

}  // namespace simclock::network
