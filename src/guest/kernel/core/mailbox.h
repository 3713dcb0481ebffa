#pragma once

// What passes between a guest and its worker. It waits in the arena, because the kernel may be running in another host
// process than the worker's.

#include <cstdint>
#include <string_view>

#include "base/buffer.h"
#include "base/bytes.h"
#include "base/time.h"
#include "guest/guest.h"

namespace simclock::kernel {

// A queue of bytes in one block, which it has only while it is not empty.
class ByteQueue {
 public:
  [[nodiscard]] bool empty() const { return head_ == tail_; }
  [[nodiscard]] size_t size() const { return tail_ - head_; }
  [[nodiscard]] const uint8_t* front() const { return bytes_.data() + head_; }
  uint8_t* front() { return bytes_.data() + head_; }

  uint8_t* push(size_t count) {
    if (count > bytes_.size() - tail_) {
      make_room(count);
    }
    tail_ += count;
    return bytes_.data() + tail_ - count;
  }
  void pop(size_t count);
  // Gives up a large block that is mostly empty, so that the next guest can use it while it is still in the cache.
  void shed() {
    if (bytes_.size() >= kLeastShed && bytes_.size() >= 4 * size()) [[unlikely]] {
      recent_size_ = std::max(tail_, recent_size_ / 2);
      move_into(Buffer(size()));
    }
  }

 private:
  static constexpr size_t kLeastShed = 16 << 10;

  void make_room(size_t count);
  void move_into(Buffer other);

  Buffer bytes_;
  size_t head_ = 0;
  size_t tail_ = 0;
  size_t recent_size_ = 0;  // What the next block should hold, so that a busy queue need not grow each time.
};

// What the guest has produced in this grant, for its Sink.
class Outbox {
 public:
  MutableByteView add_packet(Instant sent, Instant departed, size_t size);
  // Gives room for the headers.
  MutableByteView add_held_packet(Instant sent, Instant departed, size_t header_bytes, const HeldBytes& payload);
  void add_output(Instant at, guest::OutputStream stream, ByteView text);
  void add_note(Instant at, std::string_view text);
  void add_settled(Instant at);
  void add_failure(Instant at, std::string_view reason);

  // A long grant stops for a drain when this is so, to keep the arena small. A traced call is handed over at once,
  // since the guest may never get to another.
  [[nodiscard]] bool full() const { return queue_.size() >= full_at_; }
  void drain(guest::Sink& sink);

 private:
  static constexpr size_t kFullBytes = 64 << 10;

  enum class Kind : uint8_t { kPacket, kHeldPacket, kOutput, kNote, kSettled, kFailure };
  struct Header {
    Instant at;
    Instant departed;
    uint32_t size;
    Kind kind;
    guest::OutputStream stream;
  };
  MutableByteView add(const Header& header);
  void add(Header header, ByteView contents);

  ByteQueue queue_;
  size_t full_at_ = kFullBytes;
};

}  // namespace simclock::kernel
