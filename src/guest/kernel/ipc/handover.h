#pragma once

#include <list>
#include <memory>

#include "base/bytes.h"
#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// A call that waits at a message queue. As on Linux, whoever ends the wait also does the call's work, so that nobody
// can come between. The call owns it.
struct Handover {
  void finish(Status result = {}) {
    outcome = result;
    thread.wake();
  }

  Thread& thread;
  int64_t label = 0;  // The message's type or priority.
  Bytes text;
  std::optional<Status> outcome;
};

// Null unless another has done the work of the thread's call.
inline Handover* finished_handover(Thread& thread) {
  return thread.call.handover && thread.call.handover->outcome ? thread.call.handover.get() : nullptr;
}

class HandoverLine {
 public:
  // A call keeps its place from one attempt to the next.
  Handover& join(Thread& thread) {
    if (!thread.call.handover) {
      line_.remove_if([](const auto& each) { return each.expired(); });
      line_.push_back(thread.call.handover = std::make_shared<Handover>(Handover{thread}));
    }
    return *thread.call.handover;
  }

  // Offers each waiting call in turn, until `take` returns true. Gives whether it did.
  template <class Take>
  bool serve(Take take) {
    return std::ranges::any_of(line_, [&](const auto& each) {
      const std::shared_ptr<Handover> waiter = each.lock();
      return waiter && !waiter->outcome && !waiter->thread.process().stopped && take(*waiter);
    });
  }

 private:
  std::list<std::weak_ptr<Handover>> line_;
};

}  // namespace simclock::kernel
