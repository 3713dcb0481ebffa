#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/packet.h"
#include "tcp/sequence.h"

namespace simclock::tcp {

enum Flag : uint8_t { kFin = 1, kSyn = 2, kRst = 4, kPsh = 8, kAck = 16, kUrg = 32, kEce = 64, kCwr = 128 };

// The two low bits of the IP header's type of service.
enum class Ecn : uint8_t { kNotCapable = 0, kCapable1 = 1, kCapable = 2, kCongested = 3 };

inline constexpr size_t kHeaderBytes = 20;
inline constexpr size_t kTimestampOptionBytes = 12;
inline constexpr size_t kMaxSackBlocks = 4;
inline constexpr uint8_t kNoWindowScale = 0xff;
// What every peer can take (RFC 9293).
inline constexpr uint16_t kDefaultSegmentSize = 536;

// The SACK option, with its padding.
inline constexpr uint32_t kSackHeaderBytes = 4;
inline constexpr uint32_t kSackBlockBytes = 8;
constexpr uint32_t sack_option_bytes(uint32_t blocks) {
  return blocks == 0 ? 0 : kSackHeaderBytes + blocks * kSackBlockBytes;
}

// A segment's fields. It does not own its payload.
struct Segment {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  Sequence sequence;
  Sequence acknowledgement;
  uint16_t window = 0;
  uint16_t urgent_pointer = 0;  // Only in segments that arrive.
  uint8_t flags = 0;
  Ecn ecn = Ecn::kNotCapable;  // Travels in the IP header, so the caller copies it from and to there.

  uint16_t mss = 0;  // 0: not offered.
  uint8_t window_scale = kNoWindowScale;
  bool sack_permitted = false;
  bool has_timestamps = false;
  uint8_t sack_count = 0;
  uint32_t timestamp = 0;
  uint32_t timestamp_echo = 0;
  std::array<Range, kMaxSackBlocks> sacks;

  ByteView payload;
  ByteView payload_rest;  // Only in segments that we send: where a payload wraps round its buffer.

  [[nodiscard]] bool has(uint8_t any_of) const { return (flags & any_of) != 0; }
  [[nodiscard]] uint32_t payload_size() const { return payload.size() + payload_rest.size(); }
  [[nodiscard]] Sequence end() const { return sequence + payload_size() + has(kSyn) + has(kFin); }
  // Header, options and payload.
  [[nodiscard]] size_t wire_size() const;
};

// Reads an IP packet's payload. Gives nothing if the header is malformed. It does not look at the checksum.
std::optional<Segment> parse_segment(ByteView bytes, Ecn ecn = Ecn::kNotCapable);
// Fills `to`, which is wire_size() bytes long, checksum included.
void write_segment(const Segment& segment, Ipv4Address source, Ipv4Address destination, MutableByteView to);
// The same without the payload, for which `to` has no room. The checksum is as if that were all zeros.
void write_header(const Segment& segment, Ipv4Address source, Ipv4Address destination, MutableByteView to);

// The answer to a segment that no connection wants, ports included. A reset gets none.
std::optional<Segment> reset_for(const Segment& unwanted);

}  // namespace simclock::tcp
