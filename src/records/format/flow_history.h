#pragma once

// What a flow's earlier packets lead us to expect of its next. Only the surprises are stored.

#include <array>
#include <cstdint>

#include "records/format/columns.h"
#include "records/format/header_model.h"

namespace simclock::records {

class LatencyHistory {
 public:
  void write(Duration latency, uint16_t size, ColumnWriters& columns) {
    columns[kLatencies].signed_number(latency.count() - last_for(size));
    last_for(size) = latency.count();
  }

  uint64_t read(uint16_t size, ColumnReaders& columns) {
    const uint64_t latency = uint64_t{last_for(size)} + columns[kLatencies].signed_number();
    last_for(size) = latency;
    return latency;
  }

 private:
  // Latency grows with size, and most flows mix bare acknowledgements with data.
  uint32_t& last_for(uint16_t size) { return last_[size > kHeadBytes ? 1 : 0]; }

  std::array<uint32_t, 2> last_{};
};

class HeaderHistory {
 public:
  void write(const Skeleton& skeleton, const HeaderFields& fields, Instant sent, size_t size, ColumnWriters& columns);
  HeaderFields read(const Skeleton& skeleton, Instant sent, size_t size, ColumnReaders& columns);

 private:
  static constexpr size_t kEchoGuesses = 3;

  [[nodiscard]] HeaderFields expect(const Skeleton& skeleton, uint32_t now_ms) const;
  [[nodiscard]] std::array<uint32_t, kEchoGuesses> guess_echo(uint32_t now_ms) const;
  void learn(const Skeleton& skeleton, const HeaderFields& fields, uint32_t now_ms, size_t size);

  uint32_t next_sequence_ = 0;
  uint32_t ack_ = 0;
  uint32_t clock_offset_ = 0;
  uint32_t echo_ = 0;
  // When the echo last changed: how it stood to the time of that packet, and to the time of the one before.
  uint32_t echo_offset_ = 0;
  uint32_t echo_offset_before_ = 0;
  uint32_t last_ms_ = 0;
  uint16_t next_id_ = 0;
  uint16_t window_ = 0;
};

}  // namespace simclock::records
