#include "cluster/protocol/move.h"

#include "cluster/protocol/holdings.h"

namespace simclock::cluster {
namespace {

// About what a new epoch takes anyway.
constexpr Duration kShortStandstill = 250ms;
// Guests that change their state as fast as it travels gain nothing from waiting.
constexpr double kShrinkingThatPays = 0.7;
constexpr uint32_t kMostCheckpointsAhead = 4;
// All of so much travels within a short standstill.
constexpr uint64_t kBytesOfASmallHost = 16 << 20;

bool are_all_hosts_small(const engine::Plan& plan) {
  std::map<HostId, uint64_t> bytes;
  for (const engine::WorkerSummary& worker : plan.workers) {
    for (const engine::GuestSize& size : worker.sizes) {
      bytes[worker.host] += size.memory_bytes + size.file_bytes;
    }
  }
  return std::ranges::all_of(bytes, [](const auto& host) { return host.second <= kBytesOfASmallHost; });
}

}  // namespace

void Move::copy_ahead(Team& team, const CheckpointManifest& manifest, WallTime now) {
  std::map<engine::PackId, Hosts> readers = readers_of_packs(manifest, arrivals_);
  Shipment shipment;
  for (const StoredFile& piece : manifest.pieces) {
    const auto pack = engine::pack_at(piece.name);
    const Hosts holders = pack ? team.receipts.holders_of(piece) : Hosts{};
    for (const HostId target : pack ? readers[*pack] : Hosts{}) {
      if (team.members.contains(target) && !holders.contains(target) && fetchers_[piece.name].insert(target).second) {
        // Each begins with another holder, so that all their links carry some.
        std::vector<HostId> sources(holders.begin(), holders.end());
        std::rotate(sources.begin(), sources.begin() + (sources.empty() ? 0 : *pack % sources.size()), sources.end());
        shipment[target].push_back(team.want(piece, target, sources));
        awaited_.insert(target);
      }
    }
  }
  shipment_ = team.ship(Obtain::Purpose::kAhead, shipment);
  copied_ = manifest.id;
  began_ = now;
}

Move::Step Move::advance(Team& team, const CheckpointManifest& manifest, std::optional<Duration> last_took,
                         WallTime now) {
  if (are_all_hosts_small(destination_.plan)) {
    return Step::kLastCheckpoint;
  }
  std::erase_if(awaited_, [&](HostId host) { return !team.members.contains(host); });
  // Checkpoints also come by themselves, perhaps during every copy. So each copy is judged before the next begins.
  if (!is_copying_ && copied_ != manifest.id) {
    copy_ahead(team, manifest, now);
  }
  is_copying_ = !awaited_.empty();
  if (is_copying_) {
    return Step::kWait;
  }
  // The next checkpoint is taken to be like this one.
  const Duration standstill = last_took ? *last_took + (now - began_) : kForever;
  const bool has_stopped_shrinking = checkpoints_ > 0 && standstill >= least_standstill_ * kShrinkingThatPays;
  if (standstill < kShortStandstill || has_stopped_shrinking || checkpoints_ == kMostCheckpointsAhead) {
    return Step::kLastCheckpoint;
  }
  ++checkpoints_;
  least_standstill_ = standstill;
  return Step::kCheckpoint;
}

void Move::on_obtained(HostId host, const Obtained& answer) {
  if (answer.id == shipment_) {
    awaited_.erase(host);
  }
}

Hosts Move::fetchers_of(const std::string& piece) const {
  const auto found = fetchers_.find(piece);
  return found == fetchers_.end() ? Hosts{} : found->second;
}

}  // namespace simclock::cluster
