#include "cluster/coordinator/planning/load_meter.h"

#include <algorithm>

namespace simclock::cluster {

void LoadMeter::begin_epoch(const engine::Plan& plan) {
  workers_ = plan.workers;
  hop_seconds_ = plan.hop_seconds;
  is_split_on_one_host_ = workers_.size() > 1 && workers_.front().host == workers_.back().host;
  speeds_.begin_epoch();
  sightings_.clear();
  for (const engine::WorkerSummary& worker : workers_) {
    sightings_.resize(sightings_.size() + worker.guests.size());
  }
  began_at_.clear();
  first_.clear();
  last_.clear();
}

void LoadMeter::update(HostId host, const Heartbeat& heartbeat, WallTime now) {
  // A worker that is still restoring its guests would make the new plan look slow.
  const auto& workers = heartbeat.progress.workers;
  if (workers.empty() || workers[0].clock == began_at_.try_emplace(host, workers[0].clock).first->second) {
    return;
  }
  if (!last_.contains(host) || last_.at(host).heartbeat.progress.workers[0].clock != workers[0].clock) {
    moved_at_ = now;
  }
  last_[host] = {now, heartbeat};
  speeds_.update(host, workers, now);
  for (const GuestId guest : heartbeat.seen_running) {
    ++sightings_.at(guest);
  }
  for (const Hindrance& hindrance : heartbeat.hindrances) {
    ++hindrances_[hindrance.task];
    waits_[host] += hindrance.task == Task::kOtherHosts ? 1 : 0;
  }
  looks_[host] += heartbeat.hindrances.size();
}

std::optional<LoadMeter::Reading> LoadMeter::take_reading() {
  std::optional<Reading> reading;
  if (has_every_clock_moved()) {
    reading = {{std::vector<double>(sightings_.size())}, in_seconds(kForever)};
    read_speeds(*reading);
    for (const auto& [host, sample] : first_) {
      read_loads(host, *reading);
    }
    read_hindrances(*reading);
    const auto& [host, sample] = *last_.begin();
    if (const auto& cores = sample.heartbeat.cores; cores && last_.size() == 1) {
      reading->measured.quiet_cores[host] = cores->own + cores->idle;
    }
  }
  start_reading();
  return reading;
}

void LoadMeter::start_reading() {
  first_ = last_;
  std::ranges::fill(sightings_, 0);
  hindrances_.clear();
  looks_.clear();
  waits_.clear();
}

bool LoadMeter::is_under_way() const {
  return std::ranges::all_of(workers_, [this](const auto& worker) { return last_.contains(worker.host); });
}

uint64_t LoadMeter::most_bytes() const {
  uint64_t most = 0;
  for (const auto& [host, sample] : last_) {
    most = std::max(most, sample.heartbeat.usage.memory_bytes);
  }
  return most;
}

bool LoadMeter::has_every_clock_moved() const {
  size_t moved = 0;
  for (const auto& [host, sample] : first_) {
    const auto& before = sample.heartbeat.progress.workers;
    for (size_t index = 0; index < before.size(); ++index) {
      moved += last_.at(host).heartbeat.progress.workers.at(index).clock > before[index].clock ? 1 : 0;
    }
  }
  return moved == workers_.size() && moved > 0;
}

void LoadMeter::read_speeds(Reading& reading) {
  std::map<HostId, HostSpeeds::Evidence> evidence;
  WallTime now;
  for (const auto& [host, first] : first_) {
    const Sample& last = last_.at(host);
    evidence[host] = {in_seconds(last.at - first.at), first.heartbeat.usage, last.heartbeat.usage};
    now = std::max(now, last.at);
  }
  for (const engine::WorkerSummary& worker : workers_) {
    for (const GuestId guest : worker.guests) {
      if (sightings_[guest] > 0 && !groups_.empty()) {
        evidence.at(worker.host).sightings[groups_[guest]] += sightings_[guest];
      }
    }
  }
  speeds_.judge(evidence, now);
  reading.measured.speed = speeds_.speeds();
  reading.absence = speeds_.absences();
}

void LoadMeter::read_hindrances(Reading& reading) const {
  double all_looks = 0;
  for (const auto& [host, looks] : looks_) {
    all_looks += looks;
  }
  reading.between_hosts = waits_.empty() ? 0 : 1;
  for (const auto& [host, waits] : waits_) {
    const double share = static_cast<double>(waits) / looks_.at(host);
    reading.between_hosts = std::min(reading.between_hosts, share);
    reading.waited_for[host] = 1 - share;
  }
  // One host's checkpoint holds up all the others, however many they are.
  const double own_looks =
      all_looks - (hindrances_.contains(Task::kOtherHosts) ? hindrances_.at(Task::kOtherHosts) : 0);
  for (const auto& [task, count] : hindrances_) {
    const double share = count / all_looks;
    reading.translating += task == Task::kTranslating ? share : 0;
    reading.checkpointing += task == Task::kCheckpoints ? count / own_looks : 0;
    reading.saving +=
        task == Task::kCheckpoints || task == Task::kRecords || task == Task::kCoordinator ? count / own_looks : 0;
    reading.outside_workers += task == Task::kCheckpoints || task > Task::kKeepingStep ? share : 0;
  }
}

// What a worker's guests and packets account for.
double LoadMeter::work_seen(const engine::WorkerProgress& before, const engine::WorkerProgress& after,
                            double wall) const {
  constexpr double kSecondsToRecordAPacket = 0.5e-6;
  const uint32_t looks = looks_.at(workers_.at(before.worker).host);
  if (looks == 0) {
    return in_seconds(kForever);
  }
  double sightings = 0;
  for (const GuestId guest : workers_.at(before.worker).guests) {
    sightings += sightings_[guest];
  }
  return wall * sightings / looks +
         static_cast<double>(after.packets_sent - before.packets_sent) * (hop_seconds_ + kSecondsToRecordAPacket);
}

void LoadMeter::read_loads(HostId host, Reading& reading) const {
  const Heartbeat& before = first_.at(host).heartbeat;
  const Heartbeat& after = last_.at(host).heartbeat;
  const double wall = in_seconds(last_.at(host).at - first_.at(host).at);
  const auto change_in = [&](size_t index, auto engine::WorkerProgress::*field) {
    return in_seconds(after.progress.workers[index].*field - before.progress.workers[index].*field);
  };
  const auto busy = [&](size_t index) {
    return std::max(wall - change_in(index, &engine::WorkerProgress::waited), 0.0);
  };
  double all_busy = 0;
  double computing = in_seconds(after.usage.running - before.usage.running);
  for (size_t index = 0; index < before.progress.workers.size(); ++index) {
    all_busy += busy(index);
    computing -= change_in(index, &engine::WorkerProgress::spun);
  }
  // Either figure can only be too low. Busy time leaves out a woken worker's wait for its core, and CPU time leaves out
  // the guests that have processes of their own.
  const double cpu_in_a_busy_second = all_busy > 0 ? computing * speeds_.worth_of_cpu(host) / all_busy : 0;
  const double work_in_a_busy_second = std::max(reading.measured.speed.at(host), cpu_in_a_busy_second);
  for (size_t index = 0; index < before.progress.workers.size(); ++index) {
    const double simulated = change_in(index, &engine::WorkerProgress::clock);
    const double seen = work_seen(before.progress.workers[index], after.progress.workers[index], wall) *
                        std::min(work_in_a_busy_second, 1.0);
    // A worker also counts as busy while a crowded machine holds it up. On one host even its CPU time says too much,
    // since it has the empty rounds that a lone worker would not.
    const double most = is_split_on_one_host_ ? seen : std::max(seen, busy(index) * cpu_in_a_busy_second);
    const double work = std::min(busy(index) * work_in_a_busy_second, most);
    share_among_guests(before.progress.workers[index].worker, work / simulated, reading);
    reading.work += HostSpeeds::work_between(before.progress.workers[index], after.progress.workers[index]);
    reading.yet_to_start += static_cast<double>(after.progress.workers[index].guests_yet_to_start) / sightings_.size();
    reading.slowdown = std::max(reading.slowdown, wall / simulated);
    reading.simulated = std::min(reading.simulated, simulated);
  }
}

// By how often each was seen running. All count as seen once more, since sightings may be few.
void LoadMeter::share_among_guests(uint32_t worker, double load, Reading& reading) const {
  const std::vector<GuestId>& guests = workers_.at(worker).guests;
  double all_sightings = 0;
  for (const GuestId guest : guests) {
    all_sightings += sightings_[guest] + 1;
  }
  for (const GuestId guest : guests) {
    reading.measured.guest_load[guest] = load * (sightings_[guest] + 1) / all_sightings;
  }
}

}  // namespace simclock::cluster
