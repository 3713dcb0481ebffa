#include "cluster/coordinator/progress_board.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

// Longer gaps between heartbeats are the host's doing, and are not held against a guest.
constexpr Duration kLongestGap = 500ms;
constexpr Duration kWorthNaming = 500ms;

}  // namespace

void ProgressBoard::begin_epoch(const engine::Plan& plan) {
  earlier_messages_ = messages_between_hosts();
  earlier_waits_ = waited();
  messages_.clear();
  shards_.clear();
  for (const engine::ShardSummary& shard : plan.shards) {
    shards_.push_back({shard.host});
  }
}

void ProgressBoard::update(HostId host, const engine::HostProgress& progress, bool stalled, WallTime now) {
  messages_[host] = progress.messages_sent;
  for (const engine::ShardProgress& news : progress.shards) {
    Shard& shard = shards_.at(news.shard);
    const bool same_grant =
        shard.last && news.running && news.running == shard.last->running && news.grants == shard.last->grants;
    const Duration gap = stalled ? 0s : std::min<Duration>(now - shard.heard, kLongestGap);
    shard.computing_for = same_grant ? shard.computing_for + gap : 0s;
    shard.clock_still_for = same_grant && news.pulse == shard.last->pulse ? shard.clock_still_for + gap : 0s;
    shard.last = news;
    shard.heard = now;
  }
  uint64_t packets = 0;
  for (const Shard& shard : shards_) {
    packets += shard.last ? shard.last->packets_sent : 0;
  }
  packets_ = std::max(packets_, packets);
  high_water_ = std::max(high_water_, clock().value_or(kStart));
}

std::optional<Instant> ProgressBoard::clock() const {
  std::optional<Instant> slowest;
  for (const Shard& shard : shards_) {
    if (!shard.last) {
      return std::nullopt;
    }
    slowest = std::min(slowest.value_or(kNever), shard.last->clock);
  }
  return slowest;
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
  const auto number = [&](auto shard) { return static_cast<uint32_t>(shard - shards_.begin()); };
  const auto stuck = std::ranges::max_element(shards_, {}, &Shard::computing_for);
  if (stuck->computing_for >= kWorthNaming) {
    return Holdup{stuck->host, number(stuck), stuck->last->running, stuck->computing_for};
  }
  // Heartbeats are taken at different moments, so the chain of waiting may be a circle.
  uint32_t shard = number(std::ranges::min_element(shards_, {}, [](const Shard& each) { return each.last->clock; }));
  for (size_t step = 0; step < shards_.size(); ++step) {
    const uint32_t awaited = shards_[shard].last.value_or(engine::ShardProgress{}).waiting_for.value_or(shard);
    shard = awaited < shards_.size() ? awaited : shard;
  }
  return Holdup{shards_[shard].host, shard};
}

std::optional<StuckGuest> ProgressBoard::stuck_guest() const {
  std::optional<StuckGuest> worst;
  const auto consider = [&](HostId host, std::optional<GuestId> guest, Duration lasting, bool creeps) {
    if (guest && (!worst || lasting > worst->lasting)) {
      worst = {host, *guest, lasting, creeps};
    }
  };
  for (const Shard& shard : shards_) {
    if (shard.last) {
      consider(shard.host, shard.last->running, shard.clock_still_for, false);
      consider(shard.host, shard.last->creeping, shard.last->crept_for, true);
    }
  }
  return worst;
}

std::map<HostId, Duration> ProgressBoard::waited() const {
  std::map<HostId, Duration> waits = earlier_waits_;
  for (const Shard& shard : shards_) {
    waits[shard.host] += shard.last ? shard.last->waited : 0s;
  }
  return waits;
}

}  // namespace simclock::cluster
