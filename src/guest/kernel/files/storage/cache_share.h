#pragma once

#include <cstdint>

namespace simclock::kernel {

// One guest's share of the memory in which its worker caches mapped files. No guest can tell what is cached.
class CacheShare {
 public:
  // Under a fifth of the 4 GiB that a core usually has. Behind it lies Linux's own cache, which takes what is free.
  static constexpr uint64_t kWorkersBytes = 768 << 20;

  // Call it in the worker's process, before a guest forks. Later calls do nothing.
  static void prepare();

  // 0 is no limit of the guest's own.
  explicit CacheShare(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // Changed bytes count twice against the guest's own limit, since a checkpoint copies them to its spool.
  [[nodiscard]] bool has_room_for(uint64_t more_bytes, uint64_t changed_bytes = 0) const;
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  void change(uint64_t from_bytes, uint64_t to_bytes);
  void leave_worker() { change(bytes_, 0); }
  // What it has counted was another worker's.
  void forget() { bytes_ = 0; }

 private:
  uint64_t most_bytes_;
  uint64_t bytes_ = 0;
};

}  // namespace simclock::kernel
