#include "cluster/protocol/checkpoint_round.h"

#include <algorithm>
#include <utility>

namespace simclock::cluster {

CheckpointRound::CheckpointRound(Team& team, Watermark& watermark, uint64_t number, Instant previous)
    : team_(team), watermark_(watermark), standstill_(team, number), previous_(previous) {}

void CheckpointRound::on_held(HostId host, const Held& answer) {
  standstill_.on_held(host, answer);
  const std::optional<Instant> latest = standstill_.latest();
  if (!latest || !std::exchange(holding_, false)) {
    return;
  }
  if (previous_ < *latest && *latest < kNever) {
    at_ = latest;
    watermark_.mark(*latest);
  }
  standstill_.end(at_);
}

void CheckpointRound::on_checkpointed(HostId host, const Checkpointed& answer) {
  if (answer.at != at_ || shares_.contains(host)) {
    return;
  }
  cost_ = std::max(cost_, answer.cost);
  Shipment shipment;
  lacks_room_ = answer.fits ? lacks_room_ : host;
  if (team_.keeps_two_copies() && !lacks_room_) {
    std::vector<Wanted>& files = shipment[team_.partner_of(host)];
    for (const StoredFile& piece : answer.pieces) {
      files.push_back({piece, {host}});
    }
  }
  Share& share = shares_[host];
  share.pieces = answer.pieces;
  share.delivery.send(team_, Obtain::Purpose::kNewCheckpoint, shipment);
}

std::optional<HostId> CheckpointRound::on_obtained(HostId host, const Obtained& answer) {
  for (auto& [owner, share] : shares_) {
    if (share.delivery.take(host, answer)) {
      lacks_room_ = answer.fits ? lacks_room_ : host;
      return owner;
    }
  }
  return std::nullopt;
}

bool CheckpointRound::copied() const {
  return written() && std::ranges::all_of(shares_, [](const auto& share) { return share.second.delivery.done(); });
}

std::optional<HostId> CheckpointRound::lacks_room() const { return copied() ? lacks_room_ : std::nullopt; }

std::optional<Manifest> CheckpointRound::manifest(uint32_t network_pieces) const {
  if (!at_ || watermark_.frontier() < *at_ || !copied() || lacks_room_) {
    return std::nullopt;
  }
  Manifest manifest{{team_.epoch, *at_}, watermark_.unresolved_at_cut(), {}, network_pieces};
  for (const auto& [owner, share] : shares_) {
    manifest.pieces.insert(manifest.pieces.end(), share.pieces.begin(), share.pieces.end());
  }
  return manifest;
}

}  // namespace simclock::cluster
