#include "guest/kernel/core/process_table.h"

#include <algorithm>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/time/process_timers.h"

namespace simclock::kernel {
namespace {

constexpr int kPidLimit = 1 << 22;
constexpr int kFirstReusedPid = 300;

}  // namespace

ProcessTable::ProcessTable(Kernel& kernel) : kernel_(kernel) {}

ProcessTable::~ProcessTable() = default;

Process* ProcessTable::find(int pid) {
  const auto found = processes_.find(pid);
  return found == processes_.end() ? nullptr : found->second.get();
}

Thread* ProcessTable::find_thread(int tid) {
  const auto found = threads_.find(tid);
  return found == threads_.end() ? nullptr : found->second.thread.get();
}

Process& ProcessTable::init_process() {
  if (!init_process_) {
    init_process_ = std::make_unique<Process>(kernel_, kInitPid);
    Process& process = *init_process_;
    process.group = process.session = kInitPid;
    process.name = "init";
    process.credentials = Credentials::of(0, 0);
    process.limits.fill({RLIM_INFINITY, RLIM_INFINITY});
    process.started = kStart;
  }
  return *init_process_;
}

Process* ProcessTable::find_by_any_id(int id) {
  if (id == kInitPid) {
    return &init_process();
  }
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
  return boost::copy_range<std::vector<Process*>>(by_group_.under(group));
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
  auto thread = std::make_unique<Thread>(process, tid);
  const auto place = process.threads_.insert(process.threads_.end(), thread.get());
  threads_[tid] = {std::move(thread), place};
  return **place;
}

void ProcessTable::make_leader(Thread& thread) {
  auto entry = threads_.extract(thread.tid_);
  entry.key() = thread.tid_ = thread.process().pid;
  threads_.insert(std::move(entry));
}

void ProcessTable::remove(Thread& thread) {
  // Closing the call's file may send signals, so it goes while the lists are whole.
  thread.end_call();
  const auto entry = threads_.extract(thread.tid());
  thread.process().switches_of_ended_threads += thread.switches();
  thread.process().threads_.erase(entry.mapped().place);
}

void ProcessTable::remove(Process& process) {
  forget_change(process);
  by_parent_.remove(process.parent_pid, process.pid);
  by_group_.remove(process.group, process.pid);
  processes_.extract(process.pid);
}

void ProcessTable::set_parent(Process& process, int parent_pid) {
  if (changed_by_parent_.remove(process.parent_pid, process.pid)) {
    changed_by_parent_.add(parent_pid, process.pid, process);
  }
  by_parent_.remove(std::exchange(process.parent_pid, parent_pid), process.pid);
  by_parent_.add(parent_pid, process.pid, process);
}

void ProcessTable::set_group(Process& process, int group) {
  by_group_.remove(std::exchange(process.group, group), process.pid);
  by_group_.add(group, process.pid, process);
}

void ProcessTable::note_change(Process& child) {
  changed_by_parent_.add(child.parent_pid, child.pid, child);
  if (Process* parent = find(child.parent_pid)) {
    parent->child_changes.notify();
  }
}

void ProcessTable::forget_change(Process& child) {
  child.unreported_change.reset();
  changed_by_parent_.remove(child.parent_pid, child.pid);
}

}  // namespace simclock::kernel
