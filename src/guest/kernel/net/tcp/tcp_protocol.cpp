#include "guest/kernel/net/tcp/tcp_protocol.h"

#include <algorithm>

#include "guest/kernel/net/name_service.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/tcp/tcp_socket.h"
#include "tcp/syn_cookie.h"

namespace simclock::kernel {
namespace {

constexpr Duration kSequenceTick = 64ns;
// A shorter payload is quicker to copy.
constexpr size_t kLeastHeldBytes = 512;

bool opens_connection(const tcp::Segment& segment) {
  return segment.has(tcp::kSyn) && !segment.has(tcp::kAck | tcp::kRst | tcp::kFin);
}

// TCP_DEFER_ACCEPT: a bare acknowledgement does not end the handshake until the SYN-ACK has been repeated that long.
bool defers(const TcpSocket& listener, const tcp::Connection& connection, const tcp::Segment& segment) {
  constexpr int kMostRetries = 5;
  const int64_t seconds = listener.options()[option::kDeferAccept];
  const int retries = connection.handshake_retries();
  return seconds > 0 && segment.payload_size() == 0 && !segment.has(tcp::kSyn | tcp::kRst | tcp::kFin) &&
         retries < kMostRetries && (1 << retries) - 1 < seconds;
}

}  // namespace

TcpProtocol::TcpProtocol(Kernel& kernel, IpLayer& ip)
    : kernel_(kernel), ip_(ip), distant_timers_(kernel), secret_(kernel.random().next()) {}

TcpProtocol::~TcpProtocol() = default;

TcpSocket* TcpProtocol::find_listener(const Flow& flow, int interface) const {
  return static_cast<TcpSocket*>(find_receiver(flow, interface));
}

int64_t TcpProtocol::least_ttl_for(const Flow& flow, int interface, const TcpEndpoint* endpoint) const {
  if (endpoint != nullptr) {
    return endpoint->least_ttl();
  }
  const TcpSocket* listener = find_listener(flow, interface);
  return listener != nullptr
             ? listener->options()[flow.remote.host == kIpv6Loopback ? option::kLeastHopLimit : option::kLeastTtl]
             : 0;
}

void TcpProtocol::receive(const IpPacket& packet) {
  const auto segment = tcp::parse_segment(packet.payload, static_cast<tcp::Ecn>(packet.header.tos & kEcnBits));
  if (!segment) {
    return;
  }
  ++ip_.counters.tcp_received;
  const Flow flow = reversed(flow_of_sender(packet));
  const int interface = packet.header.interface();
  TcpEndpoint* endpoint = endpoints_.find(flow);
  if (packet.header.ttl < least_ttl_for(flow, interface, endpoint)) [[unlikely]] {
    return;
  }
  if (flow.local == kNameServer) [[unlikely]] {
    receive_for_name_server(flow, interface, *segment);
  } else if (endpoint == nullptr) {
    receive_unmatched(flow, interface, *segment);
  } else if (!admits(endpoint->device(), interface)) [[unlikely]] {
    refuse(flow, interface, *segment);
  } else if (endpoint->half_open) {
    continue_handshake(endpoint, interface, *segment);
  } else if (opens_connection(*segment) && endpoint->connection().state() == tcp::State::kTimeWait &&
             endpoint->connection().yields_to(*segment) && find_listener(flow, interface) != nullptr) {
    endpoint->cut_off();
    forget(flow);
    receive_unmatched(flow, interface, *segment);
  } else {
    endpoint->take(*segment, endpoint->has_memory_to_receive());
    endpoint->settle();
  }
}

// It takes every connection at once.
void TcpProtocol::receive_for_name_server(const Flow& flow, int interface, const tcp::Segment& segment) {
  EndpointPtr endpoint = endpoints_.find(flow);
  if (endpoint) {
    endpoint->take(segment);
    kernel_.network().names().serve(endpoint);
  } else if (opens_connection(segment)) {
    endpoint = add_endpoint(flow, NameService::stream_options());
    endpoint->connection().accept(now(), segment);
  } else {
    return refuse(flow, interface, segment);
  }
  endpoint->settle();
}

// A full accept queue drops the segment, and the peer has to try again.
void TcpProtocol::receive_unmatched(const Flow& flow, int interface, const tcp::Segment& segment) {
  TcpSocket* listener = find_listener(flow, interface);
  const auto answered = listener != nullptr ? tcp::redeem_cookie(now(), secret_of(flow), segment) : std::nullopt;
  if (listener == nullptr || (segment.has(tcp::kAck) && !answered)) {
    return refuse(flow, interface, segment);
  }
  if (!answered && !opens_connection(segment)) {
    return;
  }
  ip_.counters.tcp_cookies_received += answered ? 1 : 0;
  if (!listener->can_queue()) {
    ++ip_.counters.tcp_listen_overflows;
  } else if (answered) {
    const EndpointPtr endpoint = add_endpoint(flow, listener->options(), segment.acknowledgement - 1);
    endpoint->connection().accept_answered(*answered);
    complete_handshake(endpoint, *listener, segment);
  } else {
    answer_syn(flow, *listener, segment);
  }
}

void TcpProtocol::answer_syn(const Flow& flow, const TcpSocket& listener, const tcp::Segment& syn) {
  if (listener.syn_queue()->is_full()) {
    ++ip_.counters.tcp_cookies_sent;
    const tcp::Identity identity = identity_for(flow, tcp::make_cookie(now(), secret_of(flow), syn));
    return TcpEndpoint(*this, flow, identity, listener.options()).answer_once(tcp::as_cookie_keeps(syn));
  }
  const EndpointPtr endpoint = add_endpoint(flow, listener.options());
  endpoint->half_open = std::make_unique<HalfOpen>(listener.syn_queue());
  endpoint->connection().accept(now(), syn);
  endpoint->settle();
}

// The listener is looked up afresh, so a half-open connection needs no tie to it.
void TcpProtocol::continue_handshake(const EndpointPtr& endpoint, int interface, const tcp::Segment& segment) {
  TcpSocket* listener = find_listener(endpoint->flow(), interface);
  if (listener == nullptr) {
    endpoint->cut_off();
    forget(endpoint->flow());
    refuse(endpoint->flow(), interface, segment);
    return;
  }
  if (defers(*listener, endpoint->connection(), segment)) {
    return;
  }
  if (!listener->can_queue() && !segment.has(tcp::kSyn | tcp::kRst)) {
    ++ip_.counters.tcp_listen_overflows;
    return;
  }
  complete_handshake(endpoint, *listener, segment);
}

void TcpProtocol::complete_handshake(const EndpointPtr& endpoint, TcpSocket& listener, const tcp::Segment& segment) {
  endpoint->take(segment);
  const tcp::State state = endpoint->connection().state();
  if (state != tcp::State::kSynReceived && state != tcp::State::kClosed) {
    endpoint->half_open.reset();
    ++ip_.counters.tcp_passive_opens;
    listener.queue(endpoint);
  }
  endpoint->settle();
}

// Linux does not refuse what came by a device that has no route to its address.
void TcpProtocol::refuse(const Flow& flow, int interface, const tcp::Segment& segment) {
  if (const std::optional<tcp::Segment> reset = tcp::reset_for(segment);
      reset && interface == interface_for(flow.local.host)) {
    emit(flow, *reset);
  }
}

void TcpProtocol::report(const IcmpError& error) {
  const Flow flow = flow_of_sender(error.quoted);
  TcpEndpoint* endpoint = endpoints_.find(flow);
  if (endpoint == nullptr) {
    return;
  }
  tcp::Connection& connection = endpoint->connection();
  const tcp::Sequence sequence{ntohl(load<uint32_t>(&error.quoted.payload[offsetof(tcphdr, seq)]))};
  if (!error.problem.is_about_size()) {
    connection.on_unreachable(sequence, error.problem.meaning());
  } else if (endpoint->follows_path_mtu() && connection.has_in_flight(sequence)) {
    ip_.learn_path_mtu(flow.remote.host, error.problem.mtu);
    connection.limit_packets(now(), ip_.mtu_to(flow.remote.host));
  }
  endpoint->settle();
}

void TcpProtocol::emit(const Flow& flow, const tcp::Segment& segment, IpMarks marks) {
  const IpHeader header{.source = flow.local.host,
                        .destination = flow.remote.host,
                        .protocol = IPPROTO_TCP,
                        .tos = static_cast<uint8_t>(marks.tos | static_cast<uint8_t>(segment.ecn)),
                        .ttl = marks.ttl,
                        .dont_fragment = marks.dont_fragment,
                        .device = marks.device,
                        .id = marks.id};
  ++ip_.counters.tcp_sent;
  ip_.counters.tcp_resets_sent += segment.has(tcp::kRst) ? 1 : 0;
  const bool may_hold = segment.payload_size() >= kLeastHeldBytes && !ip_.is_local(header.destination) &&
                        ip_.is_anothers(header.destination);
  if (const auto held = may_hold ? HeldBytes::hold(segment.payload, segment.payload_rest) : std::nullopt) {
    tcp::write_header(segment, header.source, header.destination, ip_.emit(header, segment.wire_size(), false, &*held));
  } else {
    bytes_copied_ += segment.payload_size();
    tcp::write_segment(segment, header.source, header.destination, ip_.emit(header, segment.wire_size()));
  }
}

Result<EndpointPtr> TcpProtocol::connect(Flow flow, const OptionStore& options) {
  const bool port_was_chosen = flow.local.port != 0;
  if (!port_was_chosen) {
    // Connections to different places may share a port. One to its own port connects with nobody listening, which
    // cannot happen at an odd port, since Linux tries the even ones first.
    const auto is_usable = [&](uint16_t port) {
      const Flow candidate{{flow.local.host, port}, flow.remote};
      return !PortTable::is_used(port) && (candidate.local != candidate.remote || port % 2 == 0) &&
             claim(candidate, false);
    };
    flow.local.port = pick_ephemeral_port(kernel_.random(), is_usable).value_or(0);
  }
  if (flow.local.port == 0 || !claim(flow, port_was_chosen)) {
    return Errno{EADDRNOTAVAIL};
  }
  EndpointPtr endpoint = add_endpoint(flow, options);
  ++ip_.counters.tcp_active_opens;
  endpoint->connection().connect(now());
  endpoint->settle();
  return endpoint;
}

// TIME_WAIT gives way to a program that bound the port itself, and on the loopback (tcp_tw_reuse = 2).
bool TcpProtocol::claim(const Flow& flow, bool port_was_chosen) {
  TcpEndpoint* old = endpoints_.find(flow);
  if (old == nullptr) {
    return true;
  }
  if (old->connection().state() != tcp::State::kTimeWait || !(port_was_chosen || ip_.is_local(flow.remote.host))) {
    return false;
  }
  old->cut_off();
  forget(flow);
  return true;
}

// The first sequence number follows a clock (RFC 6528), so that a new connection starts beyond an old one.
tcp::Identity TcpProtocol::identity_for(const Flow& flow, std::optional<tcp::Sequence> cookie) const {
  const tcp::Sequence usual{static_cast<uint32_t>(secret_of(flow) + now().time_since_epoch() / kSequenceTick)};
  return {.local_port = flow.local.port,
          .remote_port = flow.remote.port,
          .initial_sequence = cookie.value_or(usual),
          .timestamp_offset = static_cast<uint32_t>(mix64(secret_ + flow.remote.host.value)),
          .mtu = static_cast<uint32_t>(ip_.mtu_to(flow.remote.host))};
}

EndpointPtr TcpProtocol::add_endpoint(const Flow& flow, const OptionStore& options,
                                      std::optional<tcp::Sequence> cookie) {
  EndpointPtr endpoint = new TcpEndpoint(*this, flow, identity_for(flow, cookie), options);
  kernel_.charge(&scenario::Profile::connection);
  endpoints_.add(endpoint);
  return endpoint;
}

void TcpProtocol::drop_connections() {
  for (const auto& [flow, endpoint] : endpoints_.all()) {
    endpoint->cut_off();
  }
  endpoints_.clear();
}

bool TcpProtocol::is_used(uint16_t port) const { return PortTable::is_used(port) || endpoints_.uses_port(port); }

bool TcpProtocol::conflicts(const InetSocket& socket, InetAddress address) const {
  const bool reuses_address = socket.options().has(option::kReuseAddress);
  const bool reuses_port = socket.options().has(option::kReusePort);
  const auto is_in_the_way = [&](const auto& entry) {
    const auto& [flow, endpoint] = entry;
    return flow.local.port == address.port && overlap(flow.local.host, address.host) &&
           overlap(version_of(flow.local.host), socket.versions()) &&
           (endpoint->device() == 0 || admits(socket.device(), endpoint->device())) &&
           !(reuses_address && endpoint->reuses_address()) && !(reuses_port && endpoint->reuses_port());
  };
  return PortTable::conflicts(socket, address) ||
         (endpoints_.uses_port(address.port) && std::ranges::any_of(endpoints_.all(), is_in_the_way));
}

tcp::Congestion TcpProtocol::congestion_for(const OptionStore& options) const {
  if (const int64_t chosen = options[option::kCongestion]; chosen != option::kCongestion.initial) {
    return static_cast<tcp::Congestion>(chosen);
  }
  switch (kernel_.spec().congestion) {
    case scenario::Congestion::kReno:
      return tcp::Congestion::kReno;
    case scenario::Congestion::kDctcp:
      return tcp::Congestion::kDctcp;
    default:
      return tcp::Congestion::kCubic;
  }
}

}  // namespace simclock::kernel
