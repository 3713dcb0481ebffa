#include "guest/kernel/net/tcp/urgent_mark.h"

#include "guest/kernel/poll/events.h"

namespace simclock::kernel {
namespace {

void pass_over_byte(Instant now, tcp::Connection& connection) {
  struct Nowhere final : tcp::Sink {
    Status copy_out(ByteView /*from*/) override { return {}; }
  } nowhere;
  std::ignore = connection.receive(now, nowhere, 1);
}

}  // namespace

// The byte of the old mark becomes an ordinary one, unless the reader has reached it.
bool UrgentMark::move_to(uint64_t place, uint64_t received_before, Instant now, tcp::Connection& connection) {
  if (is_ahead(connection) && place <= place_) {
    return false;
  }
  if (is_next(connection) && !is_in_line && place_ < received_before) {
    pass_over_byte(now, connection);
  }
  place_ = place;
  is_taken_ = false;
  return true;
}

uint32_t UrgentMark::poll(const tcp::Connection& connection, uint32_t ready) const {
  if (!has_come(connection)) [[likely]] {
    return ready;
  }
  const bool is_all = is_next(connection) && !is_in_line && connection.unread_bytes() == 1 && (ready & EPOLLRDHUP) == 0;
  return (ready & ~events_if(is_all, kReadable)) | events_if(!is_taken_, EPOLLPRI);
}

Result<size_t> UrgentMark::read(Instant now, tcp::Connection& connection, tcp::Sink& sink, size_t size,
                                bool peeks) const {
  const bool passes_over = is_next(connection) && has_come(connection) && !is_in_line;
  const size_t most = is_next(connection) ? size : std::min(size, distance(connection));
  if (peeks) {
    return connection.peek(sink, most, passes_over ? 1 : 0);
  }
  if (passes_over) {
    pass_over_byte(now, connection);
  }
  return connection.receive(now, sink, most);
}

Result<size_t> UrgentMark::read_urgent(tcp::Connection& connection, tcp::Sink& sink, size_t size, bool peeks) {
  if (is_in_line || is_taken_ || !is_ahead(connection)) {
    return Errno{EINVAL};
  }
  if (connection.state() == tcp::State::kClosed && !connection.has_fin()) {
    return Errno{ENOTCONN};
  }
  if (!has_come(connection)) {
    return (connection.poll() & EPOLLRDHUP) != 0 ? Result<size_t>(0) : Errno{EAGAIN};
  }
  is_taken_ = !peeks;
  return connection.peek(sink, std::min<size_t>(size, 1), distance(connection));
}

}  // namespace simclock::kernel
