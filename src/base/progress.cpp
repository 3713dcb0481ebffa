#include "base/progress.h"

#include <utility>

namespace simclock {
namespace {

thread_local const ProgressWatch* innermost_watch = nullptr;

}  // namespace

ProgressWatch::ProgressWatch(std::function<void()> on_step)
    : on_step_(std::move(on_step)), outer_(std::exchange(innermost_watch, this)) {}

ProgressWatch::~ProgressWatch() { innermost_watch = outer_; }

std::function<void()> ProgressWatch::current() {
  return [watch = innermost_watch] { watch != nullptr ? watch->on_step_() : void(); };
}

void note_progress() {
  if (innermost_watch != nullptr) {
    innermost_watch->on_step_();
  }
}

}  // namespace simclock
