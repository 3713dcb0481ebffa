#pragma once

// The worker's side of a VM lives in its slot's arena, as a process guest's kernel does, so a checkpoint only has to
// copy that. It may keep no pointer into the World, and must make whatever the whole worker uses in a WorkerScope.

#include <functional>
#include <memory>

#include "guest/guest.h"

namespace simclock::vm {

// Every call to it is made in the arena's Scope. Its `save` writes only what lies outside the arena.
class HousedGuest : public guest::Guest {
 public:
  // Reads that, once the arena is back.
  virtual void restore(ByteSource& image) = 0;
};

// `make` is called in the Scope.
std::unique_ptr<guest::Guest> house(uint32_t slot, const std::function<HousedGuest*()>& make);
std::unique_ptr<guest::Guest> rehouse(uint32_t slot, ByteSource& image);

}  // namespace simclock::vm
