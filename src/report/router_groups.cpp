#include "report/router_groups.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <deque>
#include <map>
#include <numeric>

namespace simclock::report {
namespace {

using scenario::LinkId;
using scenario::RouterId;

constexpr size_t kRoutersDrawnInFull = 60;
constexpr size_t kMostRoutersOrPods = 200;
constexpr size_t kMostFabrics = 600;
constexpr size_t kRegions = 80;

class Grouper {
 public:
  explicit Grouper(const scenario::Scenario& scenario)
      : network_(scenario.network), links_at_(network_.routers.size()), kept_(network_.routers.size()) {
    for (LinkId link = 0; link < network_.links.size(); ++link) {
      links_at_[network_.links[link].a].push_back(link);
      links_at_[network_.links[link].b].push_back(link);
    }
    for (RouterId router = 0; router < kept_.size(); ++router) {
      kept_[router] = links_at_[router].size() != 2 || kept_.size() <= kRoutersDrawnInFull;
    }
    for (const auto& guest : scenario.guests) {
      kept_[guest.router] = true;
    }
    find_spans();
  }

  [[nodiscard]] RouterGroups best() const {
    if (RouterGroups routers = grouped("router", network_.routers); routers.names.size() <= kMostRoutersOrPods) {
      return routers;
    }
    if (RouterGroups pods = grouped("pod", pod_names()); suits(pods, kMostRoutersOrPods)) {
      return pods;
    }
    if (RouterGroups fabrics = grouped("fabric", fabric_names()); suits(fabrics, kMostFabrics)) {
      return fabrics;
    }
    return grouped("region", region_names());
  }

 private:
  [[nodiscard]] RouterId across(LinkId link, RouterId from) const {
    return network_.links[link].a == from ? network_.links[link].b : network_.links[link].a;
  }

  void find_spans() {
    std::vector<bool> taken(network_.links.size());
    for (RouterId router = 0; router < kept_.size(); ++router) {
      for (const LinkId first : links_at_[router]) {
        if (!kept_[router] || taken[first]) {
          continue;
        }
        Span span{router, across(first, router), {first}};
        while (!kept_[span.b]) {
          const std::vector<LinkId>& both = links_at_[span.b];
          span.links.push_back(both[0] == span.links.back() ? both[1] : both[0]);
          span.b = across(span.links.back(), span.b);
        }
        taken[first] = taken[span.links.back()] = true;
        spans_.push_back(std::move(span));
      }
    }
  }

  // Routers with the same name in `names` form a group.
  [[nodiscard]] RouterGroups grouped(const char* kind, const std::vector<std::string>& names) const {
    RouterGroups groups{.kind = kind, .spans = spans_};
    std::map<std::string_view, uint32_t> numbers;
    for (RouterId router = 0; router < names.size(); ++router) {
      if (kept_[router] && numbers.try_emplace(names[router], numbers.size()).second) {
        groups.names.push_back(names[router]);
      }
      groups.group_of.push_back(kept_[router] ? numbers.at(names[router]) : RouterGroups::kInsideSpan);
    }
    return groups;
  }

  // A map with most of the network in one dot shows nothing.
  [[nodiscard]] bool suits(const RouterGroups& groups, size_t most) const {
    std::map<uint32_t, size_t> sizes;
    for (const uint32_t group : groups.group_of) {
      sizes[group] += group != RouterGroups::kInsideSpan ? 1 : 0;
    }
    const auto kept = static_cast<size_t>(std::ranges::count(kept_, true));
    return groups.names.size() <= most &&
           std::ranges::all_of(sizes, [&](const auto& size) { return size.second * 2 <= kept; });
  }

  [[nodiscard]] std::vector<std::string> fabric_names() const {
    std::vector<std::string> names;
    for (const std::string& router : network_.routers) {
      names.push_back(router.substr(0, router.find('.')));
    }
    return names;
  }

  // A fabric's top tier is one group, and each piece that falls apart without it is a pod.
  [[nodiscard]] std::vector<std::string> pod_names() const {
    std::vector<std::string> names = fabric_names();
    std::vector<bool> in_pod(names.size());
    for (RouterId router = 0; router < names.size(); ++router) {
      const auto rest = std::string_view(network_.routers[router]).substr(names[router].size());
      in_pod[router] = !rest.empty() && !rest.starts_with(".core") && !rest.starts_with(".spine") && rest != ".border";
    }
    boost::disjoint_sets_with_storage<> pods(names.size());
    for (const Span& span : spans_) {
      if (in_pod[span.a] && in_pod[span.b] && names[span.a] == names[span.b]) {
        pods.union_set(span.a, span.b);
      }
    }
    std::map<std::string, std::map<size_t, size_t>> numbers;
    for (RouterId router = 0; router < names.size(); ++router) {
      if (in_pod[router] && kept_[router]) {
        auto& in_fabric = numbers[names[router]];
        names[router] +=
            fmt::format(" pod {}", in_fabric.try_emplace(pods.find_set(router), in_fabric.size()).first->second);
      } else if (names[router] != network_.routers[router]) {
        names[router] += " core";
      }
    }
    return names;
  }

  // Each router joins the nearest centre. A good centre has many links, and is far from the other centres.
  [[nodiscard]] std::vector<std::string> region_names() const {
    std::vector<uint32_t> hops(kept_.size(), UINT32_MAX);
    std::vector<RouterId> centres(kept_.size());
    std::vector<RouterId> routers(kept_.size());
    std::iota(routers.begin(), routers.end(), 0);
    for (size_t region = 0; region < kRegions; ++region) {
      const RouterId centre = std::ranges::max(
          routers, {}, [&](RouterId router) { return uint64_t{hops[router]} * links_at_[router].size(); });
      hops[centre] = 0;
      for (std::deque<RouterId> queue = {centre}; !queue.empty(); queue.pop_front()) {
        centres[queue.front()] = centre;
        for (const LinkId link : links_at_[queue.front()]) {
          if (const RouterId next = across(link, queue.front()); hops[queue.front()] + 1 < hops[next]) {
            hops[next] = hops[queue.front()] + 1;
            queue.push_back(next);
          }
        }
      }
    }
    std::vector<std::string> names;
    names.reserve(routers.size());
    for (const RouterId router : routers) {
      names.push_back(hops[router] == UINT32_MAX ? "elsewhere" : "near " + network_.routers[centres[router]]);
    }
    return names;
  }

  const scenario::Network& network_;
  std::vector<std::vector<LinkId>> links_at_;
  std::vector<bool> kept_;
  std::vector<Span> spans_;
};

}  // namespace

RouterGroups group_routers(const scenario::Scenario& scenario) { return Grouper(scenario).best(); }

}  // namespace simclock::report
