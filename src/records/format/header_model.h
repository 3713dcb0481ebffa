#pragma once

// Takes a packet's headers apart into what stays the same for a flow, what changes predictably, and a skeleton that
// most packets share. Any bytes at all come back exactly: odd ones just take more room.

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/packet.h"

namespace simclock::records {

// An IP header and a TCP header with the options of a SYN. Longer headers continue in the packet's tail.
inline constexpr size_t kHeadBytes = 60;
using Head = std::array<uint8_t, kHeadBytes>;

// How many of a packet's bytes are IP and TCP, UDP or ICMP headers.
size_t header_length(ByteView packet);

// One direction of a connection, within its destination's stream.
struct FlowKey {
  GuestId source = 0;
  uint32_t protocol = 0;
  std::array<uint8_t, 8> addresses{};
  std::array<uint8_t, 4> ports{};  // Zero unless TCP or UDP.

  bool operator==(const FlowKey&) const = default;
};

enum class HeaderLayout : uint8_t { kOpaque, kIp, kIcmp, kUdp, kTcp };

struct Skeleton {
  Head bytes{};
  uint8_t length = 0;  // Of all the headers.
  HeaderLayout layout = HeaderLayout::kOpaque;
  uint8_t timestamps_at = 0;  // Where a TCP timestamp option's values are; 0 if nowhere.
  uint8_t checksum_stored = 0;

  bool operator==(const Skeleton&) const = default;
  [[nodiscard]] bool is_sane() const;
};
static_assert(sizeof(Skeleton) == 64);

// In host byte order, but for the checksum. Zero where the layout has no such field.
struct HeaderFields {
  uint32_t sequence = 0;
  uint32_t ack = 0;
  uint32_t clock = 0;  // TSval.
  uint32_t echo = 0;   // TSecr.
  uint16_t id = 0;
  uint16_t window = 0;
  uint16_t checksum = 0;
};

// `head` holds the start of the packet's headers, and zeros after them.
FlowKey flow_of(GuestId source, const Head& head, size_t header_length);
HeaderFields take_apart(const Head& head, size_t header_length, size_t packet_size, Skeleton& skeleton);
Head put_together(const Skeleton& skeleton, const FlowKey& flow, const HeaderFields& fields, size_t packet_size);

// How far a TCP segment moves its sender's sequence number.
uint32_t sequence_space(const Skeleton& skeleton, size_t packet_size);

}  // namespace simclock::records
