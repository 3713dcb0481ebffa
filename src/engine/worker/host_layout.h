#pragma once

#include "engine/plan/plan_layout.h"
#include "engine/planner.h"
#include "network/link_history.h"
#include "network/partitions.h"

namespace simclock::engine {

// A plan's layout, and the tables that follow from it and are as large as the whole scenario. One host's workers share
// one. Ports that have copies are shown as its own copier's.
struct HostLayout : PlanLayout {
  // `scenario` must outlive it. With no `host`, it serves every worker.
  HostLayout(const scenario::Scenario& scenario, const Plan& plan, std::optional<uint32_t> host = {});

  network::LinkHistory history;
  network::PartitionSides partition_sides;
  std::vector<std::vector<network::PortId>> ports_of;  // By worker and PortPlace::index; only for this host's.
  std::vector<uint32_t> inputs;                        // By router: the ports of any worker that lead to it.
  bool ends_when_settled;
};

}  // namespace simclock::engine
