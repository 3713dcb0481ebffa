#pragma once

// Most of a program's calls and packets are like thousands of others, and its bugs lie beside the rare ones. These tell
// which are unlike all that came before.

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "base/bytes.h"

namespace simclock::kernel {

// A call is new unless it has followed the same call before. So each gap between two calls is found once.
class CallNovelty {
 public:
  bool is_new(uint32_t call) { return pairs_.emplace(std::exchange(last_, call), call).second; }

 private:
  uint32_t last_ = ~uint32_t{0};
  std::set<std::pair<uint32_t, uint32_t>> pairs_;
};

// The data of a TCP or UDP packet.
struct PacketData {
  static constexpr size_t kTellingBytes = 32;

  uint8_t protocol = 0;
  uint16_t port = 0;  // The lower of its two, which is mostly the server's.
  size_t size = 0;
  ByteView first;  // Its bytes may lie in two parts.
  ByteView rest;
};

// A packet is new if its size, or one of its first bytes, has an unseen value where there have been only a few for a
// long while. That finds a rare type of message in any protocol, and passes over counters, keys and checksums.
class PacketNovelty {
 public:
  bool is_new(const PacketData& packet);

 private:
  static constexpr size_t kFewValues = 8;
  static constexpr size_t kPacketsForAValue = 16;
  static constexpr size_t kMostServices = 16;
  using Values = boost::container::static_vector<uint32_t, kFewValues + 1>;
  struct Service {
    uint64_t packets = 0;
    Values sizes;
    Values magnitudes;
    std::array<Values, PacketData::kTellingBytes> bytes;
  };

  std::map<uint32_t, Service> services_;
};

}  // namespace simclock::kernel
