#include "guest/kernel/net/tcp/tcp_endpoint.h"

#include <algorithm>

#include "base/prefetch.h"
#include "guest/kernel/files/signal_owner.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"
#include "guest/kernel/net/tcp/tcp_socket.h"
#include "guest/kernel/poll/events.h"

namespace simclock::kernel {
namespace {

constexpr Duration kNearFuture = 2s;

struct BufferSource final : tcp::Source {
  explicit BufferSource(UserBuffer& from) : buffer(from) {}
  Status copy_in(MutableByteView to) override { return buffer.copy_in(to); }
  UserBuffer& buffer;
};

tcp::Options to_connection_options(const OptionStore& options, const TcpProtocol& protocol) {
  tcp::Options result;
  result.no_delay = options.has(option::kNoDelay);
  result.cork = options.has(option::kTcpCork);
  result.keepalive = options.has(option::kKeepAlive);
  result.thin_linear_timeouts = options.has(option::kThinTimeouts);
  result.delays_first_ack = options.has(option::kDeferAccept) || !options.has(option::kQuickAck);
  result.congestion = protocol.congestion_for(options);
  result.send_buffer = options[option::kSendBuffer];
  result.receive_buffer = options[option::kReceiveBuffer];
  result.receive_low_water = options[option::kReceiveLowWater];
  result.unsent_low_water = options[option::kUnsentLowWater];
  result.user_timeout_ms = options[option::kUserTimeout];
  result.window_clamp = options[option::kWindowClamp];
  result.max_segment = options[option::kMaxSegment];
  result.keepalive_idle_s = options[option::kKeepAliveIdle];
  result.keepalive_interval_s = options[option::kKeepAliveInterval];
  result.keepalive_probes = options[option::kKeepAliveProbes];
  result.syn_retries = options[option::kSynRetries];
  result.fin_timeout_s = options[option::kFinTimeout];
  return result;
}

Events to_poll_events(uint8_t events) {
  return events_if((events & tcp::kStateChanged) != 0, kAnyEvent) |
         events_if((events & tcp::kReadable) != 0, kReadable) | events_if((events & tcp::kWritable) != 0, kWritable);
}

}  // namespace

TcpEndpoint::TcpEndpoint(TcpProtocol& protocol, const Flow& flow, const tcp::Identity& identity,
                         const OptionStore& options)
    : first_byte_(identity.initial_sequence + 1),
      protocol_(protocol),
      flow_(flow),
      memory_(protocol.memory()),
      near_alarm_(protocol.kernel().timers(), *this),
      distant_alarm_(protocol.distant_timers().queue(), *this),
      connection_(*this, identity, to_connection_options(options, protocol)) {
  take_own_options(options);
}

void TcpEndpoint::take_own_options(const OptionStore& options) {
  const bool is_ipv6 = flow_.remote.host == kIpv6Loopback;
  const int64_t discovery = options[option::kMtuDiscovery];
  marks_.tos = options[option::kTos] & ~kEcnBits;
  marks_.ttl = options[is_ipv6 ? option::kHopLimit : option::kTtl];
  marks_.dont_fragment = discovery == IP_PMTUDISC_WANT || discovery == IP_PMTUDISC_DO;
  follows_path_mtu_ = discovery >= IP_PMTUDISC_WANT && discovery <= IP_PMTUDISC_PROBE;
  least_ttl_ = options[is_ipv6 ? option::kLeastHopLimit : option::kLeastTtl];
  marks_.device = options[option::kDeviceIndex];
  if (options[option::kPacingRate] != option::kPacingRate.initial) {
    connection_.limit_pace(options.pace_limit());
  }
  if (!options.has(option::kTimestamp) && !options.has(option::kTimestampNs)) {
    arrivals_.reset();
  } else if (!arrivals_) {
    arrivals_ = std::make_unique<ArrivalTimes>();
  }
  urgent.is_in_line = options.has(option::kUrgentInLine);
  reuses_address_ = options.has(option::kReuseAddress);
  reuses_port_ = options.has(option::kReusePort);
}

void TcpEndpoint::set_options(const OptionStore& options) {
  take_own_options(options);
  connection_.set_options(protocol_.now(), to_connection_options(options, protocol_));
  settle();
}

void TcpEndpoint::answer_once(const tcp::Segment& syn) {
  can_wait_for_room_ = false;
  connection_.accept(protocol_.now(), syn);
}

void TcpEndpoint::take(const tcp::Segment& segment, bool has_memory) {
  const uint64_t before = connection_.bytes_received();
  const bool had_fin = connection_.has_fin();
  if (segment.has(tcp::kUrg) || urgent.is_ahead(connection_)) [[unlikely]] {
    take_near_urgent_data(segment, has_memory);
  } else {
    connection_.on_segment(protocol_.now(), segment, has_memory);
  }
  if (!arrivals_) [[likely]] {
    return;
  }
  arrivals_->forget_before(connection_.bytes_read());
  if (connection_.bytes_received() > before) {
    arrivals_->add(before, connection_.bytes_received(), protocol_.ip().arrival_time());
  } else if (connection_.has_fin() && !had_fin) {
    arrivals_->add_end(protocol_.ip().arrival_time());
  }
}

void TcpEndpoint::take_near_urgent_data(const tcp::Segment& segment, bool has_memory) {
  const uint64_t before = connection_.bytes_received();
  const std::optional<uint64_t> place = connection_.urgent_place_in(segment);
  const bool had_come = urgent.has_come(connection_);
  connection_.on_segment(protocol_.now(), segment, has_memory);
  const bool is_new = place && urgent.move_to(*place, before, protocol_.now(), connection_);
  if (socket != nullptr && is_new && socket->signal_owner) {
    socket->signal_owner->send_urgent();
  }
  if (socket != nullptr && (is_new || !had_come) && urgent.has_come(connection_)) {
    socket->waiters.notify(EPOLLPRI);
  }
}

TcpEndpoint::LentStreams& TcpEndpoint::loans() {
  if (!loans_) {
    loans_ = std::make_unique<LentStreams>();
  }
  return *loans_;
}

Result<size_t> TcpEndpoint::send(UserBuffer& buffer, size_t size, bool more) {
  if (protocol_.ip().has_met_a_narrow_path()) [[unlikely]] {
    connection_.allow_packets(protocol_.ip().mtu_to(flow_.remote.host));
  }
  BufferSource source(buffer);
  const size_t sent = TRY(connection_.send(protocol_.now(), source, size, more));
  if (buffer.may_be_lent()) {
    TcpEndpoint* peer = protocol_.local_peer_of(flow_);
    buffer.pass_on_loans(sent, peer != nullptr ? peer->loans().received : loans().sent, bytes_written_);
  }
  bytes_written_ += sent;
  return sent;
}

uint64_t TcpEndpoint::memory_to_send() const {
  // One that is over has an error to give.
  return tcp::is_over(connection_.state()) ? UINT64_MAX : memory_.room_to_send(connection_.unacknowledged_bytes());
}

bool TcpEndpoint::has_memory_to_receive() const {
  const size_t unread = connection_.unread_bytes();
  return unread < connection_.options().receive_low_water || memory_.may_receive(unread);
}

void TcpEndpoint::settle() {
  if (loans_) [[unlikely]] {
    loans_->sent.forget_before(bytes_written_ - connection_.unacknowledged_bytes());
    loans_->received.forget_before(connection_.bytes_read());
  }
  memory_.set(connection_.unacknowledged_bytes() + connection_.unread_bytes());
  // A sender without memory may need the acknowledgement to go on, and no read will prompt one below the mark.
  if (connection_.awaits_low_water() && memory_.is_used_up()) [[unlikely]] {
    connection_.acknowledge(protocol_.now());
  }
  uint8_t events = connection_.take_events();
  if (awaits_memory_ && memory_to_send() > 0) [[unlikely]] {
    awaits_memory_ = false;
    events |= tcp::kWritable;
  }
  if (events != 0 && socket != nullptr) {
    last_waiter_ = socket->waiters.first();
    socket->waiters.notify(to_poll_events(events));
  }
  if (!in_table_) {
    return;
  }
  const tcp::State before = std::exchange(last_state_, connection_.state());
  if (connection_.state() == tcp::State::kClosed) {
    ProtocolCounters& counters = protocol_.ip().counters;
    counters.tcp_failed_opens += is_opening(before) ? 1 : 0;
    counters.tcp_connections_reset += before == tcp::State::kEstablished || before == tcp::State::kCloseWait ? 1 : 0;
    cut_off();
    protocol_.forget(flow_);
    return;
  }
  set_alarms();
}

// A near deadline is followed exactly: it is nearly always withdrawn, and a stale one would wake the guest for nothing.
// A distant one moves later with every packet, so its alarm stays put, and is set again if it goes off early.
void TcpEndpoint::set_alarms() {
  const Instant due = connection_.next_deadline();
  if (due > protocol_.now() + kNearFuture) {
    near_alarm_.cancel();
    protocol_.distant_timers().set_no_later_than(distant_alarm_, due);
  } else if (const Instant truly_due = protocol_.kernel().true_instant(due); truly_due != near_alarm_.deadline()) {
    near_alarm_.set(truly_due);
  }
}

void TcpEndpoint::prefetch_neighbours() const {
  if (socket != nullptr) {
    prefetch(*static_cast<const TcpSocket*>(socket));
  }
  if (last_waiter_ != nullptr) {
    prefetch_lines<2>(last_waiter_);
  }
  connection_.prefetch_buffers();
}

void TcpEndpoint::cut_off() {
  in_table_ = false;
  near_alarm_.cancel();
  distant_alarm_.cancel();
  unlink();
}

bool TcpEndpoint::transmit(const tcp::Segment& segment) {
  if (!in_table_ || !protocol_.ip().leads_to(device(), flow_.remote.host)) {
    return true;
  }
  if (!segment.has(tcp::kRst) && !protocol_.ip().has_room(flow_.remote.host, segment.wire_size()) &&
      can_wait_for_room_) {
    protocol_.ip().wait_for_room(*this);
    return false;
  }
  if (loans_) [[unlikely]] {
    emit_with_lent_pages(segment);
  } else {
    protocol_.emit(flow_, segment, marks_);
  }
  ++marks_.id;
  return true;
}

void TcpEndpoint::emit_with_lent_pages(tcp::Segment segment) {
  const uint64_t place = bytes_written_ + static_cast<int32_t>(segment.sequence - (first_byte_ + bytes_written_));
  Bytes first, rest;
  segment.payload = loans_->sent.current(place, segment.payload, first);
  segment.payload_rest = loans_->sent.current(place + segment.payload.size(), segment.payload_rest, rest);
  protocol_.emit(flow_, segment, marks_);
}

void TcpEndpoint::count(tcp::Incident incident) { protocol_.count(incident); }

void TcpEndpoint::Alarm::on_expiry() {
  prefetch(endpoint);
  tcp::Connection& connection = endpoint.connection_;
  if (endpoint.half_open && endpoint.protocol_.now() >= connection.next_deadline() &&
      !endpoint.half_open->outlasts_timeout(connection.handshake_retries())) [[unlikely]] {
    endpoint.cut_off();
    return endpoint.protocol_.forget(endpoint.flow_);
  }
  connection.on_timer(endpoint.protocol_.now());
  endpoint.settle();
}

void TcpEndpoint::on_events(Events) {
  connection_.resume(protocol_.now());
  settle();
}

}  // namespace simclock::kernel
