#pragma once

// A log of what a worker or a relay does and when, for benchmarks/steps. While $SIMCLOCK_STEPS names a folder, each
// writes a file there. That gains the run's critical path and its limit. It is off because a busy worker logs 10 MB a
// second and loses a tenth of its speed; set it for the agents to study a slow run. See
// journal/decisions/engine/the-missing-time.md.

#include <span>
#include <string>

#include "base/file_descriptor.h"

namespace simclock::engine {

// A file is an array of these, with zeros after the last.
struct Step {
  enum class Kind : uint32_t {
    kNone,
    kHost,       // The first. `subject` is the host, and `value` the instant from which its workers run.
    kLookahead,  // From the worker `subject`.
    // These last until their kEnd, and may hold others. `value` is the worker's clock.
    kRound,  // `subject` is 0 if nothing is due in it.
    kGuest,
    kRecords,
    kCheckpoint,
    kWaiting,  // For the worker `subject`. One that waits for itself waits for the coordinator.
    kRingFull,
    kEnd,
    // A relay's messages to and from the host `subject`, of `value` bytes.
    kSent,
    kHeard,
  };

  Kind kind = Kind::kNone;
  uint32_t subject = 0;
  int64_t value = 0;
  WallTime wall;
};

class StepLog {
 public:
  StepLog() = default;
  StepLog(const StepLog&) = delete;
  StepLog& operator=(const StepLog&) = delete;
  ~StepLog();

  // Does nothing unless the log is wanted.
  void open(const std::string& name, uint32_t host, Instant from);

  void add(Step::Kind kind, uint32_t subject = 0, int64_t value = 0) {
    if (file_) [[unlikely]] {
      append(kind, subject, value);
    }
  }

 private:
  void append(Step::Kind kind, uint32_t subject, int64_t value);
  void map_next_part();

  FileDescriptor file_;
  std::span<Step> part_;  // It is mapped, so that a worker which is killed loses nothing.
  size_t count_ = 0;
};

inline StepLog workers_steps;

class LoggedStep {
 public:
  explicit LoggedStep(Step::Kind kind, Instant clock = kStart, uint32_t subject = 0) {
    workers_steps.add(kind, subject, to_ns(clock));
  }
  LoggedStep(const LoggedStep&) = delete;
  LoggedStep& operator=(const LoggedStep&) = delete;
  ~LoggedStep() { workers_steps.add(Step::Kind::kEnd); }
};

}  // namespace simclock::engine
