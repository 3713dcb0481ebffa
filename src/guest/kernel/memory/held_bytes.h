#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "guest/kernel/files/storage/scratch_file.h"
#include "guest/kernel/memory/buffer_memory.h"

namespace simclock::kernel {

// A scratch file for the bytes of pipes and Unix sockets that do not lie in the arena. It lasts while it holds any.
class Overflow {
 public:
  explicit Overflow(ScratchFolder& folder) : file_(folder) {}

  // Gives their place.
  uint64_t add(ByteView bytes);
  void remove(uint64_t place, size_t size);
  // Good until the next call.
  ByteView read(uint64_t place, size_t size);

 private:
  ScratchFile file_;
  uint64_t end_ = 0;
  std::map<size_t, std::vector<uint64_t>> free_places_;  // By their room.
  Bytes last_read_;
};

// A page of a pipe, or a message of a Unix socket. The arena is smaller than a guest's memory may be, so once many wait
// there, further ones go to the Overflow. No guest can tell.
class HeldBytes {
 public:
  // `cost` is what Linux would charge.
  HeldBytes(BufferMemory& memory, Bytes bytes, uint64_t cost);
  HeldBytes(HeldBytes&&) = default;
  // The old bytes go with `other`.
  HeldBytes& operator=(HeldBytes&& other) noexcept;
  ~HeldBytes();

  [[nodiscard]] size_t size() const { return size_; }
  // Good until the next call on any of the guest's.
  [[nodiscard]] ByteView view() const { return overflow_ ? overflow_->read(place_, size_) : ByteView(bytes_); }
  // Only to be assigned to, afterwards.
  Bytes take();

 private:
  BufferMemory::Charge charge_;
  Bytes bytes_;
  std::shared_ptr<Overflow> overflow_;
  uint64_t place_ = 0;
  size_t size_;
};

}  // namespace simclock::kernel
