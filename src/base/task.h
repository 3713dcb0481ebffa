#pragma once

// What a worker is doing at this moment. Its agent samples that, to tell the user where the wall time goes.

#include <atomic>
#include <cstdint>

namespace simclock {

enum class Task : uint8_t {
  kStarting,
  kPrograms,     // Guests' own instructions.
  kKernel,       // Their system calls, timers and TCP.
  kTranslating,  // Their code, when it is first reached.
  kPricing,      // Observing that code and counting its pages, for the CPU model.
  kSwitching,    // From one of the worker's host processes to another.
  kHostFiles,    // Reading all of a host's file, which takes as long as it is large, and moves no clock.
  kVms,
  kNetwork,
  kRecords,
  kCheckpoints,
  kFinishing,
  kKeepingStep,
  // The rest are told from outside a worker.
  kOtherHosts,
  kCoordinator,
  kRecovering,
};

inline std::atomic<Task> unwatched_task;
inline std::atomic<Task>* current_task = &unwatched_task;

// Shows a task for as long as it lives. It costs a load and two stores.
class Doing {
 public:
  explicit Doing(Task task) : outer_(current_task->load(std::memory_order_relaxed)) {
    current_task->store(task, std::memory_order_relaxed);
  }
  Doing(const Doing&) = delete;
  Doing& operator=(const Doing&) = delete;
  ~Doing() { current_task->store(outer_, std::memory_order_relaxed); }

 private:
  Task outer_;
};

}  // namespace simclock
