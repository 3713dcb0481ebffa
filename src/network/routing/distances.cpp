#include "network/routing/distances.h"

#include <algorithm>
#include <utility>

namespace simclock::network {

using scenario::RouterId;

Distances::Distances(RouterGraph graph)
    : graph_(std::move(graph)), distances_(graph_.size(), kForever), is_disturbed_(graph_.size()) {}

// The new target is added before the old one goes, so that routers as near to one as to the other are left alone.
void Distances::aim_at(RouterId target) {
  offer(target, 0ns);
  spread_offers();
  reconsider(std::exchange(target_, target));
}

void Distances::aim_at(RouterId target, const Contraction& contraction) {
  target_ = target;
  contraction.measure(target, distances_);
  for (RouterId router = 0; router < graph_.size(); ++router) {
    disturb(router);
  }
}

void Distances::set_latency(scenario::LinkId link, Duration latency) {
  const RouterGraph::Edge& edge = graph_.edge(2 * link);
  RouterId nearer = edge.to;
  RouterId farther = graph_.edge(2 * link + 1).to;
  if (distances_[nearer] > distances_[farther]) {
    std::swap(nearer, farther);
  }
  const bool was_used = distances_[nearer] + edge.cost == distances_[farther];
  graph_.set_latency(link, latency);
  if (distances_[nearer] + edge.cost <= distances_[farther]) {
    disturb(farther);
    offer(farther, distances_[nearer] + edge.cost);
    spread_offers();
  } else if (was_used) {
    disturb(farther);
    reconsider(farther);
  }
}

void Distances::disturb(RouterId router) {
  if (std::exchange(is_disturbed_[router], 1) == 0) {
    disturbed_.push_back(router);
  }
}

void Distances::offer(RouterId router, Duration distance) {
  if (distance < distances_[router]) {
    distances_[router] = distance;
    offers_.push({distance, router});
  }
}

void Distances::spread_offers() {
  while (!offers_.empty()) {
    const auto [distance, router] = offers_.pop();
    if (distance <= distances_[router]) {
      distances_[router] = distance;
      disturb(router);
      for (const auto& edge : graph_.edges(router)) {
        disturb(edge.to);
        offer(edge.to, distance + edge.cost);
      }
    }
  }
}

bool Distances::has_a_way(RouterId router) const {
  return router == target_ ||
         std::ranges::any_of(graph_.edges(router), [&](const auto& edge) { return leads_on(router, edge); });
}

void Distances::reconsider(RouterId router) {
  doubtful_ = {router};
  lost_.clear();
  for (size_t next = 0; next < doubtful_.size(); ++next) {
    const RouterId doubted = doubtful_[next];
    if (distances_[doubted] != kForever && !has_a_way(doubted)) {
      const Duration was = std::exchange(distances_[doubted], kForever);
      lost_.push_back(doubted);
      for (const auto& edge : graph_.edges(doubted)) {
        if (distances_[edge.to] == was + edge.cost) {
          doubtful_.push_back(edge.to);
        }
      }
    }
  }
  // Only ways out of the lost region are offered, or each router in it would be queued with a poor guess.
  for (const RouterId lost : lost_) {
    Duration least = kForever;
    for (const auto& edge : graph_.edges(lost)) {
      least = std::min(least, distances_[edge.to] + edge.cost);
    }
    if (least != kForever) {
      offers_.push({least, lost});
    }
  }
  spread_offers();
}

}  // namespace simclock::network
