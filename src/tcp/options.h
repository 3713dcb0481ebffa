#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace simclock::tcp {

enum class Congestion : uint8_t { kCubic, kReno, kDctcp };
std::string_view name_of(Congestion congestion);
std::optional<Congestion> congestion_named(std::string_view name);

// What a program can set on a socket, with Linux's defaults. A listener hands its own to each connection.
struct Options {
  bool no_delay : 1 = false;
  bool cork : 1 = false;
  bool keepalive : 1 = false;
  bool request_ecn : 1 = false;  // A peer's request is always granted, and DCTCP always asks.
  bool thin_linear_timeouts : 1 = false;
  bool delays_first_ack : 1 = false;  // The end that connects lets its first data end the handshake.
  Congestion congestion = Congestion::kCubic;
  uint16_t max_segment = 0;  // TCP_MAXSEG. 0: as the MTU allows.
  // SO_SNDBUF and SO_RCVBUF, already doubled and limited. 0: tuned automatically.
  uint32_t send_buffer = 0;
  uint32_t receive_buffer = 0;
  uint32_t receive_low_water = 1;
  uint32_t unsent_low_water = 0;  // TCP_NOTSENT_LOWAT. 0: none.
  uint32_t user_timeout_ms = 0;
  uint32_t window_clamp = 0;
  uint16_t keepalive_idle_s = 7200;
  uint16_t keepalive_interval_s = 75;
  uint8_t keepalive_probes = 9;
  uint8_t syn_retries = 6;
  int16_t fin_timeout_s = 60;  // TCP_LINGER2. Negative: reset at once.
};

// What getsockopt() shows for a socket that has no connection and no size of its own.
inline constexpr uint32_t kDefaultSendBuffer = 16384;
inline constexpr uint32_t kDefaultReceiveBuffer = 131072;

}  // namespace simclock::tcp
