#pragma once

#include <fmt/core.h>

#include <string>

#include "base/fields.h"
#include "base/time.h"

namespace simclock::cluster {

// A part of a host has work to do and is getting nowhere, though its agent answers. A host repeats this several times
// a second for as long as it lasts.
struct Stall {
  enum class Part : uint8_t {
    kWorker,  // Or a process of its guests. Starting it again may help.
    kAgent,   // Its disk or its relay.
  };
  Part part = Part::kWorker;
  std::string what;
  Duration lasting{};

  [[nodiscard]] std::string describe() const {
    return fmt::format("{} has stood still for {:.3g} s", what, in_seconds(lasting));
  }
  SIMCLOCK_FIELDS(part, what, lasting)
};

}  // namespace simclock::cluster
