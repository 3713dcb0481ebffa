#include "cluster/protocol/final_files.h"

#include <algorithm>

namespace simclock::cluster {

void FinalFiles::on_done(HostId host, const Outcome& outcome) {
  if (shares_.try_emplace(host, Share{outcome}).second) {
    std::ranges::for_each(outcome.files, [&](const StoredFile& file) { team_.receipts.note(host, file); });
    copy_again();
  }
}

void FinalFiles::copy(HostId owner, Share& share) {
  Shipment shipment;
  for (const HostId partner : team_.partners_of(owner)) {
    for (const StoredFile& file : share.outcome.files) {
      shipment[partner].push_back(team_.want(file, partner, {owner}));
    }
  }
  share.delivery = {};
  share.delivery.send(team_, Obtain::Purpose::kKeep, shipment);
}

// A host makes room for the others' files only once its own guests have ended.
void FinalFiles::copy_again() {
  if (shares_.size() < team_.runners.size()) {
    return;
  }
  for (auto& [owner, share] : shares_) {
    copy(owner, share);
  }
}

std::optional<HostId> FinalFiles::on_obtained(HostId host, const Obtained& answer) {
  for (auto& [owner, share] : shares_) {
    if (share.delivery.take(host, answer)) {
      return owner;
    }
  }
  return std::nullopt;
}

uint64_t FinalFiles::bytes() const {
  uint64_t bytes = 0;
  for (const auto& [owner, share] : shares_) {
    for (const StoredFile& file : share.outcome.files) {
      bytes += file.length;
    }
  }
  return bytes;
}

Hosts FinalFiles::refused_by() const {
  Hosts hosts;
  for (const auto& [owner, share] : shares_) {
    hosts.insert(share.delivery.refused_by().begin(), share.delivery.refused_by().end());
  }
  return hosts;
}

std::optional<Outcome> FinalFiles::joint_outcome() const {
  if (shares_.size() < team_.runners.size() ||
      !std::ranges::all_of(shares_, [](const auto& share) { return share.second.delivery.done(); })) {
    return std::nullopt;
  }
  Outcome joint;
  for (const auto& [owner, share] : shares_) {
    joint.include(share.outcome);
  }
  return joint;
}

}  // namespace simclock::cluster
