// What an agent learns from its own program file, its CPU and its disk.

#include "cluster/agent/defects.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/timing.h"
#include "cluster/agent/traits.h"
#include "cluster/store/disk.h"
#include "schedules/world/world.h"

namespace simclock::cluster {

std::optional<std::string> find_defect() { return std::nullopt; }
std::optional<std::string> find_defect_for_vms() { return std::nullopt; }
std::filesystem::path worker_program() { return "/simclock-worker"; }
uint64_t identify_folder(const std::filesystem::path&) {
  const schedules::Machine& machine = schedules::world().machine();
  return 1 + machine.number + (machine.copies_made << 32);
}
std::filesystem::path kept_worker_program() { return worker_program(); }
uint64_t build_id() { return 1; }
Duration time_cores() { return 30ms; }
double try_for_cores() { return 1; }
Traits measure_traits() { return {{"its CPU's undefined flags", schedules::world().machine().kind_of_cpu}}; }

}  // namespace simclock::cluster
