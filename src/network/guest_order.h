#pragma once

#include <vector>

#include "base/fields.h"
#include "scenario/cards.h"

namespace simclock::network {

// A card's position in the GuestOrder. A guest's is that of its first card.
using Rank = uint32_t;

// The guests in a row, such that those that are close in latency stand together (the leaves of a single-linkage tree).
// A stretch of the row is a good worker, and a router sends a stretch of the row the same way.
struct GuestOrder {
  std::vector<GuestId> guests;  // By rank.
  std::vector<Rank> ranks;      // By card.
  // By rank. Any two guests are at least as far apart as the widest gap between them in the row.
  std::vector<Duration> gap_before;
  // The further cards stand after all guests, by router. These two are by rank, from there on.
  std::vector<scenario::CardId> further_cards;
  std::vector<Rank> ranks_of_owners;

  [[nodiscard]] Rank card_count() const { return ranks.size(); }
  [[nodiscard]] scenario::CardId card_at(Rank rank) const {
    return rank < guests.size() ? guests[rank] : further_cards[rank - guests.size()];
  }
  [[nodiscard]] Rank rank_of_owner(Rank rank) const {
    return rank < guests.size() ? rank : ranks_of_owners[rank - guests.size()];
  }
  [[nodiscard]] GuestId guest_at(Rank rank) const { return guests[rank_of_owner(rank)]; }
  SIMCLOCK_FIELDS(guests, ranks, gap_before, further_cards, ranks_of_owners)
};

GuestOrder order_guests(const scenario::Scenario& scenario);

}  // namespace simclock::network
