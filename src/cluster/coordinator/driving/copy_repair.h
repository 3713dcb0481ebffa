#pragma once

// Gives an ended run its copies back. Its files never change and the ledger has their checksums, so this needs no
// epoch, no majority and no particular build.

#include <stop_token>

#include "cluster/coordinator/hosts/contact.h"

namespace simclock::cluster {

// By a file's name: the hosts that have a sound copy.
using Holders = std::map<std::string, Hosts>;

// Among hosts that are equally safe, the one with the highest makes a further copy, and is the first to give one up.
uint64_t rank_for_copy(const StoredFile& file, HostId host);

class CopyRepair {
 public:
  // `contacts` need not be connected any more.
  CopyRepair(const Ledger& ledger, const AddressBook& hosts, const std::vector<Contact>& contacts, Hosts answering);

  // The members that answer, and know of the run's end.
  [[nodiscard]] const Hosts& candidates() const { return candidates_; }
  // Damaged copies are then only replaced where they lie.
  void place_no_copies() { places_copies_ = false; }
  // For work that no user waits for.
  void make_unhurried(std::stop_token stop) { stop_ = std::move(stop); }

  // Adds to `holders`, and returns what it has added.
  Holders repair(const std::vector<ContentId>& sent, Holders& holders);
  // Those of `hosts` that have just read the file whole, and synced it.
  [[nodiscard]] Hosts prove(const StoredFile& file, const Hosts& hosts) const;

 private:
  struct Need {
    StoredFile file;
    Hosts keepers;  // Each should have a copy.
    Hosts sources;  // Each may be able to give one, if only by its parity.
    Hosts tried;
  };
  using Orders = std::map<HostId, std::vector<MendCall::File>>;

  [[nodiscard]] std::vector<Need> list_needs(const std::vector<ContentId>& sent, const Holders& holders) const;
  [[nodiscard]] Hosts choose_makers(const Need& need, const Hosts& sound) const;
  // Leaves out the hosts that do not answer.
  [[nodiscard]] std::map<HostId, SoundCopies> send(const Orders& orders) const;

  const Ledger& ledger_;
  const AddressBook& hosts_;
  const std::vector<Contact>& contacts_;
  Hosts answering_;
  Hosts candidates_;
  bool places_copies_ = true;
  std::optional<std::stop_token> stop_;
};

}  // namespace simclock::cluster
