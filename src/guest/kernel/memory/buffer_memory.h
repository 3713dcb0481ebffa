#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "guest/kernel/core/timer.h"

namespace simclock::kernel {

class Kernel;
class Overflow;

// What a guest's pipes and Unix sockets hold together. As on Linux, only the OOM killer limits that.
class BufferMemory final : private Timer {
 public:
  static constexpr uint64_t kBytesForAChannel = 1024;  // An empty pipe or socket.

  // Counts for as long as it lives.
  class Charge {
   public:
    Charge() = default;
    // `outside` of the bytes lie outside the arena.
    Charge(BufferMemory& memory, uint64_t bytes, uint64_t outside = 0);
    Charge(Charge&& other) noexcept { *this = std::move(other); }
    Charge& operator=(Charge&& other) noexcept {
      std::swap(memory_, other.memory_);
      std::swap(bytes_, other.bytes_);
      std::swap(outside_, other.outside_);
      return *this;
    }
    ~Charge();

   private:
    BufferMemory* memory_ = nullptr;
    uint64_t bytes_ = 0;
    uint64_t outside_ = 0;
  };

  explicit BufferMemory(Kernel& kernel);

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t bytes_in_arena() const { return bytes_ - outside_; }
  // Has the guest's limit enforced once the present step has ended, since that may kill the caller.
  void check_soon();
  void check_by(Instant at) { set(std::min(deadline(), at)); }
  // See held_bytes.h.
  std::shared_ptr<Overflow> overflow();
  // The capacities of the pipes that the user has made, added up.
  uint64_t& pipe_pages_of(uint32_t user) { return pipe_pages_[user]; }

 private:
  void on_expiry() override;

  Kernel& kernel_;
  uint64_t bytes_ = 0;
  uint64_t outside_ = 0;
  std::weak_ptr<Overflow> overflow_;
  uint64_t least_since_check_ = 0;
  std::map<uint32_t, uint64_t> pipe_pages_;
};

}  // namespace simclock::kernel
