#pragma once

// With dozens of guests on a core, each wakes to cold caches and waits for its globals, stack and page tables one miss
// at a time. But they are mostly the same lines every time, and at the same offsets in every guest that runs the
// program. So we watch a few wake-ups, note the lines that recur, and from then on ask for them all at once.
// None of this is in an arena or changes a result.

#include <cstdint>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/translation/observer.h"

namespace simclock::machine::working_set {

// For the first thread of a grant; `cold` if many other guests have run since the last. Returns whether the rest of
// the grant should be shown to a Tracer.
bool on_wake(const AddressSpace& space, int64_t virtual_ns, bool cold);

// Ahead of a wake-up. It does nothing for a program that has not been learnt.
void prefetch_known(uint64_t program_key, Slot slot);

// For tests of observers.
void trace_first_wakes();

class Tracer final : public AddressObserver {
 public:
  explicit Tracer(const AddressSpace& space) : space_(space) {}
  [[nodiscard]] uint32_t surely_wanted() const override;
  void see_steps(std::span<const Step> steps) override;

 private:
  const AddressSpace& space_;
};

}  // namespace simclock::machine::working_set
