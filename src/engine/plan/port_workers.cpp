#include "engine/plan/port_workers.h"

#include <utility>

namespace simclock::engine {

std::vector<bool> have_shared_ports(size_t worker_count, const std::vector<PortPlace>& ports) {
  std::vector<bool> have(worker_count);
  for (const PortPlace& port : ports) {
    if (port.worker != kNoWorker && port.stage == Stage::kShared) {
      have[port.worker] = true;
    }
  }
  return have;
}

void set_shared_ports_apart(GuestPlacement& guests, std::vector<PortPlace>& ports) {
  std::vector<WorkerSummary> before = std::exchange(guests.workers, {});
  const std::vector<bool> had_shared_ports = have_shared_ports(before.size(), ports);
  std::vector<WorkerId> new_id(before.size());
  std::vector<WorkerId> heir_of_shared_ports;
  for (GuestPlacement::Share& share : guests.shares) {
    bool has_shared_ports = false;
    for (WorkerId old = std::exchange(share.first_worker, guests.workers.size()); old < share.end_worker; ++old) {
      new_id[old] = guests.workers.size();
      guests.workers.push_back(std::move(before[old]));
      has_shared_ports |= had_shared_ports[old];
    }
    heir_of_shared_ports.resize(share.end_worker, guests.workers.size());
    if (has_shared_ports) {
      guests.workers.push_back({.host = share.host.index, .host_cores = share.host.cores});
    }
    share.end_worker = guests.workers.size();
  }
  for (PortPlace& port : ports) {
    if (port.worker != kNoWorker) {
      port.worker = (port.stage == Stage::kShared ? heir_of_shared_ports : new_id)[port.worker];
    }
  }
}

void drop_empty_workers(GuestPlacement& guests, std::vector<PortPlace>& ports) {
  std::vector<WorkerSummary> before = std::exchange(guests.workers, {});
  const std::vector<bool> has_shared_ports = have_shared_ports(before.size(), ports);
  std::vector<WorkerId> new_id(before.size());
  for (GuestPlacement::Share& share : guests.shares) {
    for (WorkerId old = std::exchange(share.first_worker, guests.workers.size()); old < share.end_worker; ++old) {
      if (has_shared_ports[old] || !before[old].guests.empty()) {
        new_id[old] = guests.workers.size();
        guests.workers.push_back(std::move(before[old]));
      }
    }
    share.end_worker = guests.workers.size();
  }
  for (PortPlace& port : ports) {
    if (port.worker != kNoWorker) {
      port.worker = new_id[port.worker];
    }
  }
}

}  // namespace simclock::engine
