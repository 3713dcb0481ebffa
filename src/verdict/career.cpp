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
    case Stage::kProgramFailed:
    case Stage::kProgramsBack:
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

// A life is not another of the starts that fail if it is twice as long as those, or gets further than they did.
void Career::note_survival(Instant until) {
  const bool has_outlived_them = until - last_.began > 2 * life_to_outlast_;
  const bool has_come_up = last_.has_listened && (is_single_mishap_ || !has_listened_and_failed_);
  if (last_.runs() && (has_outlived_them || has_come_up)) {
    is_in_doubt_ = false;
  }
}

void Career::note_death(Instant at) {
  const Duration life = at - last_.began;
  const bool is_failed_start = life < kTimeToComeUp && !last_.has_met_an_event;
  longest_failed_start_ = std::max(is_in_doubt_ ? longest_failed_start_ : 0ns, is_failed_start ? life : 0ns);
  life_to_outlast_ = std::max(life, longest_failed_start_);
  has_listened_and_failed_ = last_.has_listened || (is_in_doubt_ && has_listened_and_failed_);
  const bool had_come_up = last_.has_listened && life >= kTimeToComeUp;
  is_single_mishap_ = is_in_doubt_ ? had_come_up && last_.has_met_an_event : had_come_up || last_.has_met_an_event;
  is_in_doubt_ = true;
}

void Career::note_done_line(Instant at, bool is_on_stderr) {
  (is_on_stderr ? last_.done_on_stderr_at : last_.done_at) = at;
}

// Standard output has a buffer, which only a later line on it, or an undisturbed exit, shows to be empty.
Instant Career::done_at() const {
  const bool stderr_counts = last_.done_at == kNever && last_.stage == Stage::kFinished;
  const Instant at = stderr_counts ? last_.done_on_stderr_at : last_.done_at;
  return at < child_killed_at_ ? at : kNever;
}

// A program writes out its buffers as it exits, which is after any line that it prints.
bool Career::has_lost_a_change() const {
  const bool has_exited = !last_.runs() && (last_.stage != Stage::kCut || last_.has_lingered);
  return undone_ && (*undone_ <= done_at() || (has_exited && *undone_ != kNever));
}

bool Career::has_reported() const {
  return done_at() != kNever || (lives_ == 1 && last_.stage == Stage::kFinished && !has_lost_a_child());
}

bool Career::is_down() const { return !last_.runs() && last_.stage != Stage::kCut && last_.stage != Stage::kStopped; }

}  // namespace simclock::verdict
