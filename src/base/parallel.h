#pragma once

#include <cstddef>
#include <functional>
#include <vector>

namespace simclock {

size_t core_count();

// Calls `work` with each number below `count`, on up to `threads` threads, of which the caller's is number 0. Rethrows
// the first failure, after which no more calls begin.
void in_parallel(size_t count, size_t threads, const std::function<void(size_t item, size_t thread)>& work);

// Gives each task a thread, and rethrows the first failure. With tbb::parallel_invoke, a failure would instead make the
// TBB loops inside the other tasks return with their work undone and no sign of it.
void side_by_side(const std::vector<std::function<void()>>& tasks);

// As in_parallel, for work that only computes, and so gains nothing from more threads than cores.
void compute_in_parallel(size_t count, size_t threads, const std::function<void(size_t item)>& work);

}  // namespace simclock
