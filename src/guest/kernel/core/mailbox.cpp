#include "guest/kernel/core/mailbox.h"

#include <algorithm>

#include "base/buffer_page.h"

namespace simclock::kernel {

void ByteQueue::pop(size_t count) {
  head_ += count;
  if (head_ == tail_) {
    recent_size_ = std::max(tail_, recent_size_ / 2);
    head_ = tail_ = 0;
    bytes_.reset();
  }
}

void ByteQueue::make_room(size_t count) {
  constexpr size_t kLeastCapacity = 2 << 10;
  const size_t used = size();
  if (2 * (used + count) <= bytes_.size()) {
    std::memmove(bytes_.data(), front(), used);
    head_ = 0;
    tail_ = used;
  } else {
    move_into(Buffer(std::max({kLeastCapacity, recent_size_, used + used / 2 + count})));
  }
}

void ByteQueue::move_into(Buffer other) {
  std::copy_n(front(), size(), other.data());
  bytes_ = std::move(other);
  tail_ -= std::exchange(head_, 0);
}

MutableByteView Outbox::add(const Header& header) {
  uint8_t* room = queue_.push(sizeof header + header.size);
  std::memcpy(room, &header, sizeof header);
  return {room + sizeof header, header.size};
}

void Outbox::add(Header header, ByteView contents) {
  header.size = contents.size();
  copy_bytes(contents, add(header).data());
}

MutableByteView Outbox::add_packet(Instant sent, Instant departed, size_t size) {
  return add({.at = sent, .departed = departed, .size = static_cast<uint32_t>(size), .kind = Kind::kPacket});
}

MutableByteView Outbox::add_held_packet(Instant sent, Instant departed, size_t header_bytes, const HeldBytes& payload) {
  const auto size = static_cast<uint32_t>(sizeof payload + header_bytes);
  uint8_t* room = add({.at = sent, .departed = departed, .size = size, .kind = Kind::kHeldPacket}).data();
  return {copy_bytes(bytes_of(payload), room), header_bytes};
}

void Outbox::add_output(Instant at, guest::OutputStream stream, ByteView text) {
  add({.at = at, .kind = Kind::kOutput, .stream = stream}, text);
  full_at_ = stream == guest::OutputStream::kStrace ? 1 : full_at_;
}

void Outbox::add_note(Instant at, std::string_view text) { add({.at = at, .kind = Kind::kNote}, as_view(text)); }

void Outbox::add_settled(Instant at) { add({.at = at, .kind = Kind::kSettled}); }

void Outbox::add_failure(Instant at, std::string_view reason) {
  add({.at = at, .kind = Kind::kFailure}, as_view(reason));
}

void Outbox::drain(guest::Sink& sink) {
  full_at_ = kFullBytes;
  while (!queue_.empty()) {
    const auto header = load<Header>(queue_.front());
    const ByteView contents{queue_.front() + sizeof header, header.size};
    switch (header.kind) {
      case Kind::kPacket:
        sink.transmit(header.at, header.departed, contents);
        break;
      case Kind::kHeldPacket:
        sink.transmit_held(header.at, header.departed, contents.subspan(sizeof(HeldBytes)),
                           load<HeldBytes>(contents.data()));
        break;
      case Kind::kOutput:
        sink.output(header.at, header.stream, contents);
        break;
      case Kind::kNote:
        sink.note(header.at, as_text(contents));
        break;
      case Kind::kSettled:
        sink.settled(header.at);
        break;
      case Kind::kFailure:
        sink.failed(header.at, as_text(contents));
        break;
    }
    queue_.pop(sizeof header + header.size);
  }
}

}  // namespace simclock::kernel
