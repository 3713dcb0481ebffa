#include "verdict/career.h"

#include <algorithm>

namespace simclock::verdict {
namespace {

// Docker's back-off also takes a life of this length for a start that has succeeded.
constexpr Duration kTimeToComeUp = 10s;

}  // namespace

void Career::note(Stage stage, Instant at) {
  switch (stage) {
    case Stage::kBegun:
      ++lives_;
      last_ = {.began = at, .stage = stage};
      return;
    case Stage::kChildKilled:
      child_killed_at_ = std::min(child_killed_at_, at);
      return;
    case Stage::kListens:
      last_.has_listened = true;
      return;
    case Stage::kUnready:
    case Stage::kReady:
      is_unready_ = stage == Stage::kUnready;
      return;
    default:
      break;
  }
  stage == Stage::kDied&& last_.runs() ? note_death(at) : note_survival(at);
  last_.has_lingered |= stage == Stage::kLingers;
  // An event that keeps a process from starting again does not change how its last life ended.
  if (stage != Stage::kCut || last_.runs() || last_.stage == Stage::kLingers) {
    last_.stage = stage;
  }
}

// Starts that fail take about equally long, so a life that is twice as long is not another of them.
void Career::note_survival(Instant until) {
  const bool has_outlived_them = until - last_.began > 2 * last_failed_life_;
  if (last_.runs() && (has_outlived_them || (is_single_mishap_ && last_.has_listened))) {
    is_in_doubt_ = false;
  }
}

void Career::note_death(Instant at) {
  last_failed_life_ = at - last_.began;
  const bool had_come_up = last_.has_listened && last_failed_life_ >= kTimeToComeUp;
  is_single_mishap_ = is_in_doubt_ ? had_come_up && last_.has_met_an_event : had_come_up || last_.has_met_an_event;
  is_in_doubt_ = true;
}

void Career::note_done_line(Instant at, bool is_on_stderr) {
  Instant& first = is_on_stderr ? last_.done_on_stderr_at : last_.done_at;
  first = std::min(first, at);
}

// Standard output has a buffer, which only a later line on it, or an undisturbed exit, shows to be empty.
Instant Career::done_at() const {
  const Instant at = std::min(last_.done_at, last_.stage == Stage::kFinished ? last_.done_on_stderr_at : kNever);
  return at < child_killed_at_ ? at : kNever;
}

bool Career::has_reported() const {
  return done_at() != kNever || (lives_ == 1 && last_.stage == Stage::kFinished && !has_lost_a_child());
}

bool Career::is_down() const { return !last_.runs() && last_.stage != Stage::kCut && last_.stage != Stage::kStopped; }

}  // namespace simclock::verdict
