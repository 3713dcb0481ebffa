#include "cluster/coordinator/balancer.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/account.h"

namespace simclock::cluster {
namespace {

constexpr Duration kWindow = 2s;
// A smaller gain is within what the measurements can be wrong by.
constexpr double kLeastGain = 0.25;
constexpr double kLeastSecondsToMove = 3;
// Guests' memory is written, copied to a second host, and read again.
constexpr double kMovedBytesPerSecond = 5e8;
// Time in the run queue is never quite zero.
constexpr double kUndisturbed = 0.85;
// Of a window. A worker that wants less runs in bursts so short that any wait for a core dwarfs them.
constexpr double kLeastTellingDemand = 0.25;

// A nearly idle host can be cleared of being slow, but not found to be.
double speed_between(const WorkerUsage& before, const WorkerUsage& after, double wall, double last_known) {
  const double running = in_seconds(after.running - before.running);
  const double wanted = running + in_seconds(after.queued - before.queued);
  const double speed = running > 0 && running < kUndisturbed * wanted ? running / wanted : 1;
  return wanted < kLeastTellingDemand * wall ? std::max(speed, last_known) : speed;
}

double busiest_in(const engine::Plan& plan, const Measurements& measured) {
  double busiest = 0;
  for (const engine::ShardSummary& shard : plan.shards) {
    double load = 0;
    for (const GuestId guest : shard.guests) {
      load += measured.guest_load[guest];
    }
    const auto speed = measured.speed.find(shard.host);
    busiest = std::max(busiest, speed == measured.speed.end() ? load : load / speed->second);
  }
  return busiest;
}

}  // namespace

void Balancer::begin_epoch(const engine::Plan& plan) {
  shards_ = plan.shards;
  guests_ = 0;
  for (const engine::ShardSummary& shard : shards_) {
    guests_ += shard.guests.size();
  }
  first_.clear();
  last_.clear();
  seconds_lost_ = 0;
  has_asked_ = false;
}

void Balancer::update(HostId host, const Heartbeat& heartbeat, WallTime now) { last_[host] = {now, heartbeat}; }

std::optional<Balancer::Window> Balancer::measure() const {
  Window window{{std::vector<double>(guests_), speed_}, in_seconds(kForever)};
  size_t shards_seen = 0;
  for (const auto& [host, before] : first_) {
    const Sample& after = last_.at(host);
    const double wall = in_seconds(after.at - before.at);
    double& speed = window.measured.speed.try_emplace(host, 1).first->second;
    speed = speed_between(before.heartbeat.usage, after.heartbeat.usage, wall, speed);
    for (size_t index = 0; index < before.heartbeat.progress.shards.size(); ++index, ++shards_seen) {
      const engine::ShardProgress& from = before.heartbeat.progress.shards[index];
      const engine::ShardProgress& until = after.heartbeat.progress.shards.at(index);
      const double simulated = in_seconds(until.clock - from.clock);
      if (simulated <= 0) {
        return std::nullopt;
      }
      const double busy = std::max(wall - in_seconds(until.waited - from.waited), 0.0) / simulated;
      const std::vector<GuestId>& guests = shards_.at(from.shard).guests;
      for (const GuestId guest : guests) {
        window.measured.guest_load[guest] = busy * speed / static_cast<double>(guests.size());
      }
      window.busiest = std::max(window.busiest, busy);
      window.slowdown = std::max(window.slowdown, wall / simulated);
      window.simulated = std::min(window.simulated, simulated);
    }
  }
  return shards_seen == shards_.size() && shards_seen > 0 ? std::optional(window) : std::nullopt;
}

// Both must agree: the first leaves out the cost of keeping in step, and the second is only a model of it.
double Balancer::gain_from(const engine::Plan& plan, const Window& window) {
  return std::min(window.busiest - busiest_in(plan, window.measured), window.slowdown - plan.predicted_slowdown);
}

double Balancer::seconds_to_move() const {
  uint64_t most_bytes = 0;
  for (const auto& [host, sample] : last_) {
    most_bytes = std::max(most_bytes, sample.heartbeat.usage.memory_bytes);
  }
  // Each move makes the next harder to justify, in case the measurements mislead.
  return (kLeastSecondsToMove + static_cast<double>(most_bytes) / kMovedBytesPerSecond) * (1 + moves_);
}

std::optional<Measurements> Balancer::review(WallTime now, const Sketch& sketch) {
  if (has_asked_ || now < reviewed_at_ + kWindow) {
    return std::nullopt;
  }
  reviewed_at_ = now;
  const std::optional<Window> window = measure();
  first_ = last_;
  if (!window) {
    return std::nullopt;
  }
  speed_ = window->measured.speed;
  // The model may have been wrong about the last move, and then the way back is known to be better.
  const double regret = before_move_ ? window->slowdown - before_move_->slowdown : 0;
  const bool going_back = regret > kLeastGain * window->slowdown;
  const double gain = going_back ? regret : gain_from(sketch(window->measured), *window);
  if (!going_back) {
    before_move_.reset();
  }
  seconds_lost_ = gain > kLeastGain * window->slowdown ? seconds_lost_ + gain * window->simulated : 0;
  if (seconds_lost_ < seconds_to_move()) {
    return std::nullopt;
  }
  has_asked_ = true;
  ++moves_;
  if (before_move_) {
    in_force_ = std::move(before_move_->planned_by);
    before_move_.reset();
  } else {
    before_move_ = {std::exchange(in_force_, window->measured), window->slowdown};
  }
  return in_force_;
}

}  // namespace simclock::cluster
