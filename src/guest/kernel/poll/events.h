#pragma once

#include <sys/epoll.h>

#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

inline constexpr Events kReadable = EPOLLIN | EPOLLRDNORM;
inline constexpr Events kWritable = EPOLLOUT | EPOLLWRNORM;
// Reported whether or not they were asked for.
inline constexpr Events kAlwaysPolled = EPOLLERR | EPOLLHUP;

constexpr Events events_if(bool condition, Events events) { return condition ? events : 0; }

}  // namespace simclock::kernel
