#include "guest/kernel/net/ip/ip_layer.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/epoll.h>

#include <algorithm>
#include <utility>

#include "base/buffer_page.h"
#include "guest/kernel/net/inet/icmp.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/world.h"

namespace simclock::kernel {

IpLayer::IpLayer(Kernel& kernel)
    : kernel_(kernel),
      address_(kernel.spec().address),
      mtu_(guest::world().scenario().network.mtu),
      uplink_(kernel.spec().uplink()) {}

bool IpLayer::is_broadcast(Ipv4Address address) const { return is_broadcast_for(address_, address); }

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

bool IpLayer::is_anothers(Ipv4Address destination) const {
  return guest::world().find(destination).value_or(kernel_.id()) != kernel_.id();
}

Status IpLayer::check_reachable(Ipv4Address destination) {
  if (is_local(destination) || is_anothers(destination)) {
    return {};
  }
  if (network_of(destination) == network_of(address_)) {
    return Errno{EHOSTUNREACH};
  }
  ++counters.no_routes;
  return Errno{ENETUNREACH};
}

size_t IpLayer::path_mtu(Ipv4Address destination) const {
  const auto known = path_mtus_.find(destination.value);
  return known != path_mtus_.end() && kernel_.own_now() < known->second.until ? known->second.bytes : mtu();
}

void IpLayer::learn_path_mtu(Ipv4Address destination, size_t mtu) {
  constexpr size_t kLeastPathMtu = 552;
  if (const size_t before = path_mtu(destination); mtu <= before) {
    path_mtus_[destination.value] = {std::min(std::max(mtu, kLeastPathMtu), before), kernel_.own_now() + 10min};
  }
}

void IpLayer::wait_for_room(Waiter& waiter) {
  if (!waiter.is_linked()) {
    line_.push_back(waiter);
  }
  if (room_alarm_.deadline() == kNever) {
    room_alarm_.set(uplink_.room_at(kernel_.now(), mtu_));
  }
}

// One that fills the queue again goes to the back, so senders take turns.
void IpLayer::serve_line() {
  serving_line_ = true;
  while (!line_.empty() && uplink_.has_room(kernel_.now(), mtu_)) {
    Waiter& first = line_.front();
    line_.pop_front();
    first.on_events(EPOLLOUT);
  }
  serving_line_ = false;
  set_room_alarm();
}

void IpLayer::set_room_alarm() { room_alarm_.set(line_.empty() ? kNever : uplink_.room_at(kernel_.now(), mtu_)); }

void IpLayer::change_uplink(const scenario::LinkSpec& link) {
  uplink_.change(kernel_.now(), link);
  set_room_alarm();
}

void IpLayer::set_powered(bool powered) {
  powered_ = powered;
  if (!powered) {
    uplink_.lose_power(kernel_.now());
    path_mtus_.clear();
    set_room_alarm();
  }
}

void IpLayer::send(IpHeader header, ByteView payload, bool apart) {
  header.id = next_id_++;
  const size_t limit = header.dont_fragment ? payload.size() : mtu_to(header.destination) - kIpHeaderBytes;
  if (header.protocol == IPPROTO_ICMP && !payload.empty()) [[unlikely]] {
    ++kernel_.network().icmp().sent[payload.front()];
  }
  const uint64_t is_cut = payload.size() > limit ? 1 : 0;
  counters.datagrams_cut += is_cut;
  do {
    counters.fragments_sent += is_cut;
    const ByteView piece = payload.size() <= limit ? payload : payload.first(limit - limit % kFragmentUnit);
    payload = payload.subspan(piece.size());
    header.more_fragments = !payload.empty();
    copy_bytes(piece, emit(header, piece.size(), apart).data());
    header.fragment_offset += piece.size();
  } while (!payload.empty());
}

MutableByteView IpLayer::emit(IpHeader header, size_t payload_size, bool apart, const HeldBytes* held) {
  const size_t size = kIpHeaderBytes + payload_size;
  charge(&scenario::Profile::packet_sent, header.protocol, size);
  MutableByteView packet;
  if (is_local(header.destination)) {
    packet = loop_back(size, header.device);
  } else if (!is_anothers(header.destination)) [[unlikely]] {
    unroutable_.resize(size);
    packet = unroutable_;
  } else {
    if ((header.tos & kEcnBits) != 0 && uplink_.is_congested(kernel_.now())) {
      header.tos |= kEcnBits;
    }
    sent.count(size);
    const Instant departed = uplink_.add(kernel_.now(), size, apart);
    packet = held != nullptr ? kernel_.outbox().add_held_packet(kernel_.now(), departed, size - held->size(), *held)
                             : kernel_.transmit(departed, size);
  }
  write_ip_header(header, {packet.data(), size});
  return packet.subspan(kIpHeaderBytes);
}

void IpLayer::charge_for_arrival(ByteView packet) {
  charge(&scenario::Profile::packet_received, packet[offsetof(iphdr, protocol)], packet.size());
}

bool IpLayer::is_in_train(ByteView packet) const {
  return packet_prices_.is_in_train(packet[offsetof(iphdr, protocol)], packet.size());
}

void IpLayer::charge(scenario::Price price, uint8_t protocol, size_t size) {
  const scenario::Picoseconds cost = packet_prices_.of(kernel_.profile(), price, protocol, size);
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
    charge_for_arrival(packet);
    kernel_.network().receive(packet, device);
  }
}

}  // namespace simclock::kernel
