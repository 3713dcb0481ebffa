#pragma once

#include <array>

#include "base/prefetch.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/guest_loop.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"
#include "guest/machine/arena.h"

namespace simclock::kernel {

// What nearly every grant touches of a guest's kernel. Following pointers through cold objects costs one cache miss
// after another; asking for them all at once costs little more than one.
class KernelFootprint {
 public:
  explicit KernelFootprint(GuestLoop& loop)
      : loop_(loop),
        machine_(loop.kernel().machine()),
        arena_(machine::arena_of(machine::Slot::holding(reinterpret_cast<uint64_t>(&machine_)))),
        network_(loop.kernel().network()),
        ip_(loop.kernel().network().ip()),
        tcp_(loop.kernel().network().tcp()) {}

  // After each grant, while the pointers are still in the cache.
  void trace() {
    if (const TimerQueue& timers = loop_.kernel().timers(); timers.next_deadline() != kNever) {
      timer_heap_ = timers.heap_top();
      first_timer_ = timers.first();
    }
    const Thread* thread = loop_.kernel().scheduler().last_sleeper;
    thread_ = thread != nullptr && thread->process().descriptors ? thread : nullptr;
    if (thread_ != nullptr) {
      const Process& process = thread->process();
      descriptors_ = process.descriptors.get();
      // A null pointer would cost a page walk.
      const void* file = thread->call.file ? static_cast<const void*>(thread->call.file.get()) : thread;
      hot_starts_ = {&process, process.memory.get(), process.descriptors->first_entries(), file};
    }
  }

  void prefetch() const {
    simclock::prefetch(loop_);
    prefetch_lines<kHotLines>(&machine_);
    prefetch_lines<kHotLines>(&arena_);
    prefetch_lines<2 * kHotLines>(timer_heap_);
    simclock::prefetch(network_);
    simclock::prefetch(ip_);
    simclock::prefetch(tcp_);
    if (thread_ != nullptr) {
      thread_->prefetch();
      prefetch_lines<1>(descriptors_);
#pragma GCC unroll 4
      for (const void* start : hot_starts_) {
        prefetch_lines<kHotLines>(start);
      }
    }
  }

  // For a grant that no packet brings about. A timer lies near the start of its owner, which is mostly a connection.
  void prefetch_first_timer() const {
    prefetch_lines<sizeof(TcpEndpoint) / kCacheLine + 2>(static_cast<const char*>(first_timer_) - 2 * kCacheLine);
  }

 private:
  // Large objects keep what every call needs at their start.
  static constexpr size_t kHotLines = 3;

  GuestLoop& loop_;
  const machine::Machine& machine_;
  const machine::Arena& arena_;
  const NetworkStack& network_;
  const IpLayer& ip_;
  const TcpProtocol& tcp_;
  const void* timer_heap_ = this;
  const void* first_timer_ = this;
  const Thread* thread_ = nullptr;
  const DescriptorTable* descriptors_ = nullptr;
  std::array<const void*, 4> hot_starts_{};
};

}  // namespace simclock::kernel
