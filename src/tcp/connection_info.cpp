#include <linux/tcp.h>

#include "tcp/connection.h"

namespace simclock::tcp {
namespace {

tcp_info blank_info(uint8_t state, uint64_t pace_limit) {
  tcp_info info;
  std::memset(&info, 0, sizeof info);  // Spare bits reach the guest too.
  info.tcpi_state = state;
  info.tcpi_rto = kInitialTimeout / 1us;
  info.tcpi_snd_mss = kDefaultSegmentSize;
  info.tcpi_snd_cwnd = CongestionWindow::kInitialSize;
  info.tcpi_snd_ssthresh = CongestionWindow::kNoThreshold;
  info.tcpi_reordering = kDuplicateThreshold;
  info.tcpi_pacing_rate = info.tcpi_max_pacing_rate = pace_limit;
  return info;
}

Bytes to_bytes(const tcp_info& info) { return {bytes_of(info).begin(), bytes_of(info).end()}; }

void describe(const Terms& terms, tcp_info& info) {
  info.tcpi_options = (terms.timestamps ? TCPI_OPT_TIMESTAMPS : 0) | (terms.sack ? TCPI_OPT_SACK : 0) |
                      (terms.scaling ? TCPI_OPT_WSCALE : 0) | (terms.ecn ? TCPI_OPT_ECN : 0);
  info.tcpi_snd_wscale = terms.send_scale;
  info.tcpi_rcv_wscale = terms.receive_scale;
  info.tcpi_advmss = terms.receive_size;
  info.tcpi_pmtu = terms.offered_size() + kHeaderBytes + kIpHeaderBytes;
}

void describe(Instant now, const Sender& sender, tcp_info& info) {
  const auto& [outstanding, board, round_trip, window] = sender.flight();
  info.tcpi_ca_state = static_cast<uint8_t>(sender.phase());
  info.tcpi_retransmits = sender.timeouts();
  info.tcpi_probes = sender.unanswered_probes();
  info.tcpi_backoff = round_trip.backoff();
  info.tcpi_rto = round_trip.timeout() / 1us;
  info.tcpi_rtt = round_trip.smoothed() / 1us;
  info.tcpi_rttvar = round_trip.deviation() / 1us;
  info.tcpi_min_rtt = round_trip.minimum() / 1us;
  info.tcpi_snd_mss = sender.segment_size();
  info.tcpi_pacing_rate = sender.pace();
  info.tcpi_reordering = sender.reordering();
  info.tcpi_unacked = board.size();
  info.tcpi_sacked = board.sacked();
  info.tcpi_lost = board.lost();
  info.tcpi_retrans = board.resent();
  info.tcpi_snd_cwnd = window.size();
  info.tcpi_snd_ssthresh = window.threshold();
  info.tcpi_snd_wnd = sender.peer_window();
  info.tcpi_notsent_bytes = sender.unsent();
  info.tcpi_last_data_sent = (now - sender.last_sent_at()) / 1ms;
}

void describe(Instant now, const Receiver& receiver, tcp_info& info) {
  info.tcpi_ato = receiver.acks().delay() / 1us;
  info.tcpi_rcv_mss = receiver.acks().full_size();
  info.tcpi_last_data_recv = (now - receiver.acks().last_data_at()) / 1ms;
  info.tcpi_rcv_ssthresh = receiver.window().ramp();
  info.tcpi_rcv_rtt = receiver.window().round_trip() / 1us;
  info.tcpi_rcv_space = receiver.window().most_read();
}

}  // namespace

Bytes Connection::info(Instant now) const {
  tcp_info info =
      blank_info(static_cast<uint8_t>(state_ == State::kTimeWait ? State::kClosed : state_), sender_.pace_limit());
  if (is_opening()) {
    info.tcpi_retransmits = retries_;
    info.tcpi_unacked = 1;
    info.tcpi_rto = handshake_timeout() / 1us;
  } else {
    describe(terms_, info);
    describe(now, sender_, info);
    describe(now, receiver_, info);
    info.tcpi_probes += retries_;
    info.tcpi_last_ack_recv = (now - last_heard_at_) / 1ms;
    // Linux counts the SYN of the end that connected.
    info.tcpi_bytes_acked = totals_.bytes_sent - (sender_.buffered() - sender_.unsent()) + (is_passive_ ? 0 : 1);
  }
  info.tcpi_total_retrans = totals_.segments_resent;
  info.tcpi_bytes_sent = totals_.bytes_sent + totals_.bytes_resent;
  info.tcpi_bytes_retrans = totals_.bytes_resent;
  info.tcpi_bytes_received = totals_.bytes_received;
  info.tcpi_segs_out = totals_.segments_out;
  info.tcpi_segs_in = totals_.segments_in;
  info.tcpi_data_segs_out = totals_.data_segments_out;
  info.tcpi_data_segs_in = totals_.data_segments_in;
  return to_bytes(info);
}

Listing Connection::listing(Instant now) const {
  using enum Listing::Timer;
  const bool is_ending = state_ == State::kTimeWait || (state_ == State::kFinWait2 && is_orphan_);
  const bool is_sending = sender_.deadline() != kNever;
  const Instant due = is_sending ? sender_.deadline() : state_deadline_;
  const Listing::Timer other_timer = is_opening() ? kRetransmit : is_ending ? kTimeWait : kKeepalive;
  const Flight& flight = sender_.flight();
  const uint32_t threshold = flight.window.threshold();
  return {.timer = due == kNever             ? kNone
                   : !is_sending             ? other_timer
                   : sender_.is_persisting() ? kPersist
                                             : kRetransmit,
          .time_left = due == kNever ? 0ns : std::max(due - now, 0ns),
          .timeouts = is_opening() ? retries_ : sender_.timeouts(),
          .unanswered_probes = is_opening() || is_ending ? 0U : retries_ + sender_.unanswered_probes(),
          .has_more = !is_ending && !(is_passive_ && is_opening()),
          .timeout = is_opening() ? handshake_timeout() : flight.round_trip.timeout(),
          .ack_delay = receiver_.acks().delay(),
          .quick_acks = receiver_.acks().quick_acks(),
          .is_dialogue = receiver_.acks().is_dialogue(),
          .window = is_opening() && retries_ != 0 ? 1 : flight.window.size(),
          .threshold = threshold == CongestionWindow::kNoThreshold ? -1 : static_cast<int32_t>(threshold)};
}

Bytes idle_info(uint8_t state, uint64_t pace_limit, uint32_t accept_queue, uint32_t backlog) {
  tcp_info info = blank_info(state, pace_limit);
  info.tcpi_unacked = accept_queue;
  info.tcpi_sacked = backlog;
  return to_bytes(info);
}

}  // namespace simclock::tcp
