#pragma once

#include "cluster/protocol/stock_book.h"

namespace simclock::cluster {

enum class PresentGuests : uint8_t { kGo, kStay };

// Adds to `request` the room that `members` have, the guests' sizes, and who holds which packs of `manifest`.
void describe_room(engine::PlanRequest& request, const Hosts& members, const StockBook& stocks,
                   const CheckpointManifest& manifest, size_t guests, PresentGuests present = PresentGuests::kGo);

}  // namespace simclock::cluster
