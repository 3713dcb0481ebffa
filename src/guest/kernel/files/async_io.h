#pragma once

#include <linux/aio_abi.h>

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "guest/kernel/core/timer.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

class EventFd;
class File;

// What io_setup makes. A request's bytes move as it is submitted, and it completes when the disk would be done.
class AsyncIoContext {
 public:
  struct Request {
    io_event event{};
    std::shared_ptr<File> synced;  // The file whose sync ends with the request.
    std::shared_ptr<EventFd> doorbell;
  };

  AsyncIoContext(TimerQueue& timers, size_t capacity) : timers_(timers), capacity_(capacity) {}
  ~AsyncIoContext() { waiters.notify(); }

  [[nodiscard]] bool full() const { return in_flight_.size() + completed.size() >= capacity_; }
  void complete(const Request& request);
  void complete_at(Instant done, Request request);

  std::deque<io_event> completed;
  WaitQueue waiters;

 private:
  struct InFlight final : Timer {
    InFlight(AsyncIoContext& owner, Request own) : Timer(owner.timers_), context(owner), request(std::move(own)) {}
    void on_expiry() override;

    AsyncIoContext& context;
    Request request;
    std::list<InFlight>::iterator place;
  };

  TimerQueue& timers_;
  size_t capacity_;
  std::list<InFlight> in_flight_;
};

// One process's, by id.
struct AsyncIoContexts {
  std::map<aio_context_t, AsyncIoContext> by_id;
};

}  // namespace simclock::kernel
