#include <sys/wait.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/futex/futex.h"
#include "guest/kernel/ipc/handover.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/sysv/system_v.h"

namespace simclock::kernel {
namespace {

constexpr int kContinuedStatus = 0xffff;

void report_change(Process& process, int status) {
  process.unreported_change = status;
  ProcessTable& processes = process.kernel().processes();
  if (Process* parent = processes.find(process.parent_pid)) {
    const SignalAction& action = parent->signals.action(SIGCHLD);
    if (action.handler != SignalAction::kIgnore && (action.flags & SA_NOCLDSTOP) == 0) {
      send_signal(*parent, make_child_info(process, status));
    }
  }
  processes.note_change(process);
}

// It would take wake-ups that are meant for one waiter, and do nothing with them. Its call waits afresh when it goes
// on.
void leave_waits(Thread& thread) {
  thread.drop_waits();
  leave_futex_queue(thread);
  if (finished_handover(thread) == nullptr) {
    thread.call.handover.reset();
  }
  thread.kernel().system_v().remove_sleeper(thread);
}

// A call that has been woken may have its result already, so it first has one more attempt.
void stop_call(Thread& thread) {
  if (thread.step != Step::kCall || !thread.call.retried || thread.on_signal() == OnSignal::kIgnore) {
    return;
  }
  if (thread.runnable() || thread.call.on_stop == OnStop::kWindUp) {
    thread.call.was_stopped = true;
    thread.wake();
  } else {
    disturb_call(thread);
  }
}

}  // namespace

void disturb_call(Thread& thread) {
  CallState& call = thread.call;
  call.was_stopped = false;
  if (call.progress > 0 || call.on_stop == OnStop::kSucceed) {
    thread.finish_call(call.progress);
  } else if (call.on_stop == OnStop::kInterrupt && call.saved_mask && thread.process().stopped) {
    call.was_stopped = true;  // Its own mask holds for the signals that come meanwhile.
  } else if (call.on_stop == OnStop::kInterrupt) {
    thread.signals.awaited = 0;
    thread.finish_call(-EINTR);
  } else if (call.on_stop == OnStop::kRestart) {
    thread.end_call();
  } else {
    call.was_resumed = true;
  }
}

void stop_process(Process& process, int signal) {
  if (signal == SIGSTOP || !is_orphaned_group(process.kernel().processes(), process.group)) {
    // Each thread leaves the core when it next gets it.
    process.stopped = true;
    for (Thread* thread : process.threads()) {
      if (!thread->defers_stop()) {
        leave_waits(*thread);
        stop_call(*thread);
      }
    }
    process.stopping_by = signal;
    report_stop_if_whole(process);
  }
}

void report_stop_if_whole(Process& process) {
  if (process.stopping_by != 0 && std::ranges::none_of(process.threads(), &Thread::defers_stop)) {
    report_change(process, W_STOPCODE(std::exchange(process.stopping_by, 0)));
  }
}

void continue_process(Process& process) {
  if (process.stopped) {
    process.stopped = false;
    std::ranges::for_each(process.threads(), &Thread::wake);
    report_change(process, kContinuedStatus);
  }
}

bool is_orphaned_group(ProcessTable& processes, int group) {
  return std::ranges::none_of(processes.members_of_group(group), [&](const Process* member) {
    const Process* parent = processes.find(member->parent_pid);
    return !member->zombie() && parent != nullptr && parent->group != group && parent->session == member->session;
  });
}

}  // namespace simclock::kernel
