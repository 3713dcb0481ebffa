#pragma once

#include <optional>

#include "events/process_notes.h"

namespace simclock::verdict {

// What the records show of one of the scenario's processes, through all its lives.
class Career {
 public:
  using Stage = events::StageNote::Stage;

  struct Life {
    Instant began{};
    Stage stage = Stage::kCut;
    bool has_lingered = false;  // It left something running, if only for a while.
    bool has_listened = false;
    bool has_met_an_event = false;
    Instant done_at = kNever;  // By its last `done` line on standard output,
    Instant done_on_stderr_at = kNever;

    [[nodiscard]] bool runs() const { return stage == Stage::kBegun; }
  };

  void note(Stage stage, Instant at);
  void note_undone(std::optional<Instant> made_at) {
    undone_ = std::min(undone_.value_or(kNever), made_at.value_or(kNever));
  }
  // On its guest.
  void note_event() { last_.has_met_an_event = true; }
  void note_done_line(Instant at, bool is_on_stderr);
  void note_end_of_run(Instant at) { note_survival(at); }

  [[nodiscard]] uint32_t lives() const { return lives_; }
  [[nodiscard]] const Life& last() const { return last_; }

  [[nodiscard]] bool has_lost_a_child() const { return child_killed_at_ != kNever; }
  // When its last life said that its report was complete, if that can be trusted. Otherwise kNever.
  [[nodiscard]] Instant done_at() const;
  [[nodiscard]] bool has_reported() const;
  // That was part of its report.
  [[nodiscard]] bool has_lost_a_change() const;
  // The first change to files, of any life, that is lost. It is kNever if an earlier release could only suspect some.
  [[nodiscard]] std::optional<Instant> undone() const { return undone_; }

  // These are for a server.
  [[nodiscard]] bool is_down() const;
  [[nodiscard]] bool was_never_ready() const { return is_unready_; }
  // It has died of itself, and no later life has shown that it will not do the same.
  [[nodiscard]] bool may_fail_at_each_start() const { return is_in_doubt_; }

 private:
  // Its last life, if that still runs, has lasted until then.
  void note_survival(Instant until);
  void note_death(Instant at);

  uint32_t lives_ = 0;
  Life last_;
  Instant child_killed_at_ = kNever;  // The first, of any life.
  std::optional<Instant> undone_;
  bool is_unready_ = false;
  bool is_in_doubt_ = false;
  // These are of the failures in a row that have put it in doubt.
  Duration life_to_outlast_{};
  Duration longest_failed_start_{};
  bool has_listened_and_failed_ = false;
  bool is_single_mishap_ = false;  // Its last death does not look like a start that fails.
};

}  // namespace simclock::verdict
