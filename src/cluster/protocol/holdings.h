#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/copy_count.h"
#include "cluster/protocol/team.h"

namespace simclock::cluster {

// The hosts that need each pack to restore `manifest` under `plan`.
std::map<engine::PackId, Hosts> readers_of_packs(const CheckpointManifest& manifest, const engine::Plan& plan);

// Who says that they have which file, at the start of an epoch. A claim only tells others where to look: a copy counts
// once its host has checked it against the checksum.
class Holdings {
 public:
  void claim(HostId host, const Inventory& inventory);
  void claim(const Shipment& delivered);
  void forget(HostId host);

  [[nodiscard]] std::vector<HostId> holders(const StoredFile& file) const;
  [[nodiscard]] std::vector<StoredFile> unclaimed(std::vector<StoredFile> files) const;
  // Of the ledger's logs. Nothing is known while one of its members has made no claim.
  [[nodiscard]] std::optional<CopyCount> count_copies(const Ledger& ledger,
                                                      const std::function<uint64_t(HostId)>& machine_of) const;
  // Whatever the others may have.
  [[nodiscard]] std::optional<CopyCount> count_claimed_copies(const Ledger& ledger,
                                                              const std::function<uint64_t(HostId)>& machine_of) const;

  // What each host must have before its workers can restore `manifest` under `plan`.
  [[nodiscard]] Shipment to_restore(const Team& team, const CheckpointManifest& manifest,
                                    const engine::Plan& plan) const;
  // Has `target` check the file, or fetch it from the others that claim it. The last source of a log is the results
  // folder.
  void add_to(Shipment& shipment, const Team& team, HostId target, const StoredFile& file) const;

 private:
  Hosts claimants_;
  std::map<std::string, std::map<HostId, uint64_t>> lengths_;  // By file and holder.
};

}  // namespace simclock::cluster
