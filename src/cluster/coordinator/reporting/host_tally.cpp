#include "cluster/coordinator/reporting/host_tally.h"

#include <algorithm>
#include <utility>

namespace simclock::cluster {

void HostTally::add(HostId host, const Heartbeat& heartbeat, WallTime now) {
  const std::vector<engine::WorkerProgress>& workers = heartbeat.progress.workers;
  if (workers.empty()) {
    return;
  }
  HostTime& sum = sums_[host];
  for (const auto& [task, time] : heartbeat.tasks) {
    sum.workers[cause_name(task)] += in_seconds(time);
  }
  const Sample before = std::exchange(last_[host], {now, heartbeat.usage, workers});
  if (before.workers.size() != workers.size()) {
    return;
  }
  sum.busy.resize(std::max(sum.busy.size(), workers.size()));
  for (size_t index = 0; index < workers.size(); ++index) {
    sum.busy[index] += in_seconds(now - before.at - (workers[index].waited - before.workers[index].waited));
  }
  const auto add_change = [&](const char* name, Duration MachineTime::*part) {
    sum.cores[name] += in_seconds(heartbeat.usage.machine.*part - before.usage.machine.*part);
  };
  add_change("busy", &MachineTime::busy);
  add_change("agent", &MachineTime::agent);
  add_change("idle", &MachineTime::idle);
  add_change("disk", &MachineTime::awaiting_disk);
  add_change("stolen", &MachineTime::stolen);
}

HostTimes HostTally::take() {
  HostTimes times;
  for (const auto& [host, sum] : std::exchange(sums_, {})) {
    times[host_name(host)] = sum.abridged();
  }
  return times;
}

}  // namespace simclock::cluster
