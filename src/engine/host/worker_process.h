#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "engine/host/shared_task.h"
#include "engine/host/spool.h"
#include "engine/sync/exchange.h"
#include "engine/worker/agent_line.h"

namespace simclock::engine {

// The agent's handle on one worker. The worker dies with it, or with the thread that made it.
class WorkerProcess {
 public:
  // It waits to be posted. `writer` is as in a Posting.
  WorkerProcess(const std::string& program, WorkerId worker, uint32_t writer, const FileDescriptor& world,
                std::unique_ptr<Spool> spool, const std::function<void(EngineEvent)>& on_event);
  ~WorkerProcess();

  // At first, and after each order of the kind kLeavePlan.
  void post(std::optional<WorkerId> worker, const FileDescriptor& job, const Exchange::Descriptors& exchange);

  // The `spool_bytes` of a checkpoint are the most that its spool may take from now on.
  void send(WorkerCommand order);
  // Returns at once, so that many workers can die side by side.
  void kill();

  [[nodiscard]] WorkerId worker() const { return worker_; }
  [[nodiscard]] uint32_t writer() const { return writer_; }
  [[nodiscard]] Spool& spool() const { return *spool_; }
  // After a posting without a worker.
  [[nodiscard]] bool has_retired() const { return has_retired_; }
  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] Task task() const { return std::min(task_->cell().load(), Task::kKeepingStep); }
  // If not, it has ended, or may be waiting for its last event to be taken.
  [[nodiscard]] bool is_listened_to() const { return listening_; }

 private:
  void listen(const std::function<void(EngineEvent)>& on_event);
  // Nothing if it has retired.
  [[nodiscard]] std::optional<Broken> cause_of_death() const;

  std::atomic<WorkerId> worker_;
  uint32_t writer_;
  std::unique_ptr<Spool> spool_;
  FileDescriptor socket_;
  FileDescriptor last_words_;  // Its standard error.
  std::unique_ptr<SharedTask> task_;
  pid_t pid_ = 0;
  std::atomic<bool> killed_{false};
  std::atomic<bool> is_retiring_{false};
  std::atomic<bool> has_retired_{false};
  std::atomic<bool> listening_{true};
  std::thread listener_;
};

}  // namespace simclock::engine
