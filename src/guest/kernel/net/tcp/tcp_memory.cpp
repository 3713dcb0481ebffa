#include "guest/kernel/net/tcp/tcp_memory.h"

#include <algorithm>
#include <utility>

#include "guest/kernel/memory/guest_memory.h"
#include "guest/machine/layout.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kLeastBufferBytes = 4096;  // The first figure of net.ipv4.tcp_wmem and tcp_rmem.

// Linux's default. Memory past the usual size is left out, since all buffers have to fit in the kernel's arena.
constexpr uint64_t limit_for(uint64_t memory) { return std::min(memory, machine::kGuestRamBytes) * 3 / 32; }

uint64_t left_of(uint64_t whole, uint64_t used) { return whole - std::min(whole, used); }

}  // namespace

TcpMemory::TcpMemory(const Kernel& kernel) : limit_(limit_for(total_memory(kernel))) {}

TcpMemory::Share::~Share() {
  set(0);
  --memory_.connections_;
}

void TcpMemory::Share::set(uint64_t bytes) { memory_.bytes_ += bytes - std::exchange(bytes_, bytes); }

// Past the limit, a connection may still have an equal part, so that stalled ones do not starve the rest.
uint64_t TcpMemory::Share::room_to_send(uint64_t unacknowledged) const {
  const uint64_t limit = memory_.limit_;
  return std::max({left_of(limit, memory_.bytes_), left_of(kLeastBufferBytes, unacknowledged),
                   memory_.bytes_ < limit + limit / 2 ? left_of(limit / memory_.connections_, bytes_) : 0});
}

bool TcpMemory::Share::is_used_up() const { return memory_.bytes_ >= memory_.limit_; }

// A segment that is dropped within the window costs its sender a timeout, so that is done only to protect the arena.
bool TcpMemory::Share::may_receive(uint64_t unread) const {
  return unread < kLeastBufferBytes || memory_.bytes_ < 2 * limit_for(machine::kGuestRamBytes);
}

}  // namespace simclock::kernel
