#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/result.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

class Process;
class Ring;
class Thread;
struct HoldOnProcess;

// A process's io_uring requests that are worth another attempt. An attempt needs the process's memory, so, as with
// Linux's task work, the next of its threads to take a step makes them first. Destroying it drops all its requests.
class RingWork {
 public:
  // For a message's header, parts, address and control data, or two paths.
  static constexpr size_t kStageBytes = 64 << 10;

  explicit RingWork(Process& process) : process_(process) {}
  ~RingWork();
  static RingWork& of(Process& process);

  // The process has submitted to that ring.
  void note(Ring& ring);
  void add(Ring& ring, uint64_t request, int submitter_tid);
  // Those that wait for completions, or else that one if it can be woken.
  void wake_a_thread(int preferred_tid);
  void run(Thread& thread);
  // Memory of the process in which system calls' handlers can read what a request has kept.
  Result<uint64_t> stage();

  // Before it is destroyed. Requests that outlive it keep that hold, as drop_ring_work describes.
  void hold_process_by(std::shared_ptr<HoldOnProcess> hold, int execing_tid) {
    hold_ = std::move(hold);
    execing_tid_ = execing_tid;
  }
  [[nodiscard]] std::shared_ptr<HoldOnProcess> hold_for(bool takes_worker, int submitter_tid) const {
    return takes_worker || submitter_tid == execing_tid_ ? hold_ : nullptr;
  }

  WaitQueue completion_waiters;

 private:
  Process& process_;
  std::deque<std::pair<std::weak_ptr<Ring>, uint64_t>> ready_;
  std::vector<std::weak_ptr<Ring>> rings_;
  uint64_t stage_ = 0;
  std::shared_ptr<HoldOnProcess> hold_;
  int execing_tid_ = 0;
  bool is_ending_ = false;
};

}  // namespace simclock::kernel
