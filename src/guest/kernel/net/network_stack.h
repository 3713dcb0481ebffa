#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace simclock::kernel {

class Kernel;

// A guest's interfaces, IPv4, and the protocols and sockets above it.
class NetworkStack {
 public:
  explicit NetworkStack(Kernel& kernel);
  ~NetworkStack();

  // The NIC has got a packet, at the kernel's present instant.
  void receive(ByteView packet);

  // While off, it sends nothing and ignores what comes. Power goes off before the processes' sockets are destroyed,
  // and no connection outlives that.
  void set_powered(bool powered);
  // While paused, the NIC queues what comes, then drops it. The kernel holds back the timers itself.
  void set_paused(bool paused);

  [[nodiscard]] uint64_t tcp_retransmits() const;
  [[nodiscard]] uint64_t tcp_timeouts() const;
};

}  // namespace simclock::kernel
