#pragma once

#include "guest/vm/linux/board/wire.h"
#include "scenario/profile.h"

namespace simclock::vm {

// A process guest's prices for its kernel's work, in the picoseconds in which a VM's kernel takes them.
class KernelPrices {
 public:
  explicit KernelPrices(const scenario::Profile& profile);

  [[nodiscard]] const simclock_prices& fixed() const { return fixed_; }
  [[nodiscard]] uint64_t of_call(uint64_t number) const;

 private:
  scenario::Profile profile_;
  simclock_prices fixed_;
};

}  // namespace simclock::vm
