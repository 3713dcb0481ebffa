#pragma once

#include <cstdint>

#include "base/result.h"
#include "base/time.h"
#include "tcp/environment.h"
#include "tcp/options.h"
#include "tcp/segment.h"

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

  void on_segment(Instant now, const Segment& segment);
  // Does what is due. Calling it early is harmless, so the owner need not move its timer when the deadline gets later.
  void on_timer(Instant now);
  [[nodiscard]] Instant next_deadline() const;
  // The output has room again.
  void resume(Instant now);
  // An ICMP error about the segment with this number. It ends a handshake, and otherwise only explains a later timeout.
  void on_unreachable(Sequence sequence, Errno error);
  // In kTimeWait: whether this SYN may end the wait and go to the listener.
  [[nodiscard]] bool yields_to(const Segment& syn) const;

  // Takes as much of `size` as fits. Fails with EAGAIN (no room, or not yet connected), a pending error, EPIPE or the
  // source's error. `more` is MSG_MORE.
  Result<size_t> send(Instant now, Source& source, size_t size, bool more = false);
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

  [[nodiscard]] State state() const;
  // POLLIN, POLLOUT, POLLRDHUP, POLLHUP, POLLERR and their NORM twins. Finding no room asks for a kWritable event.
  uint32_t poll();
  // The Event bits raised since the last call.
  uint8_t take_events();
  // SO_ERROR: the pending errno or 0, which it clears.
  int take_error();

  [[nodiscard]] const Options& options() const;
  void set_options(Instant now, const Options& options);
  [[nodiscard]] bool quick_ack() const;
  void set_quick_ack(Instant now, bool quick);

  [[nodiscard]] size_t unread_bytes() const;          // FIONREAD
  [[nodiscard]] size_t unacknowledged_bytes() const;  // SIOCOUTQ
  [[nodiscard]] size_t unsent_bytes() const;          // SIOCOUTQNSD
  [[nodiscard]] uint32_t send_buffer_size() const;
  [[nodiscard]] uint32_t receive_buffer_size() const;
  [[nodiscard]] uint32_t segment_size() const;
  // Linux's struct tcp_info, as bytes, since <linux/tcp.h> and <netinet/tcp.h> cannot meet in one file.
  [[nodiscard]] Bytes info(Instant now) const;
};

// TCP_INFO for a socket with no connection. `state` is Linux's number, such as 7 (closed) or 10 (listening).
Bytes idle_info(uint8_t state, uint32_t accept_queue = 0, uint32_t backlog = 0);

}  // namespace simclock::tcp
