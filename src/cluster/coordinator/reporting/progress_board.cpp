#include "cluster/coordinator/reporting/progress_board.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

// Longer gaps between heartbeats are the host's doing, and are not held against a guest.
constexpr Duration kLongestGap = 500ms;
// A host that is short of mappings is heard of several times a second, unless it is very busy too.
constexpr Duration kDelayLasts = 5s;
constexpr Duration kWorthNaming = 500ms;

}  // namespace

void ProgressBoard::begin_epoch(const engine::Plan& plan) {
  earlier_messages_ = messages_between_hosts();
  earlier_waits_ = waited();
  messages_.clear();
  workers_.clear();
  clocks_.clear();
  epochs_packets_ = 0;
  for (const engine::WorkerSummary& worker : plan.workers) {
    workers_.push_back({worker.host});
  }
}

void ProgressBoard::update(HostId host, const engine::HostProgress& progress, bool stalled, WallTime now) {
  messages_[host] = progress.messages_sent;
  for (const engine::WorkerProgress& news : progress.workers) {
    Worker& worker = workers_.at(news.worker);
    const bool same_grant =
        worker.last && news.running && news.running == worker.last->running && news.grants == worker.last->grants;
    const Duration gap = stalled ? 0s : std::min<Duration>(now - worker.heard, kLongestGap);
    worker.computing_for = same_grant ? worker.computing_for + gap : 0s;
    if (worker.last && news.host_delays != worker.last->host_delays) {
      worker.delayed_until = now + kDelayLasts;
    }
    const bool is_still = same_grant && news.pulse == worker.last->pulse && news.task != Task::kHostFiles;
    worker.clock_still_for = is_still ? worker.clock_still_for + gap : 0s;
    if (worker.last) {
      clocks_.extract(worker.last->clock);
      epochs_packets_ -= worker.last->packets_sent;
    }
    clocks_.insert(news.clock);
    epochs_packets_ += news.packets_sent;
    worker.last = news;
    worker.heard = now;
  }
  packets_ = std::max(packets_, epochs_packets_);
  high_water_ = std::max(high_water_, clock().value_or(kStart));
}

std::optional<Instant> ProgressBoard::clock() const {
  return clocks_.empty() || clocks_.size() < workers_.size() ? std::nullopt : std::optional(*clocks_.begin());
}

uint64_t ProgressBoard::messages_between_hosts() const {
  uint64_t total = earlier_messages_;
  for (const auto& [host, messages] : messages_) {
    total += messages;
  }
  return total;
}

std::optional<Holdup> ProgressBoard::holdup() const {
  if (!clock()) {
    return std::nullopt;
  }
  const auto number = [&](auto worker) { return static_cast<uint32_t>(worker - workers_.begin()); };
  const auto stuck = std::ranges::max_element(workers_, {}, &Worker::computing_for);
  if (stuck->computing_for >= kWorthNaming) {
    return Holdup{stuck->host, number(stuck), stuck->last->running, stuck->computing_for};
  }
  // Heartbeats are taken at different moments, so the chain of waiting may be a circle.
  uint32_t worker = number(std::ranges::min_element(workers_, {}, [](const Worker& each) { return each.last->clock; }));
  for (size_t step = 0; step < workers_.size(); ++step) {
    const uint32_t awaited = workers_[worker].last.value_or(engine::WorkerProgress{}).waiting_for.value_or(worker);
    worker = awaited < workers_.size() ? awaited : worker;
  }
  return Holdup{workers_[worker].host, worker};
}

std::optional<StuckGuest> ProgressBoard::stuck_guest() const {
  std::optional<StuckGuest> worst;
  const auto consider = [&](const Worker& worker, std::optional<GuestId> guest, Duration lasting, bool creeps) {
    if (guest && (!worst || lasting > worst->lasting)) {
      worst = {worker.host, *guest, lasting, creeps, worker.heard < worker.delayed_until};
    }
  };
  for (const Worker& worker : workers_) {
    if (worker.last) {
      consider(worker, worker.last->running, worker.clock_still_for, false);
      consider(worker, worker.last->creeping, worker.last->crept_for, true);
    }
  }
  return worst;
}

std::map<HostId, Duration> ProgressBoard::waited() const {
  std::map<HostId, Duration> waits = earlier_waits_;
  for (const Worker& worker : workers_) {
    waits[worker.host] += worker.last ? worker.last->waited : 0s;
  }
  return waits;
}

}  // namespace simclock::cluster
