#include "guest/kernel/files/signal_owner.h"

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {

SignalOwner& SignalOwner::of(File& file, Kernel& kernel) {
  if (!file.signal_owner) {
    file.signal_owner = std::make_unique<SignalOwner>(file, kernel);
  }
  return *file.signal_owner;
}

SignalOwner::SignalOwner(File& file, Kernel& kernel) : file_(file), kernel_(kernel) { file.waiters.add(*this); }

void SignalOwner::on_events(Events events) {
  if (descriptor >= 0 && events != kFileGone) {
    if (const int reason = file_.signal_reason(events); reason != 0) {
      send(reason);
    }
  }
}

std::vector<Process*> SignalOwner::processes_of(f_owner_ex owner) const {
  if (owner.type == F_OWNER_PGRP) {
    return kernel_.processes().members_of_group(owner.pid);
  }
  Process* process = kernel_.processes().find_by_any_id(owner.pid);
  return process != nullptr ? std::vector{process} : std::vector<Process*>{};
}

Status SignalOwner::set_owner(const Process& setter, f_owner_ex owner) {
  if (owner.type != F_OWNER_TID && owner.type != F_OWNER_PID && owner.type != F_OWNER_PGRP) {
    return Errno{EINVAL};
  }
  if (owner.pid != 0 && processes_of({F_OWNER_PID, owner.pid}).empty() &&
      processes_of({F_OWNER_PGRP, owner.pid}).empty()) {
    return Errno{ESRCH};
  }
  owner_ = owner;
  setter_origin_ = setter.origin;
  setter_uid_ = setter.credentials.uid;
  setter_effective_uid_ = setter.credentials.effective_uid;
  return {};
}

f_owner_ex SignalOwner::owner() const { return {owner_.type, processes_of(owner_).empty() ? 0 : owner_.pid}; }

void SignalOwner::send(int reason) {
  if (descriptor >= 0) {
    signal_owners(signal, SIGIO, reason);
  }
}

void SignalOwner::send_urgent() {
  signal_owners(0, SIGURG, POLL_PRI);
  if (signal != 0) {
    send(POLL_PRI);
  }
}

void SignalOwner::signal_owners(int chosen, int plain, int reason) {
  if (owner_.pid == 0) {
    return;
  }
  const auto is_setters = [&](uint32_t uid) { return uid == setter_uid_ || uid == setter_effective_uid_; };
  Thread* thread = owner_.type == F_OWNER_TID ? kernel_.processes().find_thread(owner_.pid) : nullptr;
  for (Process* process : processes_of(owner_)) {
    if (setter_effective_uid_ != 0 && !is_setters(process->credentials.uid) &&
        !is_setters(process->credentials.saved_uid)) {
      continue;
    }
    const PendingSignals& pending = thread != nullptr ? thread->signals.pending : process->signals.pending;
    const bool overflows =
        chosen >= kFirstRealtimeSignal && pending.queue().size() >= process->limits[RLIMIT_SIGPENDING].rlim_cur;
    const siginfo_t info =
        chosen == 0 || overflows ? make_signal_info(plain, SI_KERNEL) : make_readiness_info(chosen, reason, descriptor);
    kernel_.processes().init->on_signal_sent(setter_origin_, *process, info.si_signo, /*is_to_itself=*/false);
    if (thread != nullptr) {
      send_signal(*thread, info);
    } else {
      send_signal(*process, info);
    }
  }
}

}  // namespace simclock::kernel
