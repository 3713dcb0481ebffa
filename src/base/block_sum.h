#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace simclock {

inline constexpr size_t kSummedBytes = 4096;

// Of the first kSummedBytes. It is 0 for zeros, so a hole needs no sum. A file counts as followed by zeros.
uint64_t block_sum(ByteView block);

}  // namespace simclock
