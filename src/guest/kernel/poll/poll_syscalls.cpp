#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/poll/epoll_syscalls.h"
#include "guest/kernel/poll/events.h"
#include "guest/kernel/poll/wait_setup.h"
#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {
namespace {

using Watches = boost::container::small_vector<pollfd, 16>;

template <class Array>
MutableByteView bytes_of_array(Array& array) {
  return {reinterpret_cast<uint8_t*>(array.data()), array.size() * sizeof array[0]};
}

void look_at(Thread& thread, Watches& watches) {
  thread.kernel().charge(&scenario::Profile::polled_file, watches.size());
  for (pollfd& watch : watches) {
    watch.revents = 0;
    if (watch.fd >= 0) {
      const Result<File*> file = thread.descriptors().current(watch.fd);
      watch.revents = file ? (*file)->poll() & (watch.events | kAlwaysPolled) : POLLNVAL;
    }
  }
}

// With nothing ready, a signal counts before the timeout does.
bool should_wait(Thread& thread, int ready) {
  return ready == 0 && (!thread.deadline_passed() || thread.signal_pending());
}

Blocked wait_for_any(Thread& thread, const Watches& watches) {
  for (const pollfd& watch : watches) {
    if (const Result<File*> file = thread.descriptors().current(watch.fd)) {
      thread.wait_on((*file)->waiters, static_cast<uint16_t>(watch.events) | kAlwaysPolled);
      if (!thread.call.retried) {
        // So that another thread's close does not end it meanwhile.
        thread.call.held_files.emplace_back(watch.fd, *thread.descriptors().share_any(watch.fd));
      }
    }
  }
  return thread.block(OnSignal::kInterrupt);
}

// Linux ignores a failure here, since the value may be in read-only memory.
template <class TimeValue>
void report_time_left(Thread& thread, UserPtr<TimeValue> timeout, TimeValue (*convert)(Duration)) {
  if (timeout && thread.call.deadline != kNever) {
    std::ignore = timeout.write(convert(thread.kernel().until(thread.call.deadline)));
  }
}

SyscallResult poll_files(Thread& thread, UserPtr<pollfd> list, uint32_t size) {
  if (size > thread.process().limits[RLIMIT_NOFILE].rlim_cur) {
    return Errno{EINVAL};
  }
  Watches watches(size);
  TRY(machine::copy_from_user(bytes_of_array(watches), list.address));
  look_at(thread, watches);
  TRY(machine::copy_to_user(list.address, bytes_of_array(watches)));
  const int ready = std::ranges::count_if(watches, [](const pollfd& watch) { return watch.revents != 0; });
  return should_wait(thread, ready) ? SyscallResult(wait_for_any(thread, watches)) : ready;
}

SyscallResult sys_poll(Thread& thread, UserPtr<pollfd> list, uint32_t size, int milliseconds) {
  start_timeout(thread, timeout_from_milliseconds(milliseconds));
  return poll_files(thread, list, size);
}

SyscallResult sys_ppoll(Thread& thread, UserPtr<pollfd> list, uint32_t size, UserPtr<timespec> timeout,
                        UserPtr<uint64_t> mask, size_t mask_size) {
  start_timeout(thread, TRY(read_timeout(timeout)));
  TRY(use_signal_mask(thread, mask, mask_size));
  report_time_left(thread, timeout, to_timespec);
  return poll_files(thread, list, size);
}

// One of select's three sets.
struct DescriptorSet {
  static constexpr int kWordBits = 64;

  UserBytes user;
  Events request;  // Stands for this set in a watch.
  Events satisfied_by;
  boost::container::small_vector<uint64_t, 16> words;

  Status read(int limit) {
    words.assign((limit + kWordBits - 1) / kWordBits, 0);
    return user ? machine::copy_from_user(bytes_of_array(words), user.address) : Status{};
  }

  [[nodiscard]] bool contains(int fd) const { return (words[fd / kWordBits] >> (fd % kWordBits) & 1) != 0; }

  // Gives the number of members left.
  int keep_ready(const Watches& watches) {
    std::ranges::fill(words, 0);
    int count = 0;
    for (const pollfd& watch : watches) {
      if ((watch.events & request) != 0 && (watch.revents & satisfied_by) != 0) {
        words[watch.fd / kWordBits] |= uint64_t{1} << (watch.fd % kWordBits);
        ++count;
      }
    }
    return count;
  }

  Status write() { return user ? machine::copy_to_user(user.address, bytes_of_array(words)) : Status{}; }
};
using DescriptorSets = std::array<DescriptorSet, 3>;

Status read_watches(Thread& thread, DescriptorSets& sets, int limit, Watches& watches) {
  for (DescriptorSet& set : sets) {
    TRY(set.read(limit));
  }
  for (int fd = 0; fd < limit; ++fd) {
    pollfd watch{.fd = fd};
    for (const DescriptorSet& set : sets) {
      watch.events |= events_if(set.contains(fd), set.request);
    }
    if (watch.events != 0) {
      if (!thread.call.retried) {
        TRY(thread.descriptors().current(fd));
      }
      watches.push_back(watch);
    }
  }
  return {};
}

SyscallResult select_files(Thread& thread, int limit, UserBytes readers, UserBytes writers, UserBytes exceptions) {
  if (limit < 0) {
    return Errno{EINVAL};
  }
  DescriptorSets sets = {{{readers, POLLIN, POLLIN | POLLHUP | POLLERR | POLLNVAL},
                          {writers, POLLOUT, POLLOUT | POLLERR | POLLNVAL},
                          {exceptions, POLLPRI, POLLPRI | POLLNVAL}}};
  Watches watches;
  TRY(read_watches(thread, sets, std::min(limit, thread.descriptors().end()), watches));
  look_at(thread, watches);
  int ready = 0;
  for (DescriptorSet& set : sets) {
    ready += set.keep_ready(watches);
  }
  if (should_wait(thread, ready)) {
    return wait_for_any(thread, watches);
  }
  for (DescriptorSet& set : sets) {
    TRY(set.write());
  }
  return ready;
}

SyscallResult sys_select(Thread& thread, int limit, UserBytes readers, UserBytes writers, UserBytes exceptions,
                         UserPtr<timeval> timeout) {
  start_timeout(thread, TRY(read_timeout(timeout)));
  report_time_left(thread, timeout, to_timeval);
  return select_files(thread, limit, readers, writers, exceptions);
}

SyscallResult sys_pselect6(Thread& thread, int limit, UserBytes readers, UserBytes writers, UserBytes exceptions,
                           UserPtr<timespec> timeout, UserPtr<SignalMaskArgument> signals) {
  const SignalMaskArgument argument = signals ? TRY(signals.read()) : SignalMaskArgument{};
  start_timeout(thread, TRY(read_timeout(timeout)));
  TRY(use_signal_mask(thread, argument.mask, argument.size));
  report_time_left(thread, timeout, to_timespec);
  return select_files(thread, limit, readers, writers, exceptions);
}

}  // namespace

void add_poll_syscalls(SyscallTable& table) {
  add_epoll_syscalls(table);
  table.add<sys_poll>(SYS_poll);
  table.add<sys_ppoll>(SYS_ppoll);
  table.add<sys_select>(SYS_select);
  table.add<sys_pselect6>(SYS_pselect6);
}

}  // namespace simclock::kernel
