#include "cluster/coordinator/commands/preflight.h"

#include "cluster/agent/machine.h"
#include "cluster/agent/traits.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/coordinator/planning/plan_source.h"

namespace simclock::cluster {

engine::PlanRequest preflight(scenario::Scenario& scenario, const RunSettings& settings,
                              const std::filesystem::path& cluster_file, uint32_t local_hosts) {
  PlanSource plan_source(scenario, settings);
  Hosts hosts;
  const auto warn_of = [&](const HostList& list) {
    std::ranges::move(find_weak_spots(list, settings.copies), std::back_inserter(scenario.warnings));
  };
  if (cluster_file.empty()) {
    warn_of(in_local_racks({.hosts = std::vector<ListedHost>(local_hosts)}, settings.local_racks));
    const Facts here{.capacity = measure_capacity(".")};
    for (HostId host = 0; host < local_hosts; ++host) {
      plan_source.note_host(host, here);
      hosts.insert(host);
    }
    engine::PlanRequest request = plan_source.request(hosts);
    request.hosts_are_local = true;
    return request;
  }
  Site site(cluster_file, {}, 0, "check");
  const auto [setup, contacts] = site.survey_for_new_run(scenario, settings);
  warn_of(site.host_list(settings));
  for (HostId host = 0; host < contacts.size(); ++host) {
    plan_source.note_host(host, contacts[host].facts);
    if (const auto difference = compare_traits(contacts[host].facts.traits, setup.traits)) {
      scenario.warnings.push_back(describe_unlike(host, *difference));
    } else {
      hosts.insert(host);
    }
  }
  return plan_source.request(hosts);
}

}  // namespace simclock::cluster
