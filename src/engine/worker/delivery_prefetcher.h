#pragma once

#include <array>

#include "guest/guest.h"

namespace simclock::engine {

// Goes ahead of the packets that are about to reach a worker's guests, and has the cache fetch what each will touch.
// That is a chain of misses, so each advance takes a few packets one link further and waits for none.
class DeliveryPrefetcher {
 public:
  // In order of arrival, more or less.
  void expect(guest::Guest& guest, Instant arrival, ByteView packet);
  // Call it just before something slow. Guests have run, or are about to, up to `horizon`.
  void advance(Instant horizon);

 private:
  static constexpr size_t kCapacity = 32;

  struct Expected {
    guest::Guest* guest;
    Instant arrival;
    std::array<uint8_t, guest::Guest::kTellingBytes> head;
  };

  Expected& at(uint32_t count) { return expected_[count % kCapacity]; }

  // Counts of packets: expected, past each step, with their guest warmed up, and arrived.
  uint32_t added_ = 0;
  std::array<uint32_t, guest::Guest::kFetchSteps> stepped_{};
  uint32_t warmed_ = 0;
  uint32_t arrived_ = 0;
  std::array<Expected, kCapacity> expected_{};
};

}  // namespace simclock::engine
