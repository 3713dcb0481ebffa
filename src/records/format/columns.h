#pragma once

// A segment keeps each field of its records in a column of its own: like values compress well together, and a reader
// unpacks only what it needs.

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"
#include "base/time.h"
#include "guest/usage.h"
#include "records/format/damaged_records.h"

namespace simclock::records {

static_assert(std::endian::native == std::endian::little, "fixed-size values are stored as they are in memory");

// The order is part of the format.
enum Column : uint8_t {
  kDirectory,
  kHashes,
  // Who sent each packet, and when.
  kRuns,
  kFlowLow,
  kFlowHigh,
  kNewFlows,
  kOutcomes,
  kSizes,
  kGapLow,
  kGapMiddle,
  kGapHigh,
  kLatencies,
  kMishaps,
  // Each packet's bytes.
  kSkeletonSlots,
  kNewSkeletons,
  kSurprises,
  kIds,
  kSequences,
  kAcks,
  kWindows,
  kClocks,
  kEchoes,
  kChecksums,
  kTails,
  // Everything else.
  kOutputs,
  kOutputText,
  kGrants,
  kPortNumbers,
  kPortPackets,
  kPortBytes,
  kPortQueues,
  kPortDrops,
  kFiles,
  // From version 6: whose usage it is, and then a column for each figure.
  kUsers,
  kUsage,
  kColumnCount = kUsage + guest::Usage::kFigureCount,
};

class ColumnWriter {
 public:
  template <class T>
  void fixed(T value) {
    std::memcpy(room(sizeof value), &value, sizeof value);
    size_ += sizeof value;
  }
  void byte(uint8_t value) { fixed(value); }

  // LEB128.
  void number(uint64_t value) {
    uint8_t* const start = room(10);
    uint8_t* at = start;
    for (; value >= 0x80; value >>= 7) {
      *at++ = value | 0x80;
    }
    *at++ = value;
    size_ += at - start;
  }
  // Zigzag, so that small values of either sign are short.
  void signed_number(int64_t value) { number((static_cast<uint64_t>(value) << 1) ^ (value >> 63)); }

  void raw(ByteView bytes) {
    std::copy(bytes.begin(), bytes.end(), room(bytes.size()));
    size_ += bytes.size();
  }
  void counted(ByteView bytes) {
    number(bytes.size());
    raw(bytes);
  }

  [[nodiscard]] ByteView view() const { return {buffer_.data(), size_}; }
  void clear() { size_ = 0; }

 private:
  uint8_t* room(size_t bytes) {
    if (size_ + bytes > buffer_.size()) [[unlikely]] {
      buffer_.resize((size_ + bytes) * 3 / 2);
    }
    return buffer_.data() + size_;
  }

  Bytes buffer_;
  size_t size_ = 0;
};

// Every method throws DamagedRecords rather than read past the end.
class ColumnReader {
 public:
  ColumnReader() = default;
  explicit ColumnReader(ByteView bytes) : at_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  [[nodiscard]] bool at_end() const { return at_ == end_; }

  ByteView raw(uint64_t size) {
    require(size <= static_cast<size_t>(end_ - at_), "a column ends too soon");
    at_ += size;
    return {at_ - size, size};
  }
  ByteView counted() { return raw(number()); }

  template <class T>
  T fixed() {
    return load<T>(raw(sizeof(T)).data());
  }
  uint8_t byte() { return fixed<uint8_t>(); }

  uint64_t number() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const uint8_t next = byte();
      value |= uint64_t{next & 0x7fU} << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw DamagedRecords("a number is too long");
  }
  int64_t signed_number() {
    const uint64_t value = number();
    return static_cast<int64_t>((value >> 1) ^ -(value & 1));
  }
  uint64_t number_below(uint64_t limit) {
    const uint64_t value = number();
    require(value < limit, "a number is out of range");
    return value;
  }

 private:
  const uint8_t* at_ = nullptr;
  const uint8_t* end_ = nullptr;
};

using ColumnWriters = std::array<ColumnWriter, kColumnCount>;
using ColumnReaders = std::array<ColumnReader, kColumnCount>;

// `from` moved by a difference that was read from a file. The result is safe to calculate with.
inline Instant checked_instant(Instant from, uint64_t nanoseconds) {
  const uint64_t sum = to_ns(from) + nanoseconds;
  require(sum <= static_cast<uint64_t>(to_ns(kNever)), "a time is out of range");
  return at_ns(static_cast<int64_t>(sum));
}

}  // namespace simclock::records
