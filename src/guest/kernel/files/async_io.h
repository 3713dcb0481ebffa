#pragma once

#include <linux/aio_abi.h>

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "guest/kernel/core/timer.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/kernel/files/calls/disk_wait.h"

namespace simclock::kernel {

class EventFd;

// What io_setup makes. A request's bytes move as it is submitted, and it completes when the disk would be done.
class AsyncIoContext {
 public:
  struct Request {
    io_event event{};
    GuestDiskWait wait;
    std::shared_ptr<EventFd> doorbell;
  };

  AsyncIoContext(Kernel& kernel, size_t capacity) : kernel_(kernel), capacity_(capacity) {}
  ~AsyncIoContext() { waiters.notify(); }

  [[nodiscard]] bool full() const { return in_flight_.size() + completed.size() >= capacity_; }
  [[nodiscard]] bool is_at_disk() const { return !in_flight_.empty(); }
  void start(Request request);

  std::deque<io_event> completed;
  WaitQueue waiters;

 private:
  struct InFlight final : Timer {
    InFlight(AsyncIoContext& owner, Request own)
        : Timer(owner.kernel_.timers(), own.wait.time_base()), context(owner), request(std::move(own)) {}
    void on_expiry() override;

    AsyncIoContext& context;
    Request request;
    std::list<InFlight>::iterator place;
  };

  void complete(const Request& request);

  Kernel& kernel_;
  size_t capacity_;
  std::list<InFlight> in_flight_;
};

// One process's, by id.
struct AsyncIoContexts {
  // Null if the disk has no request of any.
  AsyncIoContext* one_at_disk();

  std::map<aio_context_t, AsyncIoContext> by_id;
};

}  // namespace simclock::kernel
