#pragma once

#include <vector>

#include "base/prefetch.h"
#include "network/transit.h"

namespace simclock::engine {

// The packets that have reached a worker's guests in one step, by guest. Each guest takes all of its own just before it
// runs, so their bytes pass through the cache once, and not a second time after every other guest's.
class Arrivals {
 public:
  explicit Arrivals(size_t guests) : counts_(guests) {}

  [[nodiscard]] bool empty() const { return packets_.empty(); }

  void add(uint32_t guest, network::OwnedTransit packet) {
    packets_.push_back({std::move(packet), guest});
    if (counts_[guest]++ == 0) {
      guests_.push_back(guest);
    }
  }

  // Calls take(guest, packet) for each of a guest's packets in order, and then finish(guest). Neither may add any.
  template <class Take, class Finish>
  void drain(Take take, Finish finish) {
    if (guests_.size() < packets_.size() && guests_.size() > 1) {
      sort_by_guest();
    }
    for (size_t place = 0; place < packets_.size(); ++place) {
      if (place + kHeadsAhead < packets_.size()) {
        prefetch_lines<2>(packets_[place + kHeadsAhead].packet.get());
      }
      const bool is_last = place + 1 == packets_.size();
      if (!is_last) {
        packets_[place + 1].packet->prefetch_bytes();
      }
      auto& [packet, guest] = packets_[place];
      take(guest, *packet);
      packet.reset();
      if (is_last || packets_[place + 1].guest != guest) {
        counts_[guest] = 0;
        finish(guest);
      }
    }
    guests_.clear();
    packets_.clear();
  }

 private:
  static constexpr size_t kHeadsAhead = 8;

  struct Arrival {
    network::OwnedTransit packet;
    uint32_t guest = 0;
  };

  void sort_by_guest() {
    uint32_t place = 0;
    for (const uint32_t guest : guests_) {
      place += std::exchange(counts_[guest], place);
    }
    sorted_.resize(packets_.size());
    for (Arrival& arrival : packets_) {
      const uint32_t to = counts_[arrival.guest]++;
      sorted_[to] = std::move(arrival);
    }
    std::swap(packets_, sorted_);
  }

  std::vector<Arrival> packets_;
  std::vector<Arrival> sorted_;
  std::vector<uint32_t> guests_;  // Those that have any.
  std::vector<uint32_t> counts_;  // By guest.
};

}  // namespace simclock::engine
