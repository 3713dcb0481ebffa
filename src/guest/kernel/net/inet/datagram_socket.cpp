#include "guest/kernel/net/inet/datagram_socket.h"

#include <linux/sockios.h>
#include "guest/kernel/net/inet/datagram_controls.h"
#include "guest/kernel/net/inet/udp.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"

namespace simclock::kernel {

size_t DatagramSocket::unsent_cost() const { return unsent_.cost_at(kernel_.now(), ip().uplink()); }

bool DatagramSocket::enqueue(std::list<Received>& queue, Received received) {
  const size_t cost = buffer_cost(received.payload.size());
  if (buffered_cost_ > 0 && buffered_cost_ + cost > buffer_size(option::kReceiveBuffer)) {
    ++drops_;
    ip().counters.udp_overflows += kind().protocol == IPPROTO_UDP ? 1 : 0;
    return false;
  }
  buffered_cost_ += cost;
  queue.push_back(std::move(received));
  return true;
}

void DatagramSocket::deliver(const IpHeader& header, uint16_t source_port, ByteView payload, ByteView ip_options) {
  if (enqueue(datagrams_, {.header = header,
                           .peer = {header.source, source_port},
                           .realtime = ip().arrival_time(),
                           .drops_before = drops_,
                           .payload = {payload.begin(), payload.end()},
                           .ip_options = {ip_options.begin(), ip_options.end()}})) {
    waiters.notify(kReadable);
  }
}

bool DatagramSocket::wants_errors(Ipv4Address destination) const {
  return options_.has(destination == kIpv6Loopback ? option::kReceiveErrors6 : option::kReceiveErrors);
}

void DatagramSocket::report(const IcmpError& error, uint16_t destination_port, ByteView payload) {
  const InetAddress destination{error.quoted.header.destination, destination_port};
  if (error.problem.is_about_size()) {
    const int64_t discovery = options_[option::kMtuDiscovery];
    if (discovery <= IP_PMTUDISC_PROBE) {
      ip().learn_path_mtu(destination.host, error.problem.mtu);
    }
    if (discovery == IP_PMTUDISC_DONT) {
      return;
    }
  }
  if (wants_errors(destination.host)) {
    enqueue(errors_,
            {error.header, destination, ip().arrival_time(), 0, {payload.begin(), payload.end()}, error.problem});
  } else if (flow_.remote.host == kAnyAddress || !error.problem.is_hard()) {
    return;
  }
  error_ = error.problem.meaning().code;
  waiters.notify(EPOLLERR);
}

Result<size_t> DatagramSocket::receive(UserBuffer& buffer, Incoming& message) {
  const bool wants_error = message.has(MSG_ERRQUEUE);
  if (!wants_error && error_ != 0) {
    return Errno{take_error()};
  }
  std::list<Received>& queue = wants_error ? errors_ : datagrams_;
  if (queue.empty()) {
    const bool ends_wait = receive_shut_ && !wants_error && !nonblocking() && !message.has(MSG_DONTWAIT);
    return ends_wait ? Result<size_t>(0) : Errno{EAGAIN};
  }
  const Received& received = queue.front();
  const Result<size_t> result = copy_message(received.payload, buffer, message);
  if (message.source != nullptr) {
    *message.source = name(received.peer);
  }
  if (message.controls != nullptr) {
    add_controls(received, *message.controls);
  }
  if (!options_.has(option::kTimestamp) && !options_.has(option::kTimestampNs)) {
    last_read_arrival_ = received.realtime;
  }
  if (wants_error || !message.has(MSG_PEEK)) {
    ip().counters.udp_read += kind().protocol == IPPROTO_UDP && !wants_error ? 1 : 0;
    buffered_cost_ -= buffer_cost(received.payload.size());
    queue.pop_front();
  }
  if (wants_error) {
    message.result_flags |= MSG_ERRQUEUE;
    error_ = errors_.empty() || !errors_.front().problem ? 0 : errors_.front().problem->meaning().code;
  }
  return result;
}

void DatagramSocket::add_controls(const Received& received, ControlWriter& controls) const {
  if (received.exceeded_mtu != 0) {
    return add_oversize_control(*this, received.exceeded_mtu, controls);
  }
  add_timestamp(received.realtime, controls);
  if (options_.has(option::kCountDrops) && received.drops_before > 0) {
    controls.add(SOL_SOCKET, SO_RXQ_OVFL, bytes_of(received.drops_before));
  }
  add_packet_controls(*this, received.header, received.ip_options, controls);
  if (received.problem) {
    add_error_control(*this, received.header, *received.problem, controls);
  }
}

// An AF_INET6 socket also takes a plain IPv4 address here.
Result<GivenAddress> DatagramSocket::destination_in(const SocketAddress& address) const {
  return GivenAddress::from(address, address.has_family(AF_INET) ? AF_INET : kind().family);
}

Result<Flow> DatagramSocket::allowed_flow_to(const GivenAddress& destination, Ipv4Address source, int device) const {
  const Flow flow = TRY(flow_to(destination, source, device));
  return ip().is_broadcast(flow.remote.host) && !options_.has(option::kBroadcast) ? Errno{EACCES} : Result<Flow>(flow);
}

// Any address will do, as with a default route: programs connect to a public one just to learn their own.
Status DatagramSocket::connect(Thread&, const SocketAddress& address) {
  if (address.has_family(AF_UNSPEC)) {
    if (kind().type == SOCK_RAW) {
      flow_.remote = {};
    } else {
      dissolve();
    }
    options_.put(option::kDeviceIndex, 0);
    return {};
  }
  const GivenAddress destination = TRY(destination_in(address));
  if (address.has_family(AF_INET) && versions() == IpVersions::k6 && flow_.local.host == kAnyAddress) {
    return Errno{EAFNOSUPPORT};
  }
  if (!holds_port()) {
    TRY(take_port(flow_.local));
  }
  flow_ = TRY(allowed_flow_to(destination, flow_.local.host, device()));
  return {};
}

Result<DatagramSocket::Draft> DatagramSocket::begin_draft(const Outgoing& message) const {
  // To IPv6, an address of no family is no address.
  const bool is_named =
      message.destination != nullptr && !(kind().family == AF_INET6 && message.destination->has_family(AF_UNSPEC));
  if (!is_named && flow_.remote.host == kAnyAddress) {
    return Errno{EDESTADDRREQ};
  }
  const GivenAddress destination =
      is_named ? TRY(destination_in(*message.destination)) : GivenAddress{flow_.remote, version_of(flow_.remote.host)};
  const SendControls none;
  const SendControls& controls = message.controls != nullptr ? *message.controls : none;
  if (controls.source && ip().is_group(*controls.source)) {
    return Errno{EINVAL};
  }
  const Ipv4Address source = controls.source.value_or(flow_.local.host);
  const int chosen = controls.interface != 0 ? controls.interface : device();
  // Here 0.0.0.0 means the source, which eth0 does not lead to. Linux sends it all the same.
  const int by = chosen == kEthernetIndex && destination.host == kAnyAddress && is_loopback(source) ? 0 : chosen;
  const Flow flow = TRY(allowed_flow_to(destination, source, by));
  if (!ip().is_group(flow.remote.host)) {
    TRY(ip().check_reachable(flow.remote.host));
  }
  return Draft{.flow = flow,
               .header = header_for(flow, controls),
               .device = by,
               .dont_fragment6 = controls.dont_fragment6.value_or(options_.has(option::kDontFragment6)),
               .segment_size = controls.segment_size.value_or(options_[option::kUdpSegment])};
}

IpHeader DatagramSocket::header_for(const Flow& flow, const SendControls& controls) const {
  const bool is_ipv6 = flow.remote.host == kIpv6Loopback;
  const Option& ttl = is_multicast(flow.remote.host) ? option::kMulticastTtl : option::kTtl;
  const SendControls::Header& asked = is_ipv6 ? controls.ipv6 : controls.ipv4;
  return {.source = flow.local.host,
          .destination = flow.remote.host,
          .protocol = kind().protocol,
          .tos = asked.tos.value_or(options_[is_ipv6 ? option::kTrafficClass : option::kTos]),
          .ttl = asked.ttl.value_or(options_[is_ipv6 ? option::kHopLimit : ttl])};
}

Result<size_t> DatagramSocket::send(Thread&, UserBuffer& buffer, const Outgoing& message) {
  const size_t size = buffer.remaining();
  if ((message.flags & MSG_OOB) != 0) {
    return Errno{EOPNOTSUPP};
  }
  if (!holds_port()) {
    TRY(take_port(flow_.local));
  }
  std::optional<Draft> fresh;
  Draft& draft = corked_ ? *corked_ : fresh.emplace(TRY(begin_draft(message)));
  const size_t total = std::max(draft.bytes.size(), header_bytes_) + size;
  if (kIpHeaderBytes + total > kMaxIpPacketBytes) {
    corked_.reset();
    return Errno{EMSGSIZE};
  }
  if (error_ != 0 || send_shut_) {
    return Errno{error_ != 0 ? take_error() : EPIPE};
  }
  if (!finds_room(draft.header.destination, total)) {
    return Errno{EAGAIN};
  }
  draft.apart = !std::exchange(room_.was_told, false) && !ip().has_room(draft.header.destination, total);
  Draft extended = std::move(draft);
  corked_.reset();
  extended.bytes.resize(total);
  TRY(buffer.copy_in(MutableByteView(extended.bytes).last(size)));
  if ((message.flags & MSG_MORE) != 0 || options_.has(option::kUdpCork)) {
    corked_ = std::move(extended);
  } else {
    TRY(transmit(std::move(extended)));
  }
  return size;
}

// A socket whose turn has come keeps it until its thread has run, or TCP would always take the room first. As on Linux,
// one that has little queued itself does not wait for the sake of others.
bool DatagramSocket::finds_room(Ipv4Address destination, size_t size) {
  if (room_.was_told || ip().has_room(destination, size) ||
      unsent_.leave_room(kernel_.now(), std::min(kIpHeaderBytes + size, ip().mtu()), buffer_size(option::kSendBuffer),
                         ip().uplink())) {
    return true;
  }
  ip().wait_for_room(room_);
  return false;
}

Status DatagramSocket::transmit_segments(const Draft& draft) {
  constexpr size_t kMaxSegments = 128;
  ByteView rest = ByteView(draft.bytes).subspan(header_bytes_);
  if (kIpHeaderBytes + header_bytes_ + draft.segment_size > mtu_for(draft.header.destination) ||
      rest.size() > kMaxSegments * draft.segment_size || options_.has(option::kNoChecksum)) {
    return Errno{EINVAL};
  }
  while (!rest.empty()) {
    const ByteView piece = rest.first(std::min(rest.size(), draft.segment_size));
    Draft segment{.flow = draft.flow,
                  .header = draft.header,
                  .device = draft.device,
                  .bytes = Bytes(header_bytes_ + piece.size()),
                  .apart = draft.apart};
    copy_bytes(piece, segment.bytes.data() + header_bytes_);
    TRY(transmit(std::move(segment)));
    rest = rest.subspan(piece.size());
  }
  return {};
}

Status DatagramSocket::check_size(const Draft& draft) {
  constexpr size_t kIpv6HeaderBytes = 40;
  const Ipv4Address destination = draft.header.destination;
  const bool is_ipv6 = destination == kIpv6Loopback;
  const int64_t discovery = options_[is_ipv6 ? option::kMtuDiscovery6 : option::kMtuDiscovery];
  if ((discovery < IP_PMTUDISC_DO || discovery == IP_PMTUDISC_OMIT) && !(is_ipv6 && draft.dont_fragment6)) {
    return {};
  }
  const int64_t chosen = options_.has(option::kMtu6) ? options_[option::kMtu6] : kLoopbackMtu;
  const uint32_t mtu = is_ipv6 ? std::min<int64_t>(chosen, kLoopbackMtu) : mtu_for(destination);
  if ((is_ipv6 ? kIpv6HeaderBytes : kIpHeaderBytes) + draft.bytes.size() <= mtu) {
    return {};
  }
  // Linux's error has the port only if the socket is connected.
  const InetAddress peer{destination, is_ipv6 ? draft.flow.remote.port : flow_.remote.port};
  if (wants_errors(destination) && enqueue(errors_, {.peer = peer, .exceeded_mtu = mtu})) {
    waiters.notify(EPOLLERR);
  }
  return Errno{EMSGSIZE};
}

// A socket that probes the path, or pays it no heed, goes by the interface alone.
size_t DatagramSocket::mtu_for(Ipv4Address destination) const {
  return options_[option::kMtuDiscovery] < IP_PMTUDISC_PROBE || ip().is_local(destination) ? ip().mtu_to(destination)
                                                                                           : ip().mtu();
}

Status DatagramSocket::transmit(Draft draft) {
  if (kind().protocol == IPPROTO_UDP && draft.segment_size > 0 &&
      draft.bytes.size() > header_bytes_ + draft.segment_size) {
    return transmit_segments(draft);
  }
  TRY(check_size(draft));
  const int64_t discovery = options_[option::kMtuDiscovery];
  const bool fits = kIpHeaderBytes + draft.bytes.size() <= mtu_for(draft.header.destination);
  draft.header.dont_fragment = fits && discovery >= IP_PMTUDISC_WANT && discovery <= IP_PMTUDISC_PROBE;
  TRY(finish_datagram(draft.flow, draft.bytes));
  if (ip().is_group(draft.header.destination)) {
    send_to_group(draft);
  } else if (ip().leads_to(draft.device, draft.header.destination)) {
    draft.header.device = draft.device;
    ip().send(draft.header, draft.bytes, draft.apart);
    if (!ip().is_local(draft.header.destination)) {
      unsent_.add(kernel_.now(), kIpHeaderBytes + draft.bytes.size(), ip().uplink());
    }
  }
  return {};
}

// The network carries no such packets, like a cloud's. So they reach this guest alone, which ignores pings to a group.
void DatagramSocket::send_to_group(const Draft& draft) {
  const int64_t chosen = draft.device != 0                        ? draft.device
                         : is_multicast(draft.header.destination) ? options_[option::kMulticastInterface]
                                                                  : 0;
  const bool by_loopback = chosen != 0 ? chosen == kLoopbackIndex
                                       : is_loopback(draft.header.source) || is_loopback(draft.header.destination);
  if (!by_loopback) {
    kernel_.warn(kWarningOfGroups);
  }
  const bool comes_back =
      by_loopback || !is_multicast(draft.header.destination) || options_.has(option::kMulticastLoop);
  if (comes_back && kind().protocol == IPPROTO_UDP) {
    kernel_.network().udp().deliver_to_group(by_loopback ? kLoopbackIndex : kEthernetIndex, draft.header,
                                             {draft.flow.remote, draft.flow.local},
                                             ByteView(draft.bytes).subspan(header_bytes_));
  }
}

Status DatagramSocket::set_option(int level, int name, ByteView value) {
  TRY(InetSocket::set_option(level, name, value));
  const bool is_about_errors = (level == SOL_IP && name == IP_RECVERR) || (level == SOL_IPV6 && name == IPV6_RECVERR);
  if (is_about_errors && !options_.has(*find_option(level, name))) {
    for (const Received& error : std::exchange(errors_, {})) {
      buffered_cost_ -= buffer_cost(error.payload.size());
    }
  }
  if (level == SOL_UDP && corked_ && !options_.has(option::kUdpCork)) {
    return transmit(*std::exchange(corked_, std::nullopt));
  }
  return {};
}

// Linux shuts an unconnected socket too, and programs rely on that to wake a reader.
Status DatagramSocket::shutdown(bool receiving, bool sending) {
  receive_shut_ = receive_shut_ || receiving;
  send_shut_ = send_shut_ || sending;
  waiters.notify();
  return flow_.remote.host != kAnyAddress ? Status{} : Errno{ENOTCONN};
}

Result<SocketAddress> DatagramSocket::peer_address() const {
  return flow_.remote.port != 0 ? Result<SocketAddress>(name(flow_.remote)) : Errno{ENOTCONN};
}

Events DatagramSocket::poll() {
  const bool has_room = finds_room(flow_.remote.host, ip().mtu());
  return events_if(!datagrams_.empty(), kReadable) | events_if(has_room, kWritableInAnyBand) |
         events_if(error_ != 0 || !errors_.empty(), EPOLLERR) | events_if(receive_shut_, kReadable | EPOLLRDHUP) |
         events_if(receive_shut_ && send_shut_, EPOLLHUP);
}

SyscallResult DatagramSocket::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  if (request != SIOCGSTAMP_OLD && request != SIOCGSTAMPNS_OLD) {
    return InetSocket::ioctl(thread, request, argument);
  }
  if (!last_read_arrival_) {
    return Errno{ENOENT};
  }
  return request == SIOCGSTAMP_OLD ? UserPtr<timeval>{argument}.write(to_timeval(*last_read_arrival_))
                                   : UserPtr<timespec>{argument}.write(to_timespec(*last_read_arrival_));
}

Result<size_t> DatagramSocket::unread_bytes() const {
  return datagrams_.empty() ? 0 : datagrams_.front().payload.size();
}

bool DatagramSocket::has_option_level(int level) const {
  return InetSocket::has_option_level(level) || (level == SOL_UDP && kind().protocol == IPPROTO_UDP) ||
         (level == SOL_RAW && kind().type == SOCK_RAW);
}

}  // namespace simclock::kernel
