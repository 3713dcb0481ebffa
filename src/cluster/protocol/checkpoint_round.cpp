#include "cluster/protocol/checkpoint_round.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace simclock::cluster {

CheckpointRound::CheckpointRound(Team& team, Watermark& watermark, uint64_t number, Instant previous, Instant committed)
    : team_(team), watermark_(watermark), standstill_(team, number), previous_(previous), committed_(committed) {}

void CheckpointRound::on_held(HostId host, const Held& answer, const std::function<void(Instant)>& before_going_on) {
  standstill_.on_held(host, answer);
  const std::optional<Instant> latest = standstill_.latest();
  if (!latest || !std::exchange(holding_, false)) {
    return;
  }
  if (previous_ < *latest && *latest < kNever) {
    at_ = latest;
    watermark_.mark(*latest);
  }
  before_going_on(*latest);
  standstill_.end(at_, committed_);
}

void CheckpointRound::on_checkpointed(HostId host, const Checkpointed& answer) {
  if (answer.at != at_ || shares_.contains(host)) {
    return;
  }
  cost_ = std::max(cost_, answer.cost);
  lacks_room_ = answer.fits ? lacks_room_ : host;
  Share& share = shares_[host];
  share.pieces = answer.pieces;
  share.packs = answer.packs;
  share.labels = answer.labels;
  copy(host, share);
}

void CheckpointRound::on_usage(HostId host, const WorkerUsage& usage) {
  if (at_) {
    queued_.try_emplace(host, usage.queued, 0s).first->second.second = usage.queued;
  }
}

void CheckpointRound::copy(HostId owner, Share& share) {
  Shipment shipment;
  for (const HostId partner : lacks_room_ ? Hosts{} : team_.partners_of(owner)) {
    for (const StoredFile& piece : share.pieces) {
      shipment[partner].push_back(team_.want(piece, partner, {owner}));
    }
  }
  share.delivery = {};
  share.delivery.send(team_, Obtain::Purpose::kNewCheckpoint, shipment);
}

void CheckpointRound::copy_again() {
  for (auto& [owner, share] : shares_) {
    copy(owner, share);
  }
}

std::optional<HostId> CheckpointRound::on_obtained(HostId host, const Obtained& answer) {
  for (auto& [owner, share] : shares_) {
    // Once it is copied, a ledger may name it, and a doubled order's answer must not have it discarded.
    if (const bool was_copied = share.delivery.answered(); share.delivery.take(host, answer)) {
      lacks_room_ = answer.fits || was_copied ? lacks_room_ : host;
      return owner;
    }
  }
  return std::nullopt;
}

CheckpointPace::Cost CheckpointRound::cost(WallTime ended) const {
  CheckpointPace::Cost cost{cost_, ended - std::min(written_at_, ended)};
  for (const auto& [owner, share] : shares_) {
    uint64_t bytes = 0;
    for (const StoredFile& piece : share.pieces) {
      bytes += piece.length;
    }
    cost.bytes = std::max(cost.bytes, bytes);
  }
  for (const auto& [host, told] : queued_) {
    cost.queued += std::max(told.second - told.first, 0ns);
  }
  return cost;
}

bool CheckpointRound::copied() const {
  return written() && std::ranges::all_of(shares_, [](const auto& share) { return share.second.delivery.answered(); });
}

std::optional<HostId> CheckpointRound::lacks_room() const { return copied() ? lacks_room_ : std::nullopt; }

std::optional<CheckpointManifest> CheckpointRound::manifest(const CheckpointManifest& committed,
                                                            uint32_t network_pieces) const {
  if (!at_ || watermark_.frontier() < *at_ || !copied() || lacks_room_) {
    return std::nullopt;
  }
  CheckpointManifest manifest{{team_.epoch, *at_}, watermark_.unresolved_at_cut(), {}, network_pieces};
  for (const auto& [owner, share] : shares_) {
    manifest.pieces.insert(manifest.pieces.end(), share.pieces.begin(), share.pieces.end());
    manifest.packs.insert(share.packs.begin(), share.packs.end());
    manifest.labels.insert(share.labels.begin(), share.labels.end());
  }
  manifest.sizes = team_.roster.stocks().sizes();
  std::set<engine::PackId> needed;
  for (const auto& [guest, packs] : manifest.packs) {
    needed.insert(packs.begin(), packs.end());
  }
  const auto supplies = [&](const StoredFile& piece) {
    const auto pack = engine::pack_at(piece.name);
    return pack && needed.erase(*pack) > 0;
  };
  std::ranges::for_each(manifest.pieces, supplies);
  std::ranges::copy_if(committed.pieces, std::back_inserter(manifest.pieces), supplies);
  ensure(needed.empty(), "a checkpoint builds on a pack that the last one does not have");
  return manifest;
}

}  // namespace simclock::cluster
