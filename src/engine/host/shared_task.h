#pragma once

#include "base/file_descriptor.h"
#include "base/task.h"

namespace simclock::engine {

// A worker's task, in memory that it shares with its agent. It lies outside the Exchange since guests' host processes
// write it too, and they must not map that.
class SharedTask {
 public:
  static FileDescriptor create();
  explicit SharedTask(const FileDescriptor& memory);
  SharedTask(const SharedTask&) = delete;
  SharedTask& operator=(const SharedTask&) = delete;
  ~SharedTask();

  [[nodiscard]] std::atomic<Task>& cell() const { return *cell_; }

 private:
  std::atomic<Task>* cell_;
};

}  // namespace simclock::engine
