#pragma once

#include <compare>
#include <cstdint>

namespace simclock::tcp {

// A sequence number. It wraps, so it compares only with numbers less than 2^31 away.
struct Sequence {
  uint32_t value = 0;

  constexpr Sequence operator+(uint32_t count) const { return {value + count}; }
  constexpr Sequence operator-(uint32_t count) const { return {value - count}; }
  constexpr Sequence& operator+=(uint32_t count) { return *this = *this + count; }
  // The distance from an earlier number.
  constexpr uint32_t operator-(Sequence earlier) const { return value - earlier.value; }
  constexpr bool operator==(const Sequence&) const = default;
  constexpr auto operator<=>(Sequence other) const { return static_cast<int32_t>(value - other.value) <=> 0; }
};

struct Range {
  Sequence begin;
  Sequence end;

  [[nodiscard]] constexpr uint32_t size() const { return end - begin; }
  [[nodiscard]] constexpr bool empty() const { return begin == end; }
  [[nodiscard]] constexpr bool contains(Range inner) const { return begin <= inner.begin && inner.end <= end; }
  constexpr bool operator==(const Range&) const = default;
};

}  // namespace simclock::tcp
