#include "records/analysis/retransmissions.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <utility>

namespace simclock::records {

void Retransmissions::add(const TracedPacket& packet, GuestId destination, Place place) {
  if (packet.protocol != IPPROTO_TCP || packet.bytes.size() < sizeof(iphdr)) {
    return;
  }
  const auto ip = load<iphdr>(packet.bytes.data());
  const size_t ip_bytes = size_t{4} * ip.ihl;
  if (packet.bytes.size() < ip_bytes + sizeof(tcphdr) || (ntohs(ip.frag_off) & IP_OFFMASK) != 0) {
    return;
  }
  const auto tcp = load<tcphdr>(packet.bytes.data() + ip_bytes);
  const int length = packet.size - static_cast<int>(ip_bytes) - 4 * tcp.doff + tcp.syn + tcp.fin;
  if (length <= 0 || tcp.rst != 0) {
    return;
  }
  Receiver& receiver = receivers_[destination];
  std::vector<Span>& spans = receiver.unjudged[interval_of(packet.sent)];
  if (spans.empty()) {
    const std::scoped_lock lock(mutex_);
    with_unjudged_[interval_of(packet.sent)].push_back(&receiver);
  }
  spans.push_back({.sent = packet.sent,
                   .flow = uint64_t{packet.source} << 32 | uint32_t{tcp.source} << 16 | tcp.dest,
                   .start = ntohl(tcp.seq),
                   .end = ntohl(tcp.seq) + length,
                   .syn = tcp.syn != 0,
                   .place = place});
}

void Retransmissions::judge_before(int64_t interval) {
  while (!with_unjudged_.empty() && with_unjudged_.begin()->first < interval) {
    const std::vector<Receiver*> due = std::move(with_unjudged_.extract(with_unjudged_.begin()).mapped());
    tbb::parallel_for(size_t{0}, due.size(), [&](size_t index) { due[index]->judge_earliest(); });
  }
}

void Retransmissions::Receiver::judge_earliest() {
  std::vector<Span> spans = std::move(unjudged.extract(unjudged.begin()).mapped());
  std::ranges::stable_sort(spans, {}, &Span::sent);
  for (const Span& span : spans) {
    if (is_repeat(span) && span.place.packets != nullptr) {
      (*span.place.packets)[span.place.index].is_retransmission = true;
    }
  }
}

bool Retransmissions::Receiver::is_repeat(const Span& span) {
  const Sent fresh{span.start, span.start, span.start};
  Sent& sent = flows.try_emplace(span.flow, fresh).first.value();
  if (span.syn && span.start != sent.first) {
    sent = fresh;  // The ports are in use again.
  }
  if (std::exchange(sent.last_instant, span.sent) != span.sent) {
    sent.end_before = sent.end;
  }
  if (static_cast<int32_t>(span.end - sent.end) > 0) {
    sent.end = span.end;
  }
  return static_cast<int32_t>(span.start - sent.end_before) < 0;
}

}  // namespace simclock::records
