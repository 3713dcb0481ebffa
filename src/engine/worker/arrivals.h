#pragma once

#include <vector>

#include "network/transit.h"

namespace simclock::engine {

// The packets that have reached a worker's guests in one step, by guest. Each guest takes all of its own just before it
// runs, so their bytes pass through the cache once, and not a second time after every other guest's.
class Arrivals {
 public:
  explicit Arrivals(size_t guests) : latest_(guests, kNone) {}

  [[nodiscard]] bool empty() const { return packets_.empty(); }

  void add(uint32_t guest, network::OwnedTransit packet) {
    const auto place = static_cast<uint32_t>(packets_.size());
    const uint32_t before = std::exchange(latest_[guest], place);
    packets_.push_back({std::move(packet), kNone});
    if (before == kNone) {
      firsts_.push_back({guest, place});
    } else {
      packets_[before].next = place;
    }
  }

  // Calls take(guest, packet) for each of a guest's packets in order, and then finish(guest). Neither may add any.
  template <class Take, class Finish>
  void drain(Take take, Finish finish) {
    for (const auto [guest, first] : firsts_) {
      for (uint32_t place = first; place != kNone;) {
        const network::OwnedTransit packet = std::move(packets_[place].packet);
        place = packets_[place].next;
        if (place != kNone) {
          packets_[place].packet->prefetch_bytes();
        }
        take(guest, *packet);
      }
      latest_[guest] = kNone;
      finish(guest);
    }
    firsts_.clear();
    packets_.clear();
  }

 private:
  static constexpr uint32_t kNone = ~uint32_t{0};

  struct Arrival {
    network::OwnedTransit packet;
    uint32_t next;  // Of the same guest.
  };
  struct First {
    uint32_t guest;
    uint32_t place;
  };

  std::vector<Arrival> packets_;
  std::vector<First> firsts_;
  std::vector<uint32_t> latest_;  // By guest.
};

}  // namespace simclock::engine
