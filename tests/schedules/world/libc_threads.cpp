// Threads, locks, time, chance, and what a process is told of itself.

#include <linux/futex.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "base/error.h"
#include "base/on_exit.h"
#include "schedules/world/interpose.h"

namespace simclock::schedules {
namespace {

constexpr long kMostDescriptors = 1 << 16;

Scheduler& scheduler() { return world().scheduler; }

Duration span_of(const timespec& time) { return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec); }

// All clocks read the same.
WallTime deadline_of(const timespec* time) {
  return time != nullptr ? WallTime(span_of(*time)) : Scheduler::kNoDeadline;
}

long lock(pthread_mutex_t* mutex, const timespec* deadline) {
  auto& state = mutex->__data;
  scheduler().perhaps_yield();
  while (state.__count > 0 && !(state.__kind == PTHREAD_MUTEX_RECURSIVE && state.__owner == scheduler().thread_id())) {
    ++state.__nusers;
    const bool is_in_time = scheduler().wait(mutex, deadline_of(deadline));
    --state.__nusers;
    if (!is_in_time) {
      return ETIMEDOUT;
    }
  }
  state.__owner = scheduler().thread_id();
  ++state.__count;
  return 0;
}

long unlock(pthread_mutex_t* mutex) {
  if (auto& state = mutex->__data; --state.__count == 0) {
    state.__owner = 0;
    if (state.__nusers > 0) {
      scheduler().wake(mutex);
    }
  }
  return 0;
}

long await(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  unlock(mutex);
  const bool is_in_time = scheduler().wait(condition, deadline_of(deadline));
  lock(mutex, nullptr);
  return is_in_time ? 0 : ETIMEDOUT;
}

long wake(const void* key) {
  scheduler().wake(key);
  return 0;
}

}  // namespace

SIMCLOCK_FAKE(pthread_create, pthread_t* thread, const pthread_attr_t*, void* (*body)(void*), void* argument) {
  if (scheduler().is_at_once()) {
    *thread = 1;  // As of one that has ended.
    body(argument);
    return 0;
  }
  *thread = scheduler().start(scheduler().process(), [=] { body(argument); });
  scheduler().perhaps_yield();
  return 0;
}

SIMCLOCK_FAKE(pthread_join, pthread_t thread) {
  scheduler().join(static_cast<int>(thread));
  return 0;
}

SIMCLOCK_FAKE(pthread_detach) { return 0; }
SIMCLOCK_FAKE(pthread_self) { return scheduler().thread_id(); }
SIMCLOCK_FAKE(gettid) { return scheduler().thread_id(); }
SIMCLOCK_FAKE(getpid) { return scheduler().process().id; }

SIMCLOCK_FAKE(pthread_mutex_lock, pthread_mutex_t* mutex) { return lock(mutex, nullptr); }
SIMCLOCK_FAKE(pthread_mutex_clocklock, pthread_mutex_t* mutex, clockid_t, const timespec* deadline) {
  return lock(mutex, deadline);
}
SIMCLOCK_FAKE(pthread_mutex_trylock, pthread_mutex_t* mutex) {
  const timespec past{};
  return lock(mutex, &past) == 0 ? 0 : EBUSY;
}
SIMCLOCK_FAKE(pthread_mutex_unlock, pthread_mutex_t* mutex) { return unlock(mutex); }

SIMCLOCK_FAKE(pthread_cond_wait, pthread_cond_t* condition, pthread_mutex_t* mutex) {
  return await(condition, mutex, nullptr);
}
SIMCLOCK_FAKE(pthread_cond_clockwait, pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t,
              const timespec* deadline) {
  return await(condition, mutex, deadline);
}
SIMCLOCK_FAKE(pthread_cond_signal, pthread_cond_t* condition) { return wake(condition); }
SIMCLOCK_FAKE(pthread_cond_broadcast, pthread_cond_t* condition) { return wake(condition); }

// The values are the real function's, which has run for some already.
SIMCLOCK_FAKE(pthread_once, pthread_once_t* state, void (*action)()) {
  constexpr int kUnderWay = 1;
  constexpr int kDone = 2;
  while (*state == kUnderWay) {
    scheduler().wait(state);
  }
  if (*state != kDone) {
    int outcome = std::exchange(*state, kUnderWay);
    const OnExit tell([&] {
      *state = outcome;
      wake(state);
    });
    action();
    outcome = kDone;
  }
  return 0;
}

SIMCLOCK_FAKE(syscall, long number, const int* word, int operation, int expected, const timespec* time) {
  ensure(number == SYS_futex, "the world has no such system call");
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE) {
    return wake(word);
  }
  if (*word != expected) {
    return -EAGAIN;
  }
  const bool is_relative = command == FUTEX_WAIT && time != nullptr;
  return scheduler().wait(word, is_relative ? scheduler().now + span_of(*time) : deadline_of(time)) ? 0 : -ETIMEDOUT;
}

SIMCLOCK_FAKE(sched_yield) {
  scheduler().sleep(1us);
  return 0;
}

SIMCLOCK_FAKE(nanosleep, const timespec* span) {
  scheduler().sleep(span_of(*span));
  return 0;
}

// No two readings are the same.
SIMCLOCK_FAKE(clock_gettime, clockid_t, timespec* time) {
  const Duration now = (scheduler().now += 20ns).time_since_epoch();
  *time = {now / 1s, (now % 1s).count()};
  return 0;
}

SIMCLOCK_FAKE(time) { return scheduler().now.time_since_epoch() / 1s; }

SIMCLOCK_FAKE(getentropy, uint8_t* bytes, size_t count) {
  world().random.fill({bytes, count});
  return 0;
}

SIMCLOCK_FAKE(getrandom, uint8_t* bytes, size_t count) {
  world().random.fill({bytes, count});
  return static_cast<long>(count);
}

SIMCLOCK_FAKE(get_nprocs) { return world().machine().cores; }
SIMCLOCK_FAKE(sched_setaffinity) { return 0; }
SIMCLOCK_FAKE(sched_getaffinity, pid_t, size_t size, cpu_set_t* allowed) {
  CPU_ZERO_S(size, allowed);
  for (uint32_t core = 0; core < world().machine().cores; ++core) {
    CPU_SET_S(core, size, allowed);
  }
  return 0;
}

SIMCLOCK_FAKE(setrlimit) { return 0; }
SIMCLOCK_FAKE_IF(Scheduler::is_running() && static_cast<int>(first) == RLIMIT_NOFILE, getrlimit, int, rlimit* limit) {
  *limit = {kMostDescriptors, kMostDescriptors};
  return 0;
}
SIMCLOCK_FAKE_IF(Scheduler::is_running() && static_cast<int>(first) == _SC_OPEN_MAX, sysconf) {
  return kMostDescriptors;
}

// Its ids are those of no real process.
SIMCLOCK_FAKE(kill) { return -ESRCH; }

}  // namespace simclock::schedules
