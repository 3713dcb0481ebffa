#pragma once

#include <cstdint>

namespace simclock::kernel {

class Kernel;

// Limits the bytes in all of a guest's TCP buffers together, as Linux's net.ipv4.tcp_mem does.
class TcpMemory {
 public:
  explicit TcpMemory(const Kernel& kernel);

  // One connection's part.
  class Share {
   public:
    explicit Share(TcpMemory& memory) : memory_(memory) { ++memory_.connections_; }
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    void set(uint64_t bytes);
    // An empty buffer may always take some.
    [[nodiscard]] uint64_t room_to_send(uint64_t unacknowledged) const;
    [[nodiscard]] bool may_receive(uint64_t unread) const;
    [[nodiscard]] bool is_used_up() const;

   private:
    TcpMemory& memory_;
    uint64_t bytes_ = 0;
  };

 private:
  uint64_t limit_;
  uint64_t bytes_ = 0;
  uint64_t connections_ = 0;
};

}  // namespace simclock::kernel
