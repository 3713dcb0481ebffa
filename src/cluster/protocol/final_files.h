#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// The runners' outcomes in one epoch, until the packs and catalogs of their guests' files have all their copies.
class FinalFiles {
 public:
  explicit FinalFiles(Team& team) : team_(team) {}

  // The host has synced the outcome's files.
  void on_done(HostId host, const Outcome& outcome);
  // Returns the files' owner, if the answer is about them.
  std::optional<HostId> on_obtained(HostId host, const Obtained& answer);
  // After the members have changed. No ledger may name the files yet.
  void copy_again();

  [[nodiscard]] size_t hosts_done() const { return shares_.size(); }
  [[nodiscard]] uint64_t bytes() const;
  // A host that had no room for its copies.
  [[nodiscard]] Hosts refused_by() const;
  // Once every runner is done, and every file has its copies.
  [[nodiscard]] std::optional<Outcome> joint_outcome() const;

 private:
  struct Share {
    Outcome outcome;
    Delivery delivery;
  };

  void copy(HostId owner, Share& share);

  Team& team_;
  std::map<HostId, Share> shares_;
};

}  // namespace simclock::cluster
