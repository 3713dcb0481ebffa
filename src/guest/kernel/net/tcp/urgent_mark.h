#pragma once

#include <cstdint>

#include "tcp/connection.h"

namespace simclock::kernel {

// The newest urgent byte that a peer has announced. As on Linux it stays in the stream, where reads stop before it and
// then pass over it, and it is forgotten once they have.
class UrgentMark {
 public:
  // After the segment that announced it, of which `received_before` is the connection's count. False if it is not new.
  bool move_to(uint64_t place, uint64_t received_before, Instant now, tcp::Connection& connection);

  [[nodiscard]] bool is_ahead(const tcp::Connection& connection) const {
    return place_ != kNone && place_ >= connection.bytes_read();
  }
  [[nodiscard]] bool is_next(const tcp::Connection& connection) const { return place_ == connection.bytes_read(); }
  [[nodiscard]] bool has_come(const tcp::Connection& connection) const {
    return is_ahead(connection) && place_ < connection.bytes_received();
  }
  // FIONREAD.
  [[nodiscard]] size_t ordinary_bytes(const tcp::Connection& connection) const {
    return has_come(connection) && !is_in_line ? distance(connection) : connection.unread_bytes();
  }
  // Corrects what the connection's poll says.
  [[nodiscard]] uint32_t poll(const tcp::Connection& connection, uint32_t ready) const;

  // An ordinary read, while the mark is ahead.
  Result<size_t> read(Instant now, tcp::Connection& connection, tcp::Sink& sink, size_t size, bool peeks) const;
  // MSG_OOB. It gives 0 if the stream has ended without the byte, and never waits.
  Result<size_t> read_urgent(tcp::Connection& connection, tcp::Sink& sink, size_t size, bool peeks);

  bool is_in_line = false;  // SO_OOBINLINE.

 private:
  static constexpr uint64_t kNone = UINT64_MAX;

  [[nodiscard]] uint64_t distance(const tcp::Connection& connection) const { return place_ - connection.bytes_read(); }

  bool is_taken_ = false;
  uint64_t place_ = kNone;
};

}  // namespace simclock::kernel
