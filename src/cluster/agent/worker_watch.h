#pragma once

#include <sys/types.h>

#include <map>

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// Looks at the calling thread's children, which are its workers, from outside.
class WorkerWatch {
 public:
  // Also unpins a worker that waits for its core more than it runs: something that makes no claims is using that core,
  // and each of the worker's many short turns then waits out a time slice.
  WorkerUsage look(WallTime now);

 private:
  WallTime compared_at_;
  std::map<pid_t, WorkerUsage> compared_with_;
};

}  // namespace simclock::cluster
