#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Who says that they have which file, or has been told to get it. A claim only tells others where to look: a copy
// counts once its host has checked it against the checksum.
class Holdings {
 public:
  void claim(HostId host, const Inventory& inventory);
  void claim(HostId host, const StoredFile& file);
  void claim(const Shipment& shipment);
  void forget(HostId host);
  void forget(const Shipment& shipment);
  void forget_all_but(const std::vector<StoredFile>& files);

  [[nodiscard]] std::vector<HostId> holders(const StoredFile& file) const;
  [[nodiscard]] uint64_t bytes_on(HostId host) const;
  [[nodiscard]] std::optional<std::string> first_unclaimed(const History& history) const;

  // The size of each guest in the checkpoint, and where its packs lie.
  [[nodiscard]] BulkByGuest bulk_in(const CheckpointManifest& manifest) const;
  // What each host must have before its workers can restore `manifest` under `plan`.
  [[nodiscard]] Shipment to_restore(const Team& team, const CheckpointManifest& manifest, const engine::Plan& plan,
                                    WallTime now) const;
  // Has `target` get the file from its other holders.
  void add_to(Shipment& shipment, const Team& team, HostId target, const StoredFile& file, WallTime now) const;

 private:
  void forget(HostId host, const std::string& name);

  std::map<std::string, std::map<HostId, uint64_t>> lengths_;  // By file.
  std::map<HostId, uint64_t> bytes_;
};

// The hosts whose guests need each pack.
std::map<engine::PackId, Hosts> readers_of_packs(const CheckpointManifest& manifest, const engine::Plan& plan);

}  // namespace simclock::cluster
