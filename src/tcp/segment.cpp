#include "tcp/segment.h"

#include <netinet/in.h>

#include <algorithm>
#include "base/checksum.h"

namespace simclock::tcp {
namespace {

enum OptionKind : uint8_t {
  kEndOfOptions = 0,
  kPadding = 1,
  kMssOption = 2,
  kWindowScaleOption = 3,
  kSackPermittedOption = 4,
  kSackOption = 5,
  kTimestampOption = 8,
};

constexpr size_t kChecksumOffset = 16;
constexpr uint8_t kMaxWindowScale = 14;

uint16_t read16(const uint8_t* from) { return ntohs(load<uint16_t>(from)); }
uint32_t read32(const uint8_t* from) { return ntohl(load<uint32_t>(from)); }

[[gnu::always_inline]] inline void read_option(uint8_t kind, ByteView value, Segment& segment) {
  if (kind == kTimestampOption && value.size() == 8) {
    segment.has_timestamps = true;
    segment.timestamp = read32(value.data());
    segment.timestamp_echo = read32(&value[4]);
  } else if (kind == kSackOption && value.size() % 8 == 0) {
    segment.sack_count = std::min(value.size() / 8, kMaxSackBlocks);
    for (size_t i = 0; i < segment.sack_count; ++i) {
      segment.sacks[i] = {{read32(&value[i * 8])}, {read32(&value[i * 8 + 4])}};
    }
  } else if (kind == kMssOption && value.size() == 2) {
    segment.mss = read16(value.data());
  } else if (kind == kWindowScaleOption && value.size() == 1) {
    segment.window_scale = std::min(value[0], kMaxWindowScale);
  } else if (kind == kSackPermittedOption && value.empty()) {
    segment.sack_permitted = true;
  }
}

// As on Linux, a malformed option ends the list but does not spoil the segment.
void read_options(ByteView options, Segment& segment) {
  constexpr uint32_t kUsualStart = kPadding << 24 | kPadding << 16 | kTimestampOption << 8 | 10;
  if (options.size() >= kTimestampOptionBytes && read32(options.data()) == kUsualStart) [[likely]] {
    read_option(kTimestampOption, options.subspan(4, 8), segment);
    options = options.subspan(kTimestampOptionBytes);
  }
  while (!options.empty() && options[0] != kEndOfOptions) {
    if (options[0] == kPadding) {
      options = options.subspan(1);
      continue;
    }
    if (options.size() < 2 || options[1] < 2 || options[1] > options.size()) {
      return;
    }
    read_option(options[0], options.subspan(2, options[1] - 2), segment);
    options = options.subspan(options[1]);
  }
}

// It sums as it goes, since reading back what has just been written in smaller pieces stalls the core.
class Writer {
 public:
  Writer(uint8_t* to, uint32_t sum) : to_(to), sum_(sum) {}

  void word(uint32_t value) {
    sum_ += htonl(value);
    to_ = copy_bytes(bytes_of(htonl(value)), to_);
  }
  void halves(uint16_t first, uint16_t second) { word(uint32_t{first} << 16 | second); }
  void bytes(uint8_t first, uint8_t second, uint8_t third, uint8_t fourth) {
    halves(first << 8 | second, third << 8 | fourth);
  }
  [[nodiscard]] uint16_t checksum() const { return checksum_finish(checksum_fold(sum_)); }

 private:
  uint8_t* to_;
  uint64_t sum_;
};

// In Linux's order and with its padding.
void write_options(const Segment& segment, Writer& writer) {
  if (segment.mss != 0) {
    writer.halves(kMssOption << 8 | 4, segment.mss);
  }
  if (segment.has_timestamps) {
    segment.sack_permitted ? writer.bytes(kSackPermittedOption, 2, kTimestampOption, 10)
                           : writer.bytes(kPadding, kPadding, kTimestampOption, 10);
    writer.word(segment.timestamp);
    writer.word(segment.timestamp_echo);
  } else if (segment.sack_permitted) {
    writer.bytes(kPadding, kPadding, kSackPermittedOption, 2);
  }
  if (segment.window_scale != kNoWindowScale) {
    writer.bytes(kPadding, kWindowScaleOption, 3, segment.window_scale);
  }
  if (segment.sack_count != 0) {
    writer.bytes(kPadding, kPadding, kSackOption, 2 + 8 * segment.sack_count);
    for (const Range& block : std::span(segment.sacks).first(segment.sack_count)) {
      writer.word(block.begin.value);
      writer.word(block.end.value);
    }
  }
}

}  // namespace

size_t Segment::wire_size() const {
  size_t size = kHeaderBytes + payload_size();
  size += mss != 0 ? 4 : 0;
  size += has_timestamps ? kTimestampOptionBytes : (sack_permitted ? 4 : 0);
  size += window_scale != kNoWindowScale ? 4 : 0;
  return size + sack_option_bytes(sack_count);
}

std::optional<Segment> parse_segment(ByteView bytes, Ecn ecn) {
  std::optional<Segment> segment;
  const size_t header_size = bytes.size() < kHeaderBytes ? 0 : (bytes[12] >> 4) * 4;
  if (header_size < kHeaderBytes || header_size > bytes.size()) {
    return segment;
  }
  segment.emplace();
  segment->source_port = read16(bytes.data());
  segment->destination_port = read16(&bytes[2]);
  segment->sequence = {read32(&bytes[4])};
  segment->acknowledgement = {read32(&bytes[8])};
  segment->flags = bytes[13];
  segment->window = read16(&bytes[14]);
  segment->urgent_pointer = read16(&bytes[18]);
  segment->ecn = ecn;
  segment->payload = bytes.subspan(header_size);
  read_options(bytes.subspan(kHeaderBytes, header_size - kHeaderBytes), *segment);
  return segment;
}

void write_segment(const Segment& segment, Ipv4Address source, Ipv4Address destination, MutableByteView to) {
  const MutableByteView header = to.first(to.size() - segment.payload_size());
  write_header(segment, source, destination, header);
  if (segment.payload_size() != 0) {
    copy_and_add_to_checksum({segment.payload, segment.payload_rest}, &to[header.size()], &to[kChecksumOffset]);
  }
}

void write_header(const Segment& segment, Ipv4Address source, Ipv4Address destination, MutableByteView to) {
  Writer writer(to.data(), pseudo_header_sum(source, destination, IPPROTO_TCP, to.size() + segment.payload_size()));
  writer.halves(segment.source_port, segment.destination_port);
  writer.word(segment.sequence.value);
  writer.word(segment.acknowledgement.value);
  writer.halves(to.size() / 4 << 12 | segment.flags, segment.window);
  writer.word(0);  // The checksum, and the urgent pointer.
  write_options(segment, writer);
  copy_bytes(bytes_of(writer.checksum()), &to[kChecksumOffset]);
}

std::optional<Segment> reset_for(const Segment& unwanted) {
  if (unwanted.has(kRst)) {
    return std::nullopt;
  }
  Segment reset{.source_port = unwanted.destination_port, .destination_port = unwanted.source_port, .flags = kRst};
  if (unwanted.has(kAck)) {
    reset.sequence = unwanted.acknowledgement;
  } else {
    reset.acknowledgement = unwanted.end();
    reset.flags |= kAck;
  }
  return reset;
}

}  // namespace simclock::tcp
