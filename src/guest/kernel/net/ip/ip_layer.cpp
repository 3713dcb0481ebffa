#include "guest/kernel/net/ip/ip_layer.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <utility>

#include "base/buffer_page.h"
#include "guest/kernel/aims/aims.h"
#include "guest/kernel/net/inet/icmp.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/world.h"
#include "scenario/cards.h"

namespace simclock::kernel {

IpLayer::IpLayer(Kernel& kernel)
    : kernel_(kernel),
      mtu_(guest::world().scenario().network.mtu),
      first_(kernel, 0, kernel.spec().address, kPrefixBits, kernel.spec().uplink()) {
  const scenario::Scenario& scenario = guest::world().scenario();
  const scenario::Cards cards(scenario);
  for (const scenario::Card& card : cards.further_of(kernel.id())) {
    further_.push_back(std::make_unique<NetworkCard>(kernel, card_count(), card.address,
                                                     scenario.subnets[card.subnet].prefix_bits,
                                                     cards.uplink(cards.id_of(card))));
  }
}

size_t IpLayer::number_for(Ipv4Address address) const {
  const auto found = std::ranges::find_if(further_, [&](const auto& card) { return card->is_on_subnet_of(address); });
  return found == further_.end() ? 0 : (*found)->number();
}

std::vector<Interface> IpLayer::interfaces() const {
  std::vector all{loopback_interface()};
  for (size_t number = 0; number < card_count(); ++number) {
    all.push_back(card(number).interface());
  }
  return all;
}

InterfaceTraffic IpLayer::of_all_cards(InterfaceTraffic NetworkCard::*direction) const {
  InterfaceTraffic sum;
  for (size_t number = 0; number < card_count(); ++number) {
    sum = {sum.packets + (card(number).*direction).packets, sum.bytes + (card(number).*direction).bytes};
  }
  return sum;
}

bool IpLayer::is_broadcast(Ipv4Address address) const {
  return is_broadcast_for(first_.address, address) ||
         (!further_.empty() && address == card_for(address).interface().broadcast());
}

Result<Ipv4Address> IpLayer::source_for(Ipv4Address destination, Ipv4Address bound, int device) const {
  const bool is_by_card = device >= kEthernetIndex;
  const NetworkCard& by = is_by_card ? card(device - kEthernetIndex) : card_for(destination);
  if (bound == kAnyAddress || is_group(bound)) {
    const bool stays_inside = is_loopback(destination) || (device == kLoopbackIndex && is_multicast(destination));
    return stays_inside && !is_by_card ? kLoopbackAddress : by.address;
  }
  const bool leaves =
      device != 0 ? is_by_card && destination != by.address : !is_local(destination) && !is_group(destination);
  if (is_loopback(bound) && leaves) {
    return Errno{EINVAL};
  }
  return bound;
}

bool IpLayer::is_anothers(Ipv4Address destination) const {
  return guest::world().find_peer(kernel_.id(), destination).has_value();
}

bool IpLayer::gets_out_to(Ipv4Address destination) const {
  return is_anothers(destination) && (kernel_.aims() == nullptr || !kernel_.aims()->is_cut_off());
}

Status IpLayer::check_reachable(Ipv4Address destination) {
  if (is_local(destination) || is_anothers(destination)) {
    return {};
  }
  if (card_for(destination).is_on_subnet_of(destination)) {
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

void IpLayer::change_uplinks(const scenario::GuestSettings& settings) {
  for (size_t number = 0; number < card_count(); ++number) {
    card(number).change_uplink(settings.uplink_numbered(number));
  }
}

void IpLayer::set_powered(bool powered) {
  for (size_t number = 0; number < card_count(); ++number) {
    if (!powered) {
      card(number).lose_power();
    } else if (!powered_) {
      card(number).received = card(number).sent = {};
    }
  }
  powered_ = powered;
  if (!powered) {
    path_mtus_.clear();
  }
}

void IpLayer::send(IpHeader header, ByteView payload, bool apart) {
  header.id = next_id_++;
  const size_t limit = header.dont_fragment ? payload.size() : mtu_to(header.destination) - kIpHeaderBytes;
  if (header.protocol == IPPROTO_ICMP && !payload.empty()) [[unlikely]] {
    ++kernel_.network().icmp().sent[payload.front()];
  }
  if (kernel_.aims() != nullptr && header.protocol == IPPROTO_UDP && payload.size() > sizeof(udphdr) &&
      is_anothers(header.destination)) [[unlikely]] {
    const auto udp = load<udphdr>(payload.data());
    const ByteView data = payload.subspan(sizeof udp);
    kernel_.aims()->note_sent({IPPROTO_UDP, std::min(ntohs(udp.source), ntohs(udp.dest)), data.size(), data});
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
  } else if (!gets_out_to(header.destination)) [[unlikely]] {
    unroutable_.resize(size);
    packet = unroutable_;
  } else {
    NetworkCard& by = card_for(header.destination);
    if ((header.tos & kEcnBits) != 0 && by.uplink.is_congested(kernel_.now())) {
      header.tos |= kEcnBits;
    }
    by.sent.count(size);
    const Instant departed = by.uplink.add(kernel_.now(), size, apart);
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
