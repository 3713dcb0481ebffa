#include "records/format/header_model.h"

#include <endian.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cstring>
#include "base/checksum.h"

namespace simclock::records {
namespace {

// Offsets from the start of a packet that has no IP options.
constexpr size_t kIpLength = 2;
constexpr size_t kIpId = 4;
constexpr size_t kIpFragment = 6;
constexpr size_t kIpProtocol = 9;
constexpr size_t kIpChecksum = 10;
constexpr size_t kAddresses = 12;
constexpr size_t kPorts = 20;
constexpr size_t kIcmpChecksum = 22;
constexpr size_t kUdpLength = 24;
constexpr size_t kUdpChecksum = 26;
constexpr size_t kSequence = 24;  // For ICMP, the identifier and sequence number.
constexpr size_t kAck = 28;
constexpr size_t kTcpOffset = 32;
constexpr size_t kTcpFlags = 33;
constexpr size_t kWindow = 34;
constexpr size_t kTcpChecksum = 36;
constexpr size_t kTcpOptions = 40;

constexpr size_t kShortTransportBytes = 8;  // UDP's and ICMP's headers.
constexpr size_t kTcpBytes = 20;

template <class T>
void put(Head& head, size_t at, T value) {
  std::memcpy(head.data() + at, &value, sizeof value);
}

// Reads a field and leaves zeros.
template <class T>
T take(Head& head, size_t at) {
  const T value = load<T>(head.data() + at);
  put(head, at, T{});
  return value;
}

// Turns a field that has its expected value into zeros, and back.
void toggle(Head& head, size_t at, uint16_t expected) {
  put<uint16_t>(head, at, load<uint16_t>(head.data() + at) ^ expected);
}

size_t ip_header_length(const uint8_t* packet) { return std::max<size_t>((packet[0] & 0xf) * 4, kIpHeaderBytes); }
bool is_later_fragment(const uint8_t* packet) { return (be16toh(load<uint16_t>(packet + kIpFragment)) & 0x1fff) != 0; }

// Each gives the value for a checksum field that is zero, and zero if the field is right.
uint16_t ip_checksum(const Head& head) { return checksum_finish(checksum_add({head.data(), kIpHeaderBytes})); }
uint16_t bare_tcp_checksum(const Head& head, size_t packet_size) {
  const uint32_t protocol_and_length = htobe16(IPPROTO_TCP) + htobe16(packet_size - kIpHeaderBytes);
  return checksum_finish(checksum_add(ByteView(head).subspan(kAddresses), protocol_and_length));
}

// 0xffff can be right too, but would come back as 0.
bool can_be_left_out(const Head& head, size_t checksum_at, uint16_t error) {
  return error == 0 && load<uint16_t>(&head[checksum_at]) != 0xffff;
}

HeaderLayout layout_of(const Head& head, size_t length) {
  if (length < kIpHeaderBytes || head[0] != 0x45 || !can_be_left_out(head, kIpChecksum, ip_checksum(head))) {
    return HeaderLayout::kOpaque;
  }
  const uint8_t protocol = head[kIpProtocol];
  if (protocol == IPPROTO_TCP && length >= kIpHeaderBytes + kTcpBytes) {
    return HeaderLayout::kTcp;
  }
  if (protocol == IPPROTO_TCP || length < kIpHeaderBytes + kShortTransportBytes) {
    return HeaderLayout::kIp;
  }
  return protocol == IPPROTO_UDP ? HeaderLayout::kUdp : HeaderLayout::kIcmp;
}

// Linux puts the option after two NOPs, or in a SYN after the MSS and two more bytes.
uint8_t find_timestamps(const Head& head, size_t length) {
  for (const size_t at : {kTcpOptions + 4, kTcpOptions + 8}) {
    if (at + 8 <= length && head[at - 2] == TCPOPT_TIMESTAMP && head[at - 1] == TCPOLEN_TIMESTAMP) {
      return at;
    }
  }
  return 0;
}

void take_tcp_apart(const Head& original, size_t packet_size, Skeleton& skeleton, HeaderFields& fields) {
  Head& head = skeleton.bytes;
  skeleton.checksum_stored = packet_size != skeleton.length ||
                             !can_be_left_out(original, kTcpChecksum, bare_tcp_checksum(original, packet_size));
  fields.checksum = take<uint16_t>(head, kTcpChecksum);
  fields.sequence = be32toh(take<uint32_t>(head, kSequence));
  fields.ack = be32toh(take<uint32_t>(head, kAck));
  fields.window = be16toh(take<uint16_t>(head, kWindow));
  skeleton.timestamps_at = find_timestamps(head, skeleton.length);
  if (skeleton.timestamps_at != 0) {
    fields.clock = be32toh(take<uint32_t>(head, skeleton.timestamps_at));
    fields.echo = be32toh(take<uint32_t>(head, skeleton.timestamps_at + 4));
  }
}

void put_tcp_together(const Skeleton& skeleton, const HeaderFields& fields, size_t packet_size, Head& head) {
  put(head, kSequence, htobe32(fields.sequence));
  put(head, kAck, htobe32(fields.ack));
  put(head, kWindow, htobe16(fields.window));
  if (skeleton.timestamps_at != 0) {
    put(head, skeleton.timestamps_at, htobe32(fields.clock));
    put(head, skeleton.timestamps_at + 4, htobe32(fields.echo));
  }
  put(head, kTcpChecksum, skeleton.checksum_stored != 0 ? fields.checksum : bare_tcp_checksum(head, packet_size));
}

}  // namespace

size_t header_length(ByteView packet) {
  if (packet.size() < kIpHeaderBytes) {
    return packet.size();
  }
  size_t length = ip_header_length(packet.data());
  const uint8_t protocol = is_later_fragment(packet.data()) ? uint8_t{IPPROTO_NONE} : packet[kIpProtocol];
  if (protocol == IPPROTO_TCP) {
    const size_t offset_at = length + kTcpOffset - kIpHeaderBytes;
    length += std::max<size_t>(offset_at < packet.size() ? (packet[offset_at] >> 4) * 4 : 0, kTcpBytes);
  } else if (protocol == IPPROTO_UDP || protocol == IPPROTO_ICMP) {
    length += kShortTransportBytes;
  }
  return std::min(length, packet.size());
}

bool Skeleton::is_sane() const { return layout <= HeaderLayout::kTcp && timestamps_at <= kHeadBytes - 8; }

FlowKey flow_of(GuestId source, const Head& head, size_t header_length) {
  FlowKey flow{.source = source, .protocol = head[kIpProtocol]};
  std::memcpy(flow.addresses.data(), &head[kAddresses], flow.addresses.size());
  const size_t ports_at = ip_header_length(head.data());
  if (flow.protocol != IPPROTO_ICMP && ports_at + flow.ports.size() <= std::min(header_length, kHeadBytes)) {
    std::memcpy(flow.ports.data(), &head[ports_at], flow.ports.size());
  }
  return flow;
}

HeaderFields take_apart(const Head& head, size_t header_length, size_t packet_size, Skeleton& skeleton) {
  skeleton = {.bytes = head, .length = static_cast<uint8_t>(header_length), .layout = layout_of(head, header_length)};
  Head& bytes = skeleton.bytes;
  HeaderFields fields;
  switch (skeleton.layout) {
    case HeaderLayout::kOpaque:
      return fields;
    case HeaderLayout::kIp:
      break;
    case HeaderLayout::kIcmp:
      skeleton.checksum_stored = 1;
      fields.checksum = take<uint16_t>(bytes, kIcmpChecksum);
      fields.sequence = be32toh(take<uint32_t>(bytes, kSequence));
      break;
    case HeaderLayout::kUdp:
      skeleton.checksum_stored = 1;
      fields.checksum = take<uint16_t>(bytes, kUdpChecksum);
      toggle(bytes, kUdpLength, htobe16(packet_size - kIpHeaderBytes));
      break;
    case HeaderLayout::kTcp:
      take_tcp_apart(head, packet_size, skeleton, fields);
      break;
  }
  if (skeleton.layout >= HeaderLayout::kUdp) {
    put(bytes, kPorts, uint32_t{0});
  }
  put(bytes, kIpChecksum, uint16_t{0});
  toggle(bytes, kIpLength, htobe16(packet_size));
  fields.id = be16toh(take<uint16_t>(bytes, kIpId));
  put(bytes, kAddresses, uint64_t{0});
  return fields;
}

Head put_together(const Skeleton& skeleton, const FlowKey& flow, const HeaderFields& fields, size_t packet_size) {
  Head head = skeleton.bytes;
  if (skeleton.layout == HeaderLayout::kOpaque) {
    return head;
  }
  put(head, kAddresses, flow.addresses);
  put(head, kIpId, htobe16(fields.id));
  toggle(head, kIpLength, htobe16(packet_size));
  put(head, kIpChecksum, ip_checksum(head));
  if (skeleton.layout >= HeaderLayout::kUdp) {
    put(head, kPorts, flow.ports);
  }
  if (skeleton.layout == HeaderLayout::kIcmp) {
    put(head, kIcmpChecksum, fields.checksum);
    put(head, kSequence, htobe32(fields.sequence));
  } else if (skeleton.layout == HeaderLayout::kUdp) {
    put(head, kUdpChecksum, fields.checksum);
    toggle(head, kUdpLength, htobe16(packet_size - kIpHeaderBytes));
  } else if (skeleton.layout == HeaderLayout::kTcp) {
    put_tcp_together(skeleton, fields, packet_size, head);
  }
  return head;
}

uint32_t sequence_space(const Skeleton& skeleton, size_t packet_size) {
  return packet_size - skeleton.length + ((skeleton.bytes[kTcpFlags] & (TH_SYN | TH_FIN)) != 0 ? 1 : 0);
}

}  // namespace simclock::records
