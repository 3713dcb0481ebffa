#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <thread>

#include "engine/shard/agent_line.h"
#include "engine/sync/exchange.h"

namespace simclock::engine {

// The agent's handle on one worker. The worker dies with it, or with the thread that made it.
class WorkerProcess {
 public:
  WorkerProcess(const std::string& program, ShardId shard, const FileDescriptor& job,
                const Exchange::Descriptors& exchange, const std::function<void(EngineEvent)>& on_event);
  ~WorkerProcess();

  void send(const Order& order);
  // Returns at once, so that many workers can die side by side.
  void kill();

 private:
  void listen(const std::function<void(EngineEvent)>& on_event);
  [[nodiscard]] std::string cause_of_death() const;

  ShardId shard_;
  FileDescriptor socket_;
  FileDescriptor last_words_;  // Its standard error.
  pid_t pid_ = 0;
  std::atomic<bool> killed_{false};
  std::thread listener_;
};

}  // namespace simclock::engine
