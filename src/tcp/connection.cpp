// What a program does with an open connection.
#include "tcp/connection.h"

#include <poll.h>

namespace simclock::tcp {

Connection::Connection(Output& output, const Identity& identity, const Options& options)
    : output_(output),
      timestamp_offset_(identity.timestamp_offset),
      local_port_(identity.local_port),
      remote_port_(identity.remote_port),
      options_(options),
      sender_(identity.initial_sequence + 1) {
  // Until the handshake says otherwise, the terms hold what we offer.
  const uint32_t fits = std::min<uint32_t>(identity.mtu, UINT16_MAX) - kIpHeaderBytes - kHeaderBytes;
  terms_.receive_size = options.max_segment != 0 ? std::min<uint32_t>(options.max_segment, fits) : fits;
  terms_.receive_scale = ReceiveWindow::scale_for(options);
}

Result<size_t> Connection::send(Instant now, Source& source, size_t size, bool more) {
  if (error_ != 0) {
    return Errno{take_error()};
  }
  if (is_send_shut_ || is_over()) {
    return Errno{EPIPE};
  }
  if (is_opening()) {
    return Errno{EAGAIN};
  }
  sender_.expect_more(more);
  size_t total = 0;
  do {
    const auto written = total < size ? sender_.write(now, source, size - total, options_) : 0U;
    if (!written && total == 0) {
      return written;
    }
    if (!written) {
      flush(now);  // The write had held data back, to add to it.
      break;
    }
    total += *written;
    flush(now);
  } while (total < size);
  return total;
}

void Connection::push(Instant now) {
  sender_.push();
  flush(now);
}

Result<size_t> Connection::receive(Instant now, Sink& sink, size_t size) {
  const size_t count = TRY(peek(sink, size));
  if (count != 0) {
    receiver_.consume(now, count, options_);
    if (receiver_.acks().is_due() && !is_over()) {
      send_ack(now);
    }
  }
  return count;
}

Result<size_t> Connection::peek(Sink& sink, size_t size, size_t offset) {
  return offset < receiver_.unread() ? receiver_.peek(sink, size, offset) : nothing_to_read();
}

Result<size_t> Connection::nothing_to_read() {
  if (error_ != 0 && !receiver_.has_fin()) {
    return Errno{take_error()};
  }
  if (is_receive_shut_) {
    return 0U;
  }
  return Errno{state_ == State::kClosed ? ENOTCONN : EAGAIN};
}

uint32_t Connection::poll() {
  uint32_t ready = error_ != 0 ? POLLERR : 0;
  if (is_over() || (is_send_shut_ && is_receive_shut_)) {
    ready |= POLLHUP;
  }
  if (is_receive_shut_) {
    ready |= POLLIN | POLLRDNORM | POLLRDHUP;
  }
  if (is_opening()) {
    return ready;
  }
  if (receiver_.has_enough(options_)) {
    ready |= POLLIN | POLLRDNORM;
  }
  if (is_send_shut_ || sender_.is_writable(options_)) {
    return ready | POLLOUT | POLLWRNORM;
  }
  sender_.ask_for_room();
  return ready;
}

int Connection::take_error() { return std::exchange(error_ != 0 ? error_ : soft_error_, 0); }

void Connection::set_options(Instant now, const Options& options) {
  const Options before = std::exchange(options_, options);
  if (is_opening() || is_over()) {
    return;
  }
  if (options.congestion != before.congestion) {
    choose_congestion_control();
  }
  if (options.keepalive != before.keepalive || options.keepalive_idle_s != before.keepalive_idle_s) {
    restart_keepalive(now);
  }
  if ((options.no_delay && !before.no_delay) || (before.cork && !options.cork)) {
    sender_.push();
  }
  if (options.receive_low_water < before.receive_low_water && receiver_.has_enough(options_)) {
    events_ |= kReadable;
  }
  receiver_.window().apply(options);
  flush(now);
}

void Connection::set_quick_ack(Instant now, bool quick) {
  receiver_.acks().set_dialogue(!quick);
  if (quick) {
    acknowledge(now);
  }
}

void Connection::acknowledge(Instant now) {
  AckPolicy& acks = receiver_.acks();
  if (acks.is_owed() && !is_opening() && !is_over()) {
    acks.demand();
    send_ack(now);
  }
}

uint32_t Connection::receive_buffer_size() const {
  return options_.receive_buffer != 0 ? options_.receive_buffer : receiver_.window().buffer_size();
}

}  // namespace simclock::tcp
