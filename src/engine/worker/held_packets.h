#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <utility>

#include "network/transit.h"

namespace simclock::engine {

// The packets that one stage's ports hold, and when each such port is next due to be looked at, in shifted time.
class HeldPackets {
 public:
  struct AtPort {
    std::deque<network::OwnedTransit> packets;
    Instant due = kNever;
  };

  [[nodiscard]] Instant next_due() const { return next_due_; }
  [[nodiscard]] uint32_t next_port() const { return alarms_.begin()->second; }
  [[nodiscard]] const std::map<uint32_t, AtPort>& by_port() const { return by_port_; }

  void add(uint32_t port, network::OwnedTransit packet) { by_port_[port].packets.push_back(std::move(packet)); }
  // In the order in which they joined. Those of a port that had copies come from several pieces of a checkpoint.
  void put_back(uint32_t port, network::OwnedTransit packet) {
    const auto joined_earlier = [](const network::OwnedTransit& a, const network::OwnedTransit& b) {
      return a->at != b->at ? a->at < b->at : a->tie_order() < b->tie_order();
    };
    auto& packets = by_port_[port].packets;
    const auto place = std::upper_bound(packets.begin(), packets.end(), packet, joined_earlier);
    packets.insert(place, std::move(packet));
  }
  network::OwnedTransit take_first(uint32_t port) {
    auto& packets = by_port_.at(port).packets;
    network::OwnedTransit first = std::move(packets.front());
    packets.pop_front();
    return first;
  }

  void set_due(uint32_t port, Instant due) {
    if (const Instant before = std::exchange(by_port_.at(port).due, due); before != due) {
      alarms_.erase({before, port});
      if (due != kNever) {
        alarms_.emplace(due, port);
      }
      next_due_ = alarms_.empty() ? kNever : alarms_.begin()->first;
    }
  }

 private:
  Instant next_due_ = kNever;
  std::map<uint32_t, AtPort> by_port_;
  std::set<std::pair<Instant, uint32_t>> alarms_;
};

}  // namespace simclock::engine
