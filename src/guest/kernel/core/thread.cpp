#include "guest/kernel/core/thread.h"

#include "guest/kernel/files/descriptor_table.h"
#include "guest/machine/loader.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {

Thread::Thread(Process& process, int tid) : kernel_(process.kernel()), process_(process), tid_(tid) {}

Thread::~Thread() {
  // Closing the call's file may notify a queue that this thread waits on.
  end_call();
  kernel_.scheduler().forget(run_entry_, kernel_.now());
}

void Thread::Wait::on_events(Events happened) {
  if ((happened & events) != 0) {
    thread.wake();
  }
}

Thread::Aside::Aside(Thread& thread, CallState& call, WaitTaker& waits)
    : thread_(thread),
      call_(call),
      wait_again_(thread.wait_again_),
      on_signal_(thread.on_signal_),
      served_call_(std::exchange(thread.kernel_.machine().serves_call, true)) {
  std::swap(thread.call, call);
  thread.wait_taker_ = &waits;
}

Thread::Aside::~Aside() {
  std::swap(thread_.call, call_);
  thread_.wait_taker_ = nullptr;
  thread_.wait_again_ = wait_again_;
  thread_.on_signal_ = on_signal_;
  thread_.kernel_.machine().serves_call = served_call_;
}

Result<File*> Thread::file(int descriptor) { return TRY(share_file(descriptor)).get(); }

Result<std::shared_ptr<File>> Thread::share_file(int descriptor) {
  std::shared_ptr<File> file = call.submitted_file ? call.submitted_file : TRY(share_any_file(descriptor));
  if (file->path_only()) [[unlikely]] {
    return Errno{EBADF};
  }
  return file;
}

Result<std::shared_ptr<File>> Thread::share_any_file(int descriptor) {
  for (const auto& [number, file] : call.held_files) {
    if (number == descriptor) {
      return file;
    }
  }
  return call.held_files.emplace_back(descriptor, TRY(descriptors().share_any(descriptor))).second;
}

Status Thread::check_room_for_file() {
  if (call.opened_file == nullptr) {
    TRY(descriptors().next_free(process_));
  }
  return {};
}

Result<int> Thread::add_file(std::shared_ptr<File> file, bool close_on_exec) {
  if (call.opened_file == nullptr) {
    return descriptors().add(process_, std::move(file), close_on_exec);
  }
  *call.opened_file = std::move(file);
  return 0;
}

void Thread::wait_on(WaitQueue& queue, Events events) {
  events |= EPOLLERR | EPOLLHUP | kFileGone;
  if (wait_taker_ != nullptr) [[unlikely]] {
    return wait_taker_->take_wait(queue, events);
  }
  Wait& wait = first_wait_.is_linked() ? more_waits_.emplace_front(*this) : first_wait_;
  wait.events = events;
  queue.add(wait);
}

void Thread::trace_footprint(Footprint& footprint) const {
  footprint.add_between(this, &context);
  context.trace_footprint(footprint);
  footprint.add_between(&futex, &sleep_target);
  footprint.add(&process_, 2 * kCacheLine);
  footprint.add(process_.pid);
  footprint.add(process_.io);
  footprint.add(process_.memory.get(), 2 * kCacheLine);
  if (process_.descriptors) {
    process_.descriptors->trace_footprint(footprint);
  }
  footprint.add(call.file.get(), 2 * kCacheLine);
}

void CallState::set_alarm(Timer& alarm) const {
  const bool awaits_source = source_due != kNever;
  alarm.follow(awaits_source ? holding_disk : deadline_base);
  if (const Instant due = awaits_source ? source_due : deadline; alarm.deadline() != due) {
    alarm.set(due);
  }
}

void CallState::retime(const DeadlineMover& moved) {
  deadline = moved(deadline, deadline_base);
  source_due = moved(source_due, holding_disk);
  held_until = moved(held_until, holding_disk);
}

void Thread::sleep() {
  call.set_alarm(alarm_);
  kernel_.scheduler().last_sleeper = this;
  kernel_.scheduler().put_to_sleep(run_entry_, kind_of_sleep(), kernel_.now());
}

Sleep Thread::kind_of_sleep() const {
  if (step != Step::kCall) {
    return step == Step::kSpun ? Sleep::kSpinning : Sleep::kForDisk;
  }
  if (call.source_due == kNever && on_signal_ != OnSignal::kIgnore) {
    return Sleep::kInterruptible;
  }
  return call.awaits_child ? Sleep::kForChild : Sleep::kForDisk;
}

bool Thread::sleep_while_held() {
  if (!is_held_by_disk()) {
    return false;
  }
  call.deadline = call.deadline == kNever ? call.held_until : std::max(call.deadline, call.held_until);
  call.deadline_base = call.holding_disk;
  sleep();
  return true;
}

void Thread::doom() {
  is_doomed_ = true;
  if (!is_held_by_disk()) {
    step = Step::kExit;
    wake();
  }
}

char Thread::state_letter() const {
  if (process_.stopped && !defers_stop()) {
    return 'T';
  }
  const Sleep sleep = run_entry_.sleep;
  return runnable() || sleep == Sleep::kSpinning ? 'R' : sleep == Sleep::kInterruptible ? 'S' : 'D';
}

Duration Thread::time_in_run_queue() const {
  const bool is_queued = run_entry_.state == RunQueueEntry::State::kQueued;
  return run_entry_.waited + (is_queued ? std::max(kernel_.now() - run_entry_.waits_since, 0ns) : 0ns);
}

bool Thread::sleep_again() {
  if (step != Step::kCall || !call.retried || wait_again_ == nullptr || signal_pending_ || call.was_stopped ||
      deadline_passed()) {
    return false;
  }
  drop_waits();
  if (!wait_again_(*this)) {
    return false;
  }
  sleep();
  return true;
}

void Thread::end_call() {
  drop_waits();
  futex.unlink();
  alarm_.cancel();
  // A temporary would be cleared by `rep stos`, which is slow to start.
  static constinit const CallState kNoCall;
  call = kNoCall;
}

Credentials& Thread::credentials_to_change() {
  const auto before = std::make_shared<const Credentials>(process_.credentials);
  for (Thread* other : process_.threads()) {
    if (other != this && !std::exchange(other->credentials_displaced_, true)) {
      other->displaced_credentials_ = before;
    }
  }
  return process_.credentials;
}

void Thread::restore_credentials() {
  credentials_displaced_ = false;
  if (const auto own = std::move(displaced_credentials_); *own != process_.credentials) {
    credentials_to_change() = *own;
  }
}

}  // namespace simclock::kernel
