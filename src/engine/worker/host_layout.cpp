#include "engine/worker/host_layout.h"

#include <algorithm>
#include <tuple>

#include "base/serialize.h"
#include "events/timeline.h"

namespace simclock::engine {

HostLayout::HostLayout(const scenario::Scenario& scenario, const Plan& plan, std::optional<uint32_t> host)
    : PlanLayout(decode<PlanLayout>(plan.details)),
      history(scenario),
      partition_sides(scenario),
      ports_of(plan.workers.size()),
      inputs(scenario.network.routers.size()),
      ends_when_settled(events::ends_when_settled(scenario)) {
  const network::PortNumbering numbering(scenario);
  const auto copier =
      std::ranges::find(copies.copiers, host, [&](WorkerId each) { return std::optional(plan.workers[each].host); });
  for (network::PortId id = 0; id < ports.size(); ++id) {
    WorkerId& worker = ports[id].worker;
    if (worker == kNoWorker) {
      continue;
    }
    if (is_copied(id) && copier != copies.copiers.end()) {
      worker = *copier;
    }
    if (!numbering.is_downlink(id)) {
      ++inputs[numbering.far_router(id)];
    }
    if (!host || plan.workers[worker].host == host) {
      ports_of[worker].reserve(plan.workers[worker].ports);
      ports_of[worker].push_back(id);
    }
  }
  // By sending router, with each uplink beside its downlink. A router's equal ports mostly share a stage, and so come
  // to stand in a row.
  for (std::vector<network::PortId>& ids : ports_of) {
    std::ranges::sort(ids, {}, [&](network::PortId id) {
      return std::tuple{numbering.far_router(id ^ 1), numbering.is_access(id), Stage{ports[id].stage}, id};
    });
    for (uint32_t index = 0; const network::PortId id : ids) {
      ports[id].index = index++;
    }
  }
}

}  // namespace simclock::engine
