#include "cluster/coordinator/preflight.h"

#include "cluster/agent/machine.h"
#include "cluster/coordinator/plan_source.h"
#include "cluster/coordinator/site.h"

namespace simclock::cluster {

engine::PlanRequest preflight(const scenario::Scenario& scenario, const RunSettings& settings,
                              const std::filesystem::path& cluster_file, uint32_t local_hosts) {
  PlanSource plan_source(scenario, settings);
  Hosts hosts;
  if (cluster_file.empty()) {
    const Facts here{.capacity = measure_capacity(".")};
    for (HostId host = 0; host < local_hosts; ++host) {
      plan_source.note_host(host, here);
      hosts.insert(host);
    }
    return plan_source.request(hosts);
  }
  Site site(cluster_file, {}, 0, "check");
  const std::vector<Contact> contacts = site.survey_for_new_run(scenario, settings).second;
  for (HostId host = 0; host < contacts.size(); ++host) {
    plan_source.note_host(host, contacts[host].facts);
    hosts.insert(host);
  }
  return plan_source.request(hosts);
}

}  // namespace simclock::cluster
