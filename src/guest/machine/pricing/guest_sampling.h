#pragma once

#include "guest/machine/chores.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/miss_prices.h"

namespace simclock::machine {

// What the samplers of one guest's threads share.
struct GuestSampling {
  MissPrices prices;
  Range vdso;
  Chores& chores;
};

}  // namespace simclock::machine
