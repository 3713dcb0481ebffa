#include "guest/kernel/sysv/semaphores.h"

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/sysv/object_table.h"

namespace simclock::kernel {
namespace {

// The outcome is kept as the call's stage: one more than its error number.
void end_sleep(Thread& thread, Errno error) {
  thread.call.stage = 1 + error.code;
  thread.wake();
}

}  // namespace

std::optional<Status> SemaphoreSet::outcome(const Thread& thread) {
  if (thread.call.stage == 0) {
    return std::nullopt;
  }
  return thread.call.stage == 1 ? Status{} : Errno{static_cast<int>(thread.call.stage) - 1};
}

Result<const sembuf*> SemaphoreSet::try_operations(const Operations& operations, int pid) {
  std::map<size_t, int> changed;
  for (const sembuf& operation : operations) {
    int& value = changed.try_emplace(operation.sem_num, semaphores_[operation.sem_num].value).first->second;
    value += operation.sem_op;
    if (operation.sem_op == 0 ? value != 0 : value < 0) {
      return (operation.sem_flg & IPC_NOWAIT) != 0 ? Result<const sembuf*>{Errno{EAGAIN}} : &operation;
    }
    if (value > kMaxValue) {
      return Errno{ERANGE};
    }
  }
  for (const sembuf& operation : operations) {
    semaphores_[operation.sem_num] = {changed[operation.sem_num], pid};
    if ((operation.sem_flg & SEM_UNDO) != 0) {
      adjustments_[{pid, operation.sem_num}] -= operation.sem_op;
    }
  }
  status.sem_otime = seconds_now(kernel_);
  return nullptr;
}

void SemaphoreSet::set_value(size_t index, int value, int pid) {
  semaphores_[index] = {value, pid};
  std::erase_if(adjustments_, [&](const auto& entry) { return entry.first.second == index; });
  status.sem_ctime = seconds_now(kernel_);
}

void SemaphoreSet::undo(int pid) {
  const auto first = adjustments_.lower_bound({pid, 0});
  const auto last = adjustments_.lower_bound({pid + 1, 0});
  for (auto entry = first; entry != last; ++entry) {
    Semaphore& semaphore = semaphores_[entry->first.second];
    semaphore = {std::clamp(semaphore.value + entry->second, 0, kMaxValue), pid};
  }
  adjustments_.erase(first, last);
  serve_sleepers();
}

void SemaphoreSet::add_sleeper(const Thread& thread, Operations operations, const sembuf& blocker) {
  sleepers_.push_back({thread.tid(), std::move(operations), blocker});
}

void SemaphoreSet::remove_sleeper(const Thread& thread) {
  std::erase_if(sleepers_, [&](const Sleeper& sleeper) { return sleeper.tid == thread.tid(); });
}

bool SemaphoreSet::serve(Sleeper& sleeper) {
  Thread& thread = *kernel_.processes().find_thread(sleeper.tid);
  const Result<const sembuf*> blocker = try_operations(sleeper.operations, thread.process().pid);
  if (blocker && *blocker != nullptr) {
    sleeper.blocker = **blocker;
    return false;
  }
  end_sleep(thread, blocker.error());
  return true;
}

void SemaphoreSet::serve_sleepers() {
  for (auto sleeper = sleepers_.begin(); sleeper != sleepers_.end();) {
    if (serve(*sleeper)) {
      // What it did may let an earlier one go on.
      sleepers_.erase(sleeper);
      sleeper = sleepers_.begin();
    } else {
      ++sleeper;
    }
  }
}

void SemaphoreSet::fail_sleepers(Errno error) {
  for (const Sleeper& sleeper : std::exchange(sleepers_, {})) {
    end_sleep(*kernel_.processes().find_thread(sleeper.tid), error);
  }
}

int SemaphoreSet::count_sleepers(size_t index, bool for_zero) const {
  return static_cast<int>(std::ranges::count_if(sleepers_, [&](const Sleeper& sleeper) {
    return sleeper.blocker.sem_num == index && (sleeper.blocker.sem_op == 0) == for_zero;
  }));
}

}  // namespace simclock::kernel
