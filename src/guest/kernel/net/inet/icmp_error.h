#pragma once

#include <cstdint>

#include "base/result.h"
#include "guest/kernel/net/ip/ip_header.h"

namespace simclock::kernel {

struct IcmpProblem {
  uint8_t type = 0;
  uint8_t code = 0;
  uint16_t mtu = 0;  // If it is about size.

  [[nodiscard]] bool is_about_size() const;
  [[nodiscard]] Errno meaning() const;
  // A soft error may pass, so only a program that asks for errors hears of it.
  [[nodiscard]] bool is_hard() const;
};

// An ICMP error about a packet that this guest sent.
struct IcmpError {
  IpHeader header;  // Of the ICMP packet itself.
  IcmpProblem problem;
  IpPacket quoted;
};

}  // namespace simclock::kernel
