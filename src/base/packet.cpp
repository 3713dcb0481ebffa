#include "base/packet.h"

#include <arpa/inet.h>

#include <array>

namespace simclock {
namespace {

uint32_t fold(uint64_t sum) {
  sum = (sum & 0xffffffff) + (sum >> 32);
  return static_cast<uint32_t>(sum + (sum >> 32));
}

}  // namespace

std::string Ipv4Address::text() const {
  const in_addr address{htonl(value)};
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

std::string_view name_of(Fate fate) {
  static constexpr std::array<std::string_view, 7> kNames = {"delivered", "in_flight", "queue_full", "loss",
                                                             "link_down", "no_route",  "partition"};
  return kNames.at(static_cast<size_t>(fate));
}

uint32_t checksum_add(ByteView bytes, uint32_t sum) {
  uint64_t total = sum;
  size_t at = 0;
  for (; at + 8 <= bytes.size(); at += 8) {
    const auto word = load<uint64_t>(bytes.data() + at);
    total += (word & 0xffffffff) + (word >> 32);
  }
  for (; at < bytes.size(); ++at) {
    total += uint64_t{bytes[at]} << (at % 2 * 8);
  }
  return fold(total);
}

uint32_t pseudo_header_sum(Ipv4Address source, Ipv4Address destination, uint8_t protocol, size_t length) {
  return fold(uint64_t{htonl(source.value)} + htonl(destination.value) + htons(protocol) +
              htons(static_cast<uint16_t>(length)));
}

}  // namespace simclock
