#pragma once

#include <map>
#include <optional>
#include <vector>

#include "guest/kernel/cpu/resting_threads.h"
#include "guest/kernel/stacks/stack_file.h"

namespace simclock::kernel {

// For `profile`: decides whose stack is taken when, and what it weighs. It has no timer and draws none of the guest's
// numbers, so the guest does just what it did without it. See journal/decisions/cluster/profiling-by-replay.md.
class StackSampler {
 public:
  StackSampler(Kernel& kernel, const RestingThreads& resting, const scenario::Sampling& span);

  // The guest must be granted this instant, so that the replay can be ended.
  [[nodiscard]] Instant due() const { return seen_until_ < span_.until ? span_.until - 1ns : kNever; }
  // Nothing has happened since the last call, and nothing will before `instant`.
  void pass_until(Instant instant, bool is_paused);
  // After a step, whose clock reads may have moved the clock on.
  void after_step();

  // A burst is run before its time passes, so its stacks have to be taken in the middle of it. This is after how much
  // of the thread's computing the next is due; kForever if none is.
  [[nodiscard]] Duration until_next(const Thread& thread) const;
  void note_part_of_burst(Thread& thread, Duration computed);

  [[nodiscard]] const StackFile& file() const { return file_; }

 private:
  struct CoreWatch {
    Duration left{};  // Of its busy time, until the next sample. The last one's weight includes that.
    size_t last_sample = 0;
    std::optional<uint64_t> call;  // That its latest step made.
  };
  // A thread that has not run since its last sample still has that stack.
  struct Wait {
    Duration cpu_time{};
    uint64_t switches = 0;
    std::string frames;
    size_t sample = 0;
  };

  Duration draw_gap(Duration sampled);
  template <class Take>
  void spend(size_t core, Duration span, Take take);
  void spend_in_program(size_t core, Thread& thread, Duration span);
  void watch_core(size_t index, Instant from, Instant until);
  void watch_waits(Instant until, bool is_paused);
  void note_wait(Thread& thread, const std::string& cause, Duration weight);

  Kernel& kernel_;
  const RestingThreads& resting_;
  scenario::Sampling span_;
  StackFile file_;
  Random random_{0, "stacks"};
  Instant seen_until_;
  bool has_ended_ = false;

  std::vector<CoreWatch> cores_;
  Duration busy_{};
  std::map<int, Duration> sampled_ahead_;  // By thread: the parts of bursts whose time has yet to pass.

  Instant next_look_ = span_.from;
  uint64_t effort_ = 0;
  std::map<int, Wait> waits_;
};

}  // namespace simclock::kernel
