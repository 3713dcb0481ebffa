#pragma once

// A function that the program defines takes the place of a shared library's, for the other libraries too.

#include <dlfcn.h>

#include "schedules/world/world.h"

namespace simclock::schedules {

// Each of these functions takes and gives only whole registers, so one type does for all.
using AnyCall = long (*)(long, long, long, long, long, long);

inline long with_errno(long result) {
  constexpr long kLargestError = 4095;
  if (result < 0 && result >= -kLargestError) {
    errno = static_cast<int>(-result);
    return -1;
  }
  return result;
}

// For those that give a pointer.
inline long null_with(int error) {
  errno = error;
  return 0;
}

}  // namespace simclock::schedules

#define SIMCLOCK_FAKE_IF(is_ours, name, ...)                                     \
  static long fake_##name(__VA_ARGS__);                                          \
  long entry_##name(long, long, long, long, long, long) asm(#name);              \
  long entry_##name(long first, long b, long c, long d, long e, long f) {        \
    if (is_ours) {                                                               \
      void* volatile fake = reinterpret_cast<void*>(&fake_##name);               \
      return with_errno(reinterpret_cast<AnyCall>(fake)(first, b, c, d, e, f));  \
    }                                                                            \
    static const auto real = reinterpret_cast<AnyCall>(dlsym(RTLD_NEXT, #name)); \
    return real(first, b, c, d, e, f);                                           \
  }                                                                              \
  static long fake_##name(__VA_ARGS__)

// Begins the definition of `name` for the world's threads. It returns a negative errno where `name` gives -1.
#define SIMCLOCK_FAKE(name, ...) SIMCLOCK_FAKE_IF(Scheduler::is_running(), name, __VA_ARGS__)
// The same, for calls whose first argument is one of the world's descriptors.
#define SIMCLOCK_FAKE_ON_DESCRIPTOR(name, ...) \
  SIMCLOCK_FAKE_IF(static_cast<int>(first) >= World::kFirstDescriptor, name, __VA_ARGS__)
