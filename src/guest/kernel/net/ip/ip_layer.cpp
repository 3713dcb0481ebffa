#include "guest/kernel/net/ip/ip_layer.h"

#include <netinet/in.h>
#include <sys/epoll.h>

#include <algorithm>
#include <utility>

#include "guest/kernel/net/network_stack.h"
#include "guest/world.h"

namespace simclock::kernel {

IpLayer::IpLayer(Kernel& kernel) : kernel_(kernel), address_(kernel.spec().address), uplink_(kernel.spec().uplink()) {}

bool IpLayer::is_broadcast(Ipv4Address address) const {
  return address.value == INADDR_BROADCAST || address == broadcast_of(address_) ||
         address == broadcast_of(kLoopbackAddress);
}

Result<Ipv4Address> IpLayer::source_for(Ipv4Address destination, Ipv4Address bound, int device) const {
  if (bound == kAnyAddress || is_group(bound)) {
    const bool stays_inside = is_loopback(destination) || (device == kLoopbackIndex && is_multicast(destination));
    return stays_inside && device != kEthernetIndex ? kLoopbackAddress : address_;
  }
  const bool leaves = device != 0 ? device == kEthernetIndex && destination != address_
                                  : !is_local(destination) && !is_group(destination);
  if (is_loopback(bound) && leaves) {
    return Errno{EINVAL};
  }
  return bound;
}

Status IpLayer::check_reachable(Ipv4Address destination) const {
  if (is_local(destination) || guest::world().find(destination)) {
    return {};
  }
  return Errno{network_of(destination) == network_of(address_) ? EHOSTUNREACH : ENETUNREACH};
}

void IpLayer::wait_for_room(Waiter& waiter) {
  if (!waiter.is_linked()) {
    line_.push_back(waiter);
  }
  if (room_alarm_.deadline() == kNever) {
    room_alarm_.set(uplink_.room_at(kernel_.now(), kMtu));
  }
}

// One that fills the queue again goes to the back, so senders take turns.
void IpLayer::serve_line() {
  serving_line_ = true;
  while (!line_.empty() && uplink_.has_room(kernel_.now(), kMtu)) {
    Waiter& first = line_.front();
    line_.pop_front();
    first.on_events(EPOLLOUT);
  }
  serving_line_ = false;
  room_alarm_.set(line_.empty() ? kNever : uplink_.room_at(kernel_.now(), kMtu));
}

void IpLayer::send(IpHeader header, ByteView payload, bool apart) {
  header.id = next_id_++;
  const size_t limit = mtu_to(header.destination) - kIpHeaderBytes;
  do {
    const ByteView piece = payload.first(std::min(payload.size(), limit));
    payload = payload.subspan(piece.size());
    header.more_fragments = !payload.empty();
    copy_bytes(piece, emit(header, piece.size(), apart).data());
    header.fragment_offset += piece.size();
  } while (!payload.empty());
}

MutableByteView IpLayer::emit(IpHeader header, size_t payload_size, bool apart) {
  const size_t size = kIpHeaderBytes + payload_size;
  const bool is_held = is_answer(header);
  if (!is_held) [[likely]] {
    charge(&scenario::Profile::packet_sent, header, size);
  }
  MutableByteView packet;
  if (is_held) [[unlikely]] {
    packet = hold_answer(size);
  } else if (is_local(header.destination)) {
    packet = loop_back(size, header.device);
  } else if (!guest::world().find(header.destination)) [[unlikely]] {
    unroutable_.resize(size);
    packet = unroutable_;
  } else {
    if ((header.tos & kEcnBits) != 0 && uplink_.is_congested(kernel_.now())) {
      header.tos |= kEcnBits;
    }
    sent.count(size);
    packet = kernel_.transmit(uplink_.add(kernel_.now(), size, apart), size);
  }
  write_ip_header(header, packet);
  return packet.subspan(kIpHeaderBytes);
}

// One that waits until a core has woken and taken in the question. TCP's do not:
// see journal/bug-answers-left-before-their-work.md.
bool IpLayer::is_answer(const IpHeader& header) const {
  return header.protocol == IPPROTO_ICMP && kernel_.scheduler().idle() && !is_local(header.destination) &&
         guest::world().find(header.destination) && kernel_.spec().cpu.model != scenario::Cpu::Model::kFree;
}

MutableByteView IpLayer::hold_answer(size_t size) {
  answer_alarm_.set(kernel_.now());
  return answers_.emplace_back(Answer{Bytes(size)}).packet;
}

void IpLayer::release_answers() {
  const Instant now = kernel_.now();
  const Instant work_ends = std::ranges::max(kernel_.scheduler().cores(), {}, &Core::interrupt_ended).interrupt_ended;
  for (auto answer = answers_.rbegin(); answer != answers_.rend() && !answer->ready; ++answer) {
    answer->ready = work_ends;
  }
  for (; !answers_.empty() && answers_.front().ready <= now; answers_.pop_front()) {
    const Bytes& packet = answers_.front().packet;
    charge(&scenario::Profile::packet_sent, {.protocol = IPPROTO_ICMP}, packet.size());
    sent.count(packet.size());
    copy_bytes(packet, kernel_.transmit(uplink_.add(now, packet.size()), packet.size()).data());
  }
  answer_alarm_.set(answers_.empty() ? kNever : answers_.front().ready.value_or(now));
}

void IpLayer::set_powered(bool powered) {
  powered_ = powered;
  if (!powered) {
    answers_.clear();
    answer_alarm_.cancel();
  }
}

void IpLayer::charge(scenario::Price price, const IpHeader& header, size_t size) {
  const scenario::Picoseconds cost = packet_prices_.of(kernel_.profile(), price, header.protocol, size);
  kernel_.charge(std::chrono::duration_cast<Duration>(cost));
}

MutableByteView IpLayer::loop_back(size_t size, uint8_t device) {
  if (looped_.empty()) {
    loop_alarm_.set(kernel_.now());
  }
  looped.count(size);
  return looped_.emplace_back(Looped{Bytes(size), device}).packet;
}

void IpLayer::deliver_looped() {
  for (const auto& [packet, device] : std::exchange(looped_, {})) {
    kernel_.network().receive(packet, device);
  }
}

}  // namespace simclock::kernel
