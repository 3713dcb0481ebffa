#pragma once

#include <map>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/network/topology.h"

namespace simclock::scenario {

// Turns each group's `at` into a router for each of its guests.
class RouterPicker {
 public:
  explicit RouterPicker(const Topology& topology) : topology_(topology) {}

  std::vector<RouterId> place(const Field& group, int64_t count);

 private:
  void spread(const Fabric& fabric, const std::vector<int64_t>& members, std::vector<RouterId>& routers);

  const Topology& topology_;
  std::map<const Fabric*, size_t> groups_placed_;
};

}  // namespace simclock::scenario
