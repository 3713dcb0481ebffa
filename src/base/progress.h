#pragma once

#include <functional>

namespace simclock {

// While one exists, it is told of each step that its thread finishes, and that the thread's helpers in in_parallel do.
// A step is a wait for a disk that has ended, or awaited bytes that have come. That tells slow work from hung work.
class ProgressWatch {
 public:
  // Several threads may call `on_step` at once. It must not throw, or take a step itself.
  explicit ProgressWatch(std::function<void()> on_step);
  ProgressWatch(const ProgressWatch&) = delete;
  ~ProgressWatch();

  // The calling thread's, for a helper's own watch. It is good while this thread's watch exists.
  static std::function<void()> current();

 private:
  friend void note_progress();

  std::function<void()> on_step_;
  const ProgressWatch* outer_;
};

void note_progress();

}  // namespace simclock
