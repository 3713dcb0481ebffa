#include "guest/kernel/core/thread.h"

#include "guest/kernel/files/file.h"
#include "guest/machine/loader.h"

namespace simclock::kernel {

Thread::Thread(Process& process, int tid) : kernel_(process.kernel()), process_(process), tid_(tid) {}

Thread::~Thread() {
  // Closing the call's file may notify a queue that this thread waits on.
  end_call();
  if (runnable()) {
    park();
  }
}

void Thread::Wait::on_events(Events happened) {
  if ((happened & events) != 0) {
    thread.wake();
  }
}

void Thread::wait_on(WaitQueue& queue, Events events) {
  Wait& wait = first_wait_.is_linked() ? more_waits_.emplace_front(*this) : first_wait_;
  wait.events = events | EPOLLERR | EPOLLHUP | kFileGone;
  queue.add(wait);
}

void Thread::sleep() {
  if (alarm_.deadline() != call.deadline) {
    alarm_.set(call.deadline);
  }
  park();
}

void Thread::end_call() {
  drop_waits();
  alarm_.cancel();
  call = {};
}

}  // namespace simclock::kernel
