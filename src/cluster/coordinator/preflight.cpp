#include "cluster/coordinator/preflight.h"

#include "base/error.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/placer.h"
#include "cluster/coordinator/site.h"

namespace simclock::cluster {

engine::PlanRequest preflight(const scenario::Scenario& scenario, const RunSettings& settings,
                              const std::filesystem::path& cluster_file, uint32_t local_hosts) {
  Placer placer(scenario, settings);
  Hosts hosts;
  if (cluster_file.empty()) {
    const Facts here{.capacity = measure_capacity(".")};
    for (HostId host = 0; host < local_hosts; ++host) {
      placer.note_host(host, here);
      hosts.insert(host);
    }
    return placer.request(hosts);
  }
  Site site(cluster_file, {}, 0, "check");
  auto [setup, contacts] = site.survey_for_new_run(scenario, settings);
  for (HostId host = 0; host < contacts.size(); ++host) {
    Contact& contact = contacts[host];
    if (const auto why = contact.channel ? objection(contact.facts, setup) : std::nullopt) {
      contact.reject(*why);
    }
    placer.note_host(host, contact.facts);
    hosts.insert(host);
  }
  if (const std::string problems = list_problems(site.directory(), contacts); !problems.empty()) {
    throw InputError(problems);
  }
  return placer.request(hosts);
}

}  // namespace simclock::cluster
