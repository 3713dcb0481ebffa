#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/file_descriptor.h"
#include "engine/host_engine.h"

namespace simclock::engine {

// A lock that as many threads can hold as there are cores.
class SpareCores {
 public:
  explicit SpareCores(size_t count) : free_(count) {}

  void lock() {
    std::unique_lock lock(mutex_);
    freed_.wait(lock, [this] { return free_ > 0; });
    --free_;
  }
  void unlock() {
    const std::scoped_lock lock(mutex_);
    ++free_;
    freed_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  size_t free_;
};

// Memory in which a worker leaves a checkpoint's new chunks, for its agent to compress and write while the run goes on.
// Fresh memory costs more than writing does, so the agent makes it ready beforehand, by what the last checkpoint took.
class Spool {
 public:
  // It works only while it has one of the cores.
  Spool(SpareCores& spare_cores, std::filesystem::path scratch);

  [[nodiscard]] int descriptor() const { return memory_.get(); }

  // For a checkpoint that is about to be ordered. Returns how many bytes the worker may fill.
  uint64_t lend(std::filesystem::path folder, uint64_t most_bytes);
  // Returns at once. `then` gets the report with all its pieces, or else Broken, unless this is destroyed first.
  void write(CheckpointWritten report, const std::function<void(EngineEvent)>& then);
  void await_writing();
  // As soon as it is not in use. Returns whether it had any memory.
  bool give_up_memory();

 private:
  void write_packs(CheckpointWritten& report, const std::stop_token& stop);
  void resize(uint64_t wanted, const std::stop_token& stop);

  SpareCores& spare_cores_;
  std::filesystem::path scratch_;  // Where the guests' files are.
  FileDescriptor memory_;
  std::mutex mutex_;
  std::filesystem::path folder_;
  uint64_t size_ = 0;
  uint64_t most_bytes_ = 0;
  bool is_lent_ = false;
  bool is_first_ = true;
  std::jthread thread_;
};

}  // namespace simclock::engine
