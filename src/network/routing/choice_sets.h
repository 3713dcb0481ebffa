#pragma once

#include <boost/container_hash/hash.hpp>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/fields.h"
#include "network/port_id.h"

namespace simclock::network {

// Names a router's equal ports towards a destination. One port alone goes by its own number.
using Choices = uint32_t;

// The sets of ports that Choices stand for.
class ChoiceSets {
 public:
  static constexpr Choices kNone = Choices{1} << 31;

  [[nodiscard]] static bool is_one_port(Choices choices) { return choices < kNone; }

  // The result may point at `choices`.
  [[nodiscard]] std::span<const PortId> ports(const Choices& choices) const {
    if (is_one_port(choices)) {
      return {&choices, 1};
    }
    return {ports_.data() + starts_[choices - kNone], ports_.data() + starts_[choices - kNone + 1]};
  }
  [[nodiscard]] size_t count() const { return starts_.size() - 1; }

  Choices name(const std::vector<PortId>& ports) {
    if (ports.size() <= 1) {
      return ports.empty() ? kNone : ports.front();
    }
    const auto [found, is_new] = names_.try_emplace(ports, kNone + count());
    if (is_new) {
      ports_.insert(ports_.end(), ports.begin(), ports.end());
      starts_.push_back(ports_.size());
    }
    return found->second;
  }

  SIMCLOCK_FIELDS(ports_, starts_)

 private:
  std::vector<PortId> ports_;
  std::vector<uint32_t> starts_ = {0, 0};
  std::unordered_map<std::vector<PortId>, Choices, boost::hash<std::vector<PortId>>> names_;
};

}  // namespace simclock::network
