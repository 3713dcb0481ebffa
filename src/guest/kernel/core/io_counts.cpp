#include "guest/kernel/core/io_counts.h"

#include <algorithm>
#include <functional>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

IoCounts sum_of(const IoCounts& one, const IoCounts& other) {
  IoCounts sum{};
  std::ranges::transform(one, other, sum.begin(), std::plus{});
  return sum;
}

void count_io(Thread& thread, IoCount what, uint64_t amount) {
  thread.io[what] += amount;
  thread.process().io[what] += amount;
}

void count_io(Kernel& kernel, IoCount what, uint64_t amount) {
  if (!kernel.scheduler().idle()) {
    count_io(kernel.scheduler().current(), what, amount);
  }
}

}  // namespace simclock::kernel
