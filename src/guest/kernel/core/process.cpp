#include "guest/kernel/core/process.h"

#include <algorithm>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/time/process_timers.h"

namespace simclock::kernel {
namespace {

constexpr int kPidLimit = 1 << 22;
constexpr int kFirstReusedPid = 300;

}  // namespace

Process::Process(Kernel& kernel, int id) : pid(id), started(kernel.now()), kernel_(kernel) {}

Process::~Process() = default;

std::vector<Thread*> Process::threads() const {
  std::vector<Thread*> result(threads_.size());
  std::ranges::transform(threads_, result.begin(), &std::unique_ptr<Thread>::get);
  return result;
}

char Process::state_letter() const {
  if (zombie()) {
    return 'Z';
  }
  if (stopped) {
    return 'T';
  }
  return std::ranges::any_of(threads_, &Thread::runnable) ? 'R' : 'S';
}

Process* ProcessTable::find(int pid) {
  const auto found = processes_.find(pid);
  return found == processes_.end() ? nullptr : found->second.get();
}

Thread* ProcessTable::find_thread(int tid) {
  const auto found = threads_.find(tid);
  return found == threads_.end() ? nullptr : found->second;
}

Process* ProcessTable::find_by_any_id(int id) {
  Thread* thread = find_thread(id);
  return thread != nullptr ? &thread->process() : find(id);
}

std::vector<Process*> ProcessTable::all() {
  std::vector<Process*> result;
  result.reserve(processes_.size());
  for (const auto& [pid, process] : processes_) {
    result.push_back(process.get());
  }
  return result;
}

std::vector<Process*> ProcessTable::members_of_group(int group) {
  std::vector<Process*> members = all();
  std::erase_if(members, [&](const Process* process) { return process->group != group; });
  return members;
}

std::vector<Process*> ProcessTable::children_of(int pid) {
  std::vector<Process*> children = all();
  std::erase_if(children, [&](const Process* process) { return process->parent_pid != pid; });
  return children;
}

int ProcessTable::next_pid() {
  do {
    last_pid_ = last_pid_ + 1 < kPidLimit ? last_pid_ + 1 : kFirstReusedPid;
  } while (threads_.contains(last_pid_) || processes_.contains(last_pid_));
  return last_pid_;
}

Thread& ProcessTable::add_process() {
  const int pid = next_pid();
  return add_thread(*(processes_[pid] = std::make_unique<Process>(kernel_, pid)), pid);
}

Thread& ProcessTable::add_thread(Process& process) { return add_thread(process, next_pid()); }

Thread& ProcessTable::add_thread(Process& process, int tid) {
  Thread& thread = *process.threads_.emplace_back(std::make_unique<Thread>(process, tid));
  threads_[tid] = &thread;
  return thread;
}

void ProcessTable::make_leader(Thread& thread) {
  threads_.erase(thread.tid_);
  thread.tid_ = thread.process().pid;
  threads_[thread.tid_] = &thread;
}

void ProcessTable::remove(Thread& thread) {
  // Closing the call's file may send signals, so it goes while the lists are whole.
  thread.end_call();
  threads_.erase(thread.tid());
  auto& siblings = thread.process().threads_;
  siblings.erase(std::ranges::find(siblings, &thread, &std::unique_ptr<Thread>::get));
}

void ProcessTable::remove(Process& process) { processes_.extract(process.pid); }

}  // namespace simclock::kernel
