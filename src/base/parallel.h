#pragma once

#include <cstddef>
#include <functional>

namespace simclock {

size_t core_count();

// Calls `work` with each number below `count`, on up to `threads` threads, of which the caller's is number 0. Rethrows
// the first failure, after which no more calls begin.
void in_parallel(size_t count, size_t threads, const std::function<void(size_t item, size_t thread)>& work);

// The same for work that only computes, and so gains nothing from more threads than cores.
void compute_in_parallel(size_t count, size_t threads, const std::function<void(size_t item)>& work);

}  // namespace simclock
