#include "records/analysis/retransmissions.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <utility>

namespace simclock::records {

std::optional<SequenceSpan> SequenceSpan::of(const TracedPacket& packet, GuestId destination, int64_t recorded_in) {
  if (packet.protocol != IPPROTO_TCP || packet.bytes.size() < sizeof(iphdr)) {
    return std::nullopt;
  }
  const auto ip = load<iphdr>(packet.bytes.data());
  const size_t ip_bytes = size_t{4} * ip.ihl;
  if (packet.bytes.size() < ip_bytes + sizeof(tcphdr) || (ntohs(ip.frag_off) & IP_OFFMASK) != 0) {
    return std::nullopt;
  }
  const auto tcp = load<tcphdr>(packet.bytes.data() + ip_bytes);
  const int length = packet.size - static_cast<int>(ip_bytes) - 4 * tcp.doff + tcp.syn + tcp.fin;
  if (length <= 0 || tcp.rst != 0) {
    return std::nullopt;
  }
  return SequenceSpan{.sent = {packet.sent, packet.turn},
                      .recorded_in = recorded_in,
                      .flow = uint64_t{packet.source} << 32 | uint32_t{tcp.source} << 16 | tcp.dest,
                      .destination = destination,
                      .start = ntohl(tcp.seq),
                      .end = ntohl(tcp.seq) + length,
                      .syn = tcp.syn != 0};
}

void Retransmissions::add(const SequenceSpan& span, bool* verdict) {
  Receiver& receiver = receivers_[span.destination];
  if (receiver.unjudged.empty()) {
    with_unjudged_.push_back(&receiver);
  }
  receiver.unjudged.emplace_back(span, verdict);
}

void Retransmissions::judge() {
  tbb::parallel_for(size_t{0}, with_unjudged_.size(), [&](size_t index) {
    Receiver& receiver = *with_unjudged_[index];
    std::ranges::stable_sort(receiver.unjudged, {},
                             [](const auto& each) { return std::pair(each.first.sent, each.first.recorded_in); });
    for (const auto& [span, verdict] : receiver.unjudged) {
      if (receiver.is_repeat(span) && verdict != nullptr) {
        *verdict = true;
      }
    }
    receiver.unjudged.clear();
  });
  with_unjudged_.clear();
}

bool Retransmissions::Receiver::is_repeat(const SequenceSpan& span) {
  const Sent fresh{span.start, span.start, span.start};
  Sent& sent = flows.try_emplace(span.flow, fresh).first.value();
  if (span.syn && span.start != sent.first) {
    sent = fresh;  // The ports are in use again.
  }
  if (std::exchange(sent.last_sent, span.sent) != span.sent) {
    sent.end_before = sent.end;
  }
  if (static_cast<int32_t>(span.end - sent.end) > 0) {
    sent.end = span.end;
  }
  return static_cast<int32_t>(span.start - sent.end_before) < 0;
}

}  // namespace simclock::records
