#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <tuple>

#include "base/time.h"
#include "guest/kernel/net/ip/ip_header.h"

namespace simclock::kernel {

// Puts fragments together, within Linux's limits on time, memory and distance.
class Reassembler {
 public:
  struct Whole {
    Bytes payload;
    Bytes options;
    uint16_t largest_fragment = 0;
  };

  // Gives nothing until the last missing fragment has come.
  std::optional<Whole> add(Instant now, const IpPacket& fragment);

  struct Figures {
    uint64_t timeouts = 0;
    uint64_t failures = 0;  // With the timeouts.
    size_t waiting = 0;
    size_t held_bytes = 0;
  };
  Figures figures(Instant now);

 private:
  using Key = std::tuple<uint32_t, uint8_t, uint16_t>;  // Source, protocol, id.

  struct Partial {
    Key key;
    Instant expires;
    uint64_t last_serial = 0;
    std::map<uint16_t, Bytes> pieces;  // By offset.
    Bytes options;                     // The first fragment's.
    size_t held_bytes = 0;
    size_t total_bytes = 0;  // Zero until the final piece has come.
  };
  using Partials = std::list<Partial>;

  Partials::iterator partial_for(Instant now, const IpHeader& header);
  void expire(Instant now);
  void forget(Partials::iterator partial);

  Partials partials_;  // Oldest first.
  std::map<Key, Partials::iterator> by_key_;
  std::map<uint32_t, uint64_t> fragments_from_;
  size_t held_bytes_ = 0;
  uint64_t timeouts_ = 0;
  uint64_t failures_ = 0;
};

}  // namespace simclock::kernel
