#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>

namespace simclock::kernel {

// A mask of EPOLLIN, EPOLLOUT and the rest.
using Events = uint32_t;
inline constexpr Events kAnyEvent = ~Events{0};

// Something that wants to hear of events: a blocked thread, or an entry of an epoll set. Destroying it leaves the
// queue.
class Waiter : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // It may take itself off the queue, but no other waiter.
  virtual void on_events(Events events) = 0;

 protected:
  ~Waiter() = default;
};

class WaitQueue {
 public:
  void add(Waiter& waiter) { waiters_.push_back(waiter); }
  [[nodiscard]] const boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>& all() const {
    return waiters_;
  }
  [[nodiscard]] bool empty() const { return waiters_.empty(); }
  [[nodiscard]] const Waiter* first() const { return empty() ? nullptr : &waiters_.front(); }

  // Call it wherever Linux would wake its queue, even if the state was ready before: edge triggering depends on it.
  void notify(Events events = kAnyEvent) {
    claimed = false;
    for (auto next = waiters_.begin(); next != waiters_.end();) {
      (next++)->on_events(events);
    }
  }

  // Whether a waiter has taken the present notification for itself. Only those with EPOLLEXCLUSIVE care.
  bool claimed = false;

 private:
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
};

// Passes on to another queue whatever it hears.
class WakeForwarder final : public Waiter {
 public:
  explicit WakeForwarder(WaitQueue& onward) : onward_(onward) {}
  void on_events(Events events) override { onward_.notify(events); }

 private:
  WaitQueue& onward_;
};

}  // namespace simclock::kernel
