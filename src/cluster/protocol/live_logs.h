#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Follows each growing log of an epoch through three steps: written by its owner, copied by the owner's partner, and
// read by the coordinator. Only what has passed all three may go into a ledger.
class LiveLogs {
 public:
  explicit LiveLogs(Team& team) : team_(team) {}

  void on_logged(HostId owner, const StoredFile& log);
  // A ledger in the log ends there.
  void on_noted(HostId owner, uint64_t length);
  // Returns the log's owner, if the answer is about one.
  std::optional<HostId> on_obtained(HostId host, const Obtained& answer);
  void on_gathered(const Gathered& gathered);

  // Asks for whatever step is due. Reading must wait until what came before this epoch has been read.
  void advance(bool may_gather);

  // The host is no longer a member, so the logs that it copied need another partner.
  void replace_partner(HostId host);
  // Whether all that was ever on two hosts is on two members.
  [[nodiscard]] bool recopied() const;

  [[nodiscard]] bool have_notes_copied() const;
  [[nodiscard]] bool have_notes_gathered() const;

  [[nodiscard]] std::vector<StoredFile> secured() const;
  // Of each log.
  [[nodiscard]] std::map<std::string, Hosts> keepers() const;

 private:
  struct Log {
    StoredFile written;
    uint64_t noted_until = 0;
    std::optional<HostId> partner;
    uint64_t once_copied = 0;  // By an earlier partner.
    StoredFile copying;
    Delivery delivery;
    StoredFile copied;
    bool gathering = false;
    StoredFile gathered;
  };

  void copy(HostId owner, Log& log);

  Team& team_;
  std::map<HostId, Log> logs_;
};

}  // namespace simclock::cluster
