#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Follows each growing log of an epoch through three steps: written by its owner, copied by the owner's partners, and
// read by the coordinator. Only what has passed all three may go into a ledger.
// What is called for each message looks only at the logs that have news, since there may be a thousand.
class LiveLogs {
 public:
  using Lengths = std::map<HostId, uint64_t>;  // By owner.

  LiveLogs(Team& team, Instant epoch_from) : team_(team), epoch_from_(epoch_from) {}

  void on_logged(HostId owner, const StoredFile& log);
  // A ledger in the log ends there.
  void on_noted(HostId owner, uint64_t length);
  // Returns the log's owner, if the answer is about one.
  std::optional<HostId> on_obtained(HostId host, const Obtained& answer);
  void on_gathered(const Gathered& gathered);

  // Asks for whatever step is due. Reading must wait until what came before this epoch has been read.
  void advance(bool may_gather);

  // After the members have changed. A log gets more partners if its copies would then lie further apart.
  void review_partners();
  // Whether all that was ever copied has all its copies on members.
  [[nodiscard]] bool recopied() const { return recopying_.empty(); }

  [[nodiscard]] bool have_notes_copied() const { return with_uncopied_notes_.empty(); }
  [[nodiscard]] bool have_notes_gathered() const;

  [[nodiscard]] Lengths written() const;
  [[nodiscard]] bool have_secured(const Lengths& lengths) const;
  [[nodiscard]] std::vector<StoredFile> secured() const;
  [[nodiscard]] std::map<HostId, std::vector<StoredFile>> secured_by_keeper() const;
  // Of each log.
  [[nodiscard]] std::map<std::string, Hosts> keepers() const;
  // The keepers of one of those files that no other host can have. None if there is no such file.
  [[nodiscard]] Hosts sole_keepers_of_one(const std::vector<StoredFile>& secured) const;

 private:
  struct Log {
    StoredFile written;
    uint64_t noted_until = 0;
    Hosts partners;
    uint64_t once_asked = 0;   // Of earlier partners.
    uint64_t once_copied = 0;  // By them.
    StoredFile copying;
    Delivery delivery;
    StoredFile copied;
    bool gathering = false;
    StoredFile gathered;
  };

  [[nodiscard]] Hosts keepers_of(HostId owner) const;
  void copy(HostId owner, Log& log);

  Team& team_;
  Instant epoch_from_;
  std::map<HostId, Log> logs_;
  std::map<uint64_t, HostId> owner_by_delivery_;
  // All three are of owners.
  Hosts with_news_;
  Hosts recopying_;
  Hosts with_uncopied_notes_;
};

}  // namespace simclock::cluster
