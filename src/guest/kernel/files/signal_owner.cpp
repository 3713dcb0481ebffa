#include "guest/kernel/files/signal_owner.h"

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/file.h"

namespace simclock::kernel {

SignalOwner& SignalOwner::of(File& file, Kernel& kernel) {
  if (!file.signal_owner) {
    file.signal_owner = std::make_unique<SignalOwner>(file, kernel);
  }
  return *file.signal_owner;
}

SignalOwner::SignalOwner(File& file, Kernel& kernel) : file_(file), kernel_(kernel) { file.waiters.add(*this); }

void SignalOwner::on_events(Events events) {
  if ((file_.status_flags & O_ASYNC) == 0 || owner.pid == 0 || events == kFileGone) {
    return;
  }
  // Linux signals room to write only after a write has found none, which is not known here. Programs that ask for
  // signals wait for input, and one for each write would swamp them.
  if ((events & ~Events{EPOLLOUT | EPOLLWRNORM | EPOLLWRBAND}) == 0) {
    return;
  }
  kernel_.processes().send_signal(target(), signal != 0 ? signal : SIGIO);
}

}  // namespace simclock::kernel
