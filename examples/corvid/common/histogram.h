#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdio>

#include "common/clock.h"

namespace corvid {

// Latencies to within 3%, in a few kilobytes however long the run is.
class Histogram {
 public:
  void add(Duration latency) {
    const auto nanoseconds = std::min(static_cast<uint64_t>(latency.count()), kLongest);
    const int shift = std::max<int>(std::bit_width(nanoseconds), kPrecisionBits + 1) - (kPrecisionBits + 1);
    Bucket& bucket = buckets_[(static_cast<uint64_t>(shift) << kPrecisionBits) + (nanoseconds >> shift)];
    bucket.mean += (nanoseconds - bucket.mean) / ++bucket.count;
    ++total_;
    most_ = std::max(most_, nanoseconds);
  }

  [[nodiscard]] uint64_t total() const { return total_; }

  void print(const char* name) const {
    if (total_ > 0) {
      std::printf("%s count=%lu p50_us=%.1f p90_us=%.1f p99_us=%.1f p99.9_us=%.1f max_us=%.1f\n", name, total_,
                  microseconds_at(0.5), microseconds_at(0.9), microseconds_at(0.99), microseconds_at(0.999),
                  most_ / 1e3);
    }
  }

  [[nodiscard]] double microseconds_at(double fraction) const {
    const Bucket* bucket = buckets_.data();
    for (uint64_t seen = bucket->count; seen < fraction * total_; seen += bucket->count) {
      ++bucket;
    }
    return bucket->mean / 1e3;
  }

 private:
  // A bucket's mean stands for it, where its middle could be less than any latency that the network allows.
  struct Bucket {
    uint32_t count;
    float mean;
  };

  static constexpr int kPrecisionBits = 5;
  static constexpr int kRangeBits = 40;
  static constexpr uint64_t kLongest = (uint64_t{1} << kRangeBits) - 1;

  uint64_t total_ = 0;
  uint64_t most_ = 0;
  std::array<Bucket, (kRangeBits - kPrecisionBits + 1) << kPrecisionBits> buckets_{};
};

}  // namespace corvid
