#pragma once

#include <cstdint>
#include <utility>

#include "base/result.h"
#include "base/time.h"
#include "tcp/environment.h"
#include "tcp/listing.h"
#include "tcp/options.h"
#include "tcp/receiver.h"
#include "tcp/segment.h"
#include "tcp/sender.h"
#include "tcp/terms.h"

namespace simclock::tcp {

// One end of a TCP connection, without I/O. After any call that takes `now`, the owner wakes waiters by take_events(),
// makes sure that on_timer() is called by next_deadline(), and forgets the port pair if the state is kClosed.
// Destroying it sends nothing.
class Connection {
 public:
  Connection(Output& output, const Identity& identity, const Options& options);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // Call one of these, once.
  void connect(Instant now);
  // Answers a listener's SYN. It is ready for accept() once the state leaves kSynReceived for any but kClosed.
  // While the accept queue is full, withhold segments other than SYNs and resets.
  void accept(Instant now, const Segment& syn);
  // The same for a SYN that a cookie has answered already. Give it the segment that brought the cookie next.
  void accept_answered(const Segment& syn);

  // Without memory, the segment's data is refused.
  void on_segment(Instant now, const Segment& segment, bool has_memory = true);
  // Ask before on_segment: the place in the stream of the urgent byte that it announces, unless that has come already.
  [[nodiscard]] std::optional<uint64_t> urgent_place_in(const Segment& segment) const;
  // Asks the cache for what an acknowledgement touches outside this object.
  void prefetch_buffers() const { sender_.prefetch_buffer(); }
  // Does what is due. Calling it early is harmless, so the owner need not move its timer when the deadline gets later.
  void on_timer(Instant now);
  [[nodiscard]] Instant next_deadline() const {
    return std::min({sender_.deadline(), sender_.pacing_deadline(), receiver_.acks().deadline(), state_deadline_});
  }
  // The output has room again.
  void resume(Instant now);
  // An ICMP error about the segment with this number. It ends a handshake, and otherwise only explains a later timeout.
  void on_unreachable(Sequence sequence, Errno error);
  // Whether an ICMP error that quotes this number can be about this connection.
  [[nodiscard]] bool has_in_flight(Sequence sequence) const {
    return !is_opening() && !is_over() && sender_.outstanding().contains({sequence, sequence});
  }
  // The path carries no larger packets. What was sent in larger ones goes again at once.
  void limit_packets(Instant now, uint32_t mtu);
  // The path may carry packets that large again.
  void allow_packets(uint32_t mtu);
  // In kTimeWait: whether this SYN may end the wait and go to the listener.
  [[nodiscard]] bool yields_to(const Segment& syn) const;

  // Takes as much of `size` as fits. Fails with EAGAIN (no room, or not yet connected), a pending error, EPIPE or the
  // source's error. `more` is MSG_MORE.
  Result<size_t> send(Instant now, Source& source, size_t size, bool more = false);
  // Sends what a cork, MSG_MORE or Nagle's rule holds back.
  void push(Instant now);
  // 0 is the end of the stream. Fails with EAGAIN, a pending error, ENOTCONN or the sink's error.
  Result<size_t> receive(Instant now, Sink& sink, size_t size);
  Result<size_t> peek(Sink& sink, size_t size, size_t offset = 0);

  void shutdown_send(Instant now);
  void shutdown_receive();
  // The program has let go. Unread data makes this a reset. Keep the object until its state is kClosed.
  void close(Instant now);
  // Resets the peer and closes, as SO_LINGER with no time does.
  void abort(Instant now);
  // Whether a lingering close() still has to wait.
  [[nodiscard]] bool is_flushing() const;

  [[nodiscard]] State state() const { return state_; }
  // While it is opening: how often it has repeated its SYN.
  [[nodiscard]] int handshake_retries() const { return retries_; }
  // POLLIN, POLLOUT, POLLRDHUP, POLLHUP, POLLERR and their NORM twins. Finding no room asks for a kWritable event.
  uint32_t poll();
  // The Event bits raised since the last call.
  uint8_t take_events() { return std::exchange(events_, 0); }
  // SO_ERROR: the pending errno or 0, which it clears.
  int take_error();
  void keep_error(int code) { error_ = code; }

  [[nodiscard]] const Options& options() const { return options_; }
  void set_options(Instant now, const Options& options);
  // SO_MAX_PACING_RATE, in bytes a second.
  void limit_pace(uint64_t limit) { sender_.limit_pace(limit, totals_.data_segments_out); }
  [[nodiscard]] bool quick_ack() const { return !receiver_.acks().is_dialogue(); }
  void set_quick_ack(Instant now, bool quick);
  // Sends any acknowledgement that is being delayed.
  void acknowledge(Instant now);
  // Whether there is data to read, but too little to tell the program.
  [[nodiscard]] bool awaits_low_water() const { return receiver_.unread() != 0 && !receiver_.has_enough(options_); }

  [[nodiscard]] size_t unread_bytes() const { return receiver_.unread(); }          // FIONREAD
  [[nodiscard]] size_t unacknowledged_bytes() const { return sender_.buffered(); }  // SIOCOUTQ
  [[nodiscard]] size_t unsent_bytes() const { return sender_.unsent(); }            // SIOCOUTQNSD
  [[nodiscard]] bool has_fin() const { return receiver_.has_fin(); }
  [[nodiscard]] uint64_t bytes_received() const { return totals_.bytes_received; }
  [[nodiscard]] uint64_t bytes_read() const { return bytes_received() - unread_bytes(); }
  [[nodiscard]] uint32_t send_buffer_size() const { return sender_.capacity(options_); }
  [[nodiscard]] uint32_t receive_buffer_size() const;
  [[nodiscard]] uint32_t segment_size() const { return sender_.segment_size(); }
  // Linux's struct tcp_info, as bytes, since <linux/tcp.h> and <netinet/tcp.h> cannot meet in one file.
  [[nodiscard]] Bytes info(Instant now) const;
  [[nodiscard]] Listing listing(Instant now) const;

 private:
  [[nodiscard]] bool is_opening() const { return tcp::is_opening(state_); }
  [[nodiscard]] bool is_over() const { return tcp::is_over(state_); }
  [[nodiscard]] bool marks_every_segment() const { return terms_.ecn && options_.congestion == Congestion::kDctcp; }
  Result<size_t> nothing_to_read();

  // connection_opening.cpp
  void begin_handshake(Instant now, State state);
  void agree_terms(const Segment& syn);
  void send_syn(Instant now);
  void repeat_syn(Instant now);
  void on_segment_in_syn_sent(Instant now, const Segment& segment);
  bool on_segment_in_syn_received(Instant now, const Segment& segment);
  void establish(Instant now, const Segment& segment);
  void choose_congestion_control();
  [[nodiscard]] Duration handshake_timeout() const;
  void on_handshake_timer(Instant now);

  // connection_input.cpp
  bool screen(Instant now, const Segment& segment);
  void on_reset(Instant now, const Segment& segment);
  void challenge(Instant now);
  [[nodiscard]] bool is_credible(Sequence acknowledgement) const;
  bool on_ack(Instant now, const Segment& segment);
  void on_data(Instant now, const Segment& segment);
  void note_congestion_marks(Instant now, const Segment& segment);
  [[nodiscard]] Instant echoed_at(Instant now, const Segment& segment) const;

  // connection_output.cpp
  [[nodiscard]] uint32_t timestamp(Instant now) const;
  [[nodiscard]] Segment make_segment(Instant now, uint8_t flags) const;
  bool transmit(Segment& segment);
  void flush(Instant now);
  void send_data(Instant now);
  void send_ack(Instant now);
  void send_probe(Instant now);
  void send_reset(Instant now);

  // connection_closing.cpp
  void on_fin(Instant now);
  void on_fin_acknowledged(Instant now);
  void await_fin_as_orphan(Instant now);
  void on_segment_in_time_wait(Instant now, const Segment& segment);
  void end(State state, Instant deadline = kNever);
  void fail(int error);
  void time_out();

  // connection_timers.cpp
  void on_sender_timer(Instant now);
  void on_state_timer(Instant now);
  void restart_keepalive(Instant now);
  void on_keepalive_timer(Instant now);

  Output& output_;
  Instant state_deadline_ = kNever;  // For the handshake, keepalive, or the end of kFinWait2 or kTimeWait.
  Instant last_heard_at_;
  uint32_t timestamp_offset_;
  uint32_t peer_timestamp_ = 0;
  uint16_t local_port_;
  uint16_t remote_port_;
  Terms terms_;
  State state_ = State::kClosed;
  uint8_t events_ = 0;
  uint8_t error_ = 0;
  uint8_t soft_error_ = 0;
  uint8_t retries_ = 0;  // Of the SYN, and later of keepalive probes.
  bool is_passive_ : 1 = false;
  bool owes_syn_ : 1 = false;
  bool next_syn_is_copy_ : 1 = false;
  bool is_send_shut_ : 1 = false;
  bool is_receive_shut_ : 1 = false;
  bool is_orphan_ : 1 = false;
  bool echoes_mark_ : 1 = false;
  Options options_;
  Receiver receiver_;
  Sender sender_;
  struct Totals {
    uint64_t bytes_sent = 0;  // Leaving out copies.
    uint64_t bytes_received = 0;
    uint32_t segments_out = 0;
    uint32_t segments_in = 0;
    uint32_t data_segments_out = 0;
    uint32_t data_segments_in = 0;
    uint64_t bytes_resent = 0;
    uint32_t segments_resent = 0;
  } totals_;
  Instant opened_at_;
  Instant next_challenge_at_;
};

// TCP_INFO for a socket with no connection. `state` is Linux's number, such as 7 (closed) or 10 (listening).
Bytes idle_info(uint8_t state, uint64_t pace_limit, uint32_t accept_queue = 0, uint32_t backlog = 0);

}  // namespace simclock::tcp
