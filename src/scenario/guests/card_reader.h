#pragma once

#include <map>

#include "scenario/guests/members.h"
#include "scenario/guests/router_picker.h"
#include "scenario/network/link_patch.h"

namespace simclock::scenario {

// The `access` of a guest or a card, and its uplink if that differs.
std::pair<LinkSpec, std::optional<LinkSpec>> read_access(const Field& owner, const LinkPatch& link_defaults);

// Reads guests' `cards` into a scenario.
class CardReader {
 public:
  CardReader(const Topology& topology, const LinkPatch& link_defaults, Scenario& scenario)
      : topology_(topology), link_defaults_(link_defaults), scenario_(scenario) {}

  // For the guest that is about to be added, which is number `index` of `count` in its group.
  void read(const Field& settings, const Guest& guest, int64_t index, int64_t count, bool are_its_own);
  // Once all guests are read: gives out the addresses that are not written, and refuses cards that no route joins.
  void finish();
  // Once events have given out theirs too: refuses a first card's address within a subnet.
  void check_first_addresses() const;

 private:
  struct Notes {
    Field written;  // For messages only: its scope is gone.
    RouterPicker picker;
    bool has_addresses = false;
  };

  uint32_t subnet_named(const Field& entry);
  void read_address(const Field& written, Card& card);
  void give_out_addresses();
  void check_subnets() const;

  const Topology& topology_;
  const LinkPatch& link_defaults_;
  Scenario& scenario_;
  std::vector<Notes> subnets_;
  std::vector<Field> written_;                                                 // By card.
  std::map<std::pair<std::string, uint32_t>, std::vector<RouterId>> routers_;  // By group and subnet.
  std::map<uint32_t, std::string> owners_;                                     // By address.
};

}  // namespace simclock::scenario
