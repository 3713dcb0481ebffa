#include "network/flow_hash.h"

#include <netinet/in.h>
#include <netinet/ip.h>

namespace simclock::network {

uint32_t flow_hash(ByteView packet, uint64_t seed) {
  const auto header = load<iphdr>(packet.data());
  const size_t header_bytes = header.ihl * 4U;
  const bool has_ports = (header.protocol == IPPROTO_TCP || header.protocol == IPPROTO_UDP) &&
                         (ntohs(header.frag_off) & (IP_MF | IP_OFFMASK)) == 0 && packet.size() >= header_bytes + 4;
  const uint64_t ports = has_ports ? load<uint32_t>(packet.data() + header_bytes) : 0;
  const uint64_t addresses = uint64_t{header.saddr} << 32 | header.daddr;
  return static_cast<uint32_t>(mix64(mix64(addresses + mix64(seed)) + (ports << 8 | header.protocol)));
}

}  // namespace simclock::network
