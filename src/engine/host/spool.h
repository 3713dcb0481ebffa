#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/file_descriptor.h"
#include "engine/host/block_keeper.h"
#include "engine/worker/agent_line.h"

namespace simclock::engine {

// A lock that as many threads can hold as the host has cores for writing packs.
class WritingCores {
 public:
  // For each plan, before any checkpoint of it.
  void divide(size_t spare, size_t workers) {
    spare_ = spare;
    workers_ = workers;
  }

  // With fewer, writing beside the workers delays them more than writing a little themselves.
  [[nodiscard]] bool has_spare() const { return spare_ * kMostWorkersForASpareCore >= workers_; }
  [[nodiscard]] bool has_one_for_each_worker() const { return spare_ >= workers_; }
  // While any worker is taking a checkpoint, the others wait, and their cores are free.
  void count_standing(int change);

  void lock();
  void unlock();

 private:
  static constexpr size_t kMostWorkersForASpareCore = 8;

  std::atomic<size_t> spare_ = 0;
  std::atomic<size_t> workers_ = 0;
  std::mutex mutex_;
  std::condition_variable freed_;
  size_t standing_ = 0;
  size_t taken_ = 0;
};

// An agent's side of a worker's spool: it writes the packs that the worker hands over.
// Fresh memory costs more than writing does, so the agent makes it ready beforehand, by what the last checkpoint took.
class Spool {
 public:
  Spool(WritingCores& cores, BlockKeeper& blocks);
  ~Spool();

  [[nodiscard]] int descriptor() const { return memory_.get(); }
  [[nodiscard]] const BlockKeeper& blocks() const { return blocks_; }

  // Until the first checkpoint, it goes by the worker's memory.
  void expect_state(uint64_t bytes, const std::function<uint64_t()>& most_bytes);
  // For a checkpoint that is about to be ordered. Lowers its figures to what the worker may fill.
  void lend(WorkerCommand& order);
  // Returns at once. After the last part, `then` gets the report with all its pieces, or else Broken, unless this is
  // destroyed first.
  void write(CheckpointWritten part, const std::function<void(EngineEvent)>& then);
  void await_writing();
  // As soon as it is not in use. Returns whether it had any memory.
  bool give_up_memory();

 private:
  class Writing;

  void serve_checkpoint(const std::function<void(EngineEvent)>& then, const std::stop_token& stop);
  std::optional<CheckpointWritten> next_part(const std::stop_token& stop);
  void resize(uint64_t wanted, const std::stop_token& stop);

  WritingCores& cores_;
  BlockKeeper& blocks_;
  FileDescriptor memory_;
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::deque<CheckpointWritten> parts_;
  std::filesystem::path folder_;
  uint64_t size_ = 0;
  uint64_t ready_bytes_ = 0;  // So much of that has its pages.
  uint64_t most_bytes_ = 0;
  std::atomic<bool> is_lent_ = false;
  bool is_standing_ = false;  // The worker has handed over a part, but not its last.
  std::atomic<bool> is_first_ = true;
  std::jthread preparer_;
  std::jthread thread_;
};

}  // namespace simclock::engine
