#pragma once

#include <span>

#include "scenario/scenario.h"

namespace simclock::scenario {

// A guest's first card has the guest's own id. Those of Scenario::cards follow, in their order.
using CardId = uint32_t;

// With its first.
inline constexpr size_t kMaxCardsOfGuest = 4;

// All of a scenario's network cards, first and further ones alike.
class Cards {
 public:
  explicit Cards(const Scenario& scenario) : scenario_(scenario), guests_(scenario.guests.size()) {}

  [[nodiscard]] CardId count() const { return guests_ + scenario_.cards.size(); }
  [[nodiscard]] bool is_first(CardId card) const { return card < guests_; }
  [[nodiscard]] const Card& further(CardId card) const { return scenario_.cards[card - guests_]; }

  [[nodiscard]] std::span<const Card> further_of(GuestId guest) const {
    return {std::ranges::lower_bound(scenario_.cards, guest, {}, &Card::guest),
            std::ranges::upper_bound(scenario_.cards, guest, {}, &Card::guest)};
  }
  [[nodiscard]] CardId id_of(const Card& card) const { return guests_ + (&card - scenario_.cards.data()); }
  // Its first comes first.
  [[nodiscard]] std::vector<CardId> all_of(GuestId guest) const {
    std::vector<CardId> all{guest};
    for (const Card& card : further_of(guest)) {
      all.push_back(id_of(card));
    }
    return all;
  }
  // Its place among those.
  [[nodiscard]] size_t number_of(CardId card) const {
    return is_first(card) ? 0 : 1 + (&further(card) - further_of(guest_of(card)).data());
  }
  // The card of that guest by which a packet for the address leaves or arrives. Nothing if the address is in a subnet
  // that the guest is not on.
  [[nodiscard]] std::optional<CardId> for_address(GuestId guest, Ipv4Address address) const {
    const auto subnet = std::ranges::find_if(scenario_.subnets, [&](const Subnet& each) { return each.has(address); });
    if (subnet == scenario_.subnets.end()) {
      return guest;
    }
    const std::span<const Card> cards = further_of(guest);
    const auto card = std::ranges::find(cards, subnet - scenario_.subnets.begin(), &Card::subnet);
    return card == cards.end() ? std::nullopt : std::optional(id_of(*card));
  }

  [[nodiscard]] GuestId guest_of(CardId card) const { return is_first(card) ? card : further(card).guest; }
  [[nodiscard]] const std::string& name_of(CardId card) const {
    return is_first(card) ? scenario_.guests[card].name : further(card).name;
  }
  [[nodiscard]] RouterId router_of(CardId card) const {
    return is_first(card) ? scenario_.guests[card].router : further(card).router;
  }
  // As they are at the start.
  [[nodiscard]] const LinkSpec& downlink(CardId card) const {
    return is_first(card) ? scenario_.guests[card].access : further(card).access;
  }
  [[nodiscard]] const LinkSpec& uplink(CardId card) const {
    return unequal_uplink(card) ? *unequal_uplink(card) : downlink(card);
  }
  [[nodiscard]] const std::optional<LinkSpec>& unequal_uplink(CardId card) const {
    return is_first(card) ? scenario_.guests[card].unequal_uplink : further(card).unequal_uplink;
  }
  [[nodiscard]] const std::optional<LinkSpec>& fastest_access(CardId card) const {
    return is_first(card) ? scenario_.guests[card].fastest_access : further(card).fastest_access;
  }

  // What the keys of a SettingsChange begin with, if they are about its link.
  [[nodiscard]] std::string key_of_link(CardId card) const {
    return is_first(card) ? "access." : key_of_link(scenario_.subnets[further(card).subnet]);
  }
  static std::string key_of_link(const Subnet& subnet) { return "cards." + subnet.name + ".access."; }

 private:
  const Scenario& scenario_;
  GuestId guests_;
};

}  // namespace simclock::scenario
