#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/result.h"
#include "tcp/segment.h"

namespace simclock::tcp {

enum class Incident : uint8_t { kRetransmit, kTimeout };

// Where one connection's segments go. Neither call may enter the connection again, so a loopback has to queue.
class Output {
 public:
  // False if the interface has no room: nothing was sent, and the owner calls Connection::resume() once there is room.
  // A reset is never offered again.
  virtual bool transmit(const Segment& segment) = 0;
  virtual void count(Incident incident) = 0;

 protected:
  ~Output() = default;
};

// The program's side of a send or a receive. Each call moves all of its argument and advances, or fails.
class Source {
 public:
  virtual Status copy_in(MutableByteView to) = 0;

 protected:
  ~Source() = default;
};

class Sink {
 public:
  virtual Status copy_out(ByteView from) = 0;

 protected:
  ~Sink() = default;
};

// What a connection starts from.
struct Identity {
  uint16_t local_port = 0;
  uint16_t remote_port = 0;
  Sequence initial_sequence;
  uint32_t timestamp_offset = 0;  // Keep it the same for a pair of addresses, or a reused port pair may be refused.
  uint32_t mtu = kEthernetMtu;
};

// Linux's numbers, as TCP_INFO and /proc/net/tcp show them.
enum class State : uint8_t {
  kEstablished = 1,
  kSynSent,
  kSynReceived,
  kFinWait1,
  kFinWait2,
  kTimeWait,
  kClosed,
  kCloseWait,
  kLastAck,
  kClosing = 11,
};

constexpr bool is_opening(State state) { return state == State::kSynSent || state == State::kSynReceived; }
// A Linux socket is closed once its connection is in TIME_WAIT.
constexpr bool is_over(State state) { return state == State::kClosed || state == State::kTimeWait; }

// Reasons to wake whoever waits on a connection.
enum Event : uint8_t {
  kReadable = 1,      // New data has come.
  kWritable = 2,      // There is room again, after a send or a poll found none.
  kStateChanged = 4,  // Connected, a FIN came or was acknowledged, an error, or closed: wake everyone.
};

}  // namespace simclock::tcp
