#include "records/analysis/retransmissions.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <tbb/parallel_for.h>

#include <utility>

namespace simclock::records {

const std::vector<uint8_t>& Retransmissions::find(std::span<const ShownPacket> packets) {
  found_.assign(packets.size(), 0);
  tbb::parallel_for(size_t{0}, flows_.size(), [&](size_t part) {
    for (size_t index = 0; index < packets.size(); ++index) {
      if (packets[index].source % flows_.size() == part) {
        found_[index] = is_one(packets[index], flows_[part]) ? 1 : 0;
      }
    }
  });
  return found_;
}

bool Retransmissions::is_one(const ShownPacket& packet, Flows& flows) {
  if (packet.protocol != IPPROTO_TCP || packet.bytes.size() < sizeof(iphdr)) {
    return false;
  }
  const auto ip = load<iphdr>(packet.bytes.data());
  const size_t ip_bytes = size_t{4} * ip.ihl;
  if (packet.bytes.size() < ip_bytes + sizeof(tcphdr) || (ntohs(ip.frag_off) & IP_OFFMASK) != 0) {
    return false;
  }
  const auto tcp = load<tcphdr>(packet.bytes.data() + ip_bytes);
  const int length = packet.size - static_cast<int>(ip_bytes) - 4 * tcp.doff + tcp.syn + tcp.fin;
  if (length <= 0 || tcp.rst != 0) {
    return false;
  }
  const uint32_t sequence = ntohl(tcp.seq);
  const Flow flow{uint64_t{packet.source} << 32 | packet.destination, uint32_t{tcp.source} << 16 | tcp.dest};
  Sent& sent = flows.try_emplace(flow, Sent{sequence, sequence, sequence}).first.value();
  if (tcp.syn != 0 && sequence != sent.first) {
    sent = {sequence, sequence, sequence};  // The ports are in use again.
  }
  if (std::exchange(sent.last_instant, packet.sent) != packet.sent) {
    sent.end_before = sent.end;
  }
  if (static_cast<int32_t>(sequence + length - sent.end) > 0) {
    sent.end = sequence + length;
  }
  return static_cast<int32_t>(sequence - sent.end_before) < 0;
}

}  // namespace simclock::records
