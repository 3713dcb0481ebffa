#pragma once

#include <map>
#include <optional>
#include <string>

#include "events/decisions.h"
#include "events/process_notes.h"
#include "scenario/reporters.h"
#include "verdict/career.h"

namespace simclock::records {
struct SavedRun;
}

namespace simclock::verdict {

// Which of a run's processes have said all that they had to say. One has if it ran once, by itself, to its expected
// exit, and all that it started has ended too; or if it printed its `done` line in its last life. No child of it may
// have crashed until then. Nothing else counts, since sound and failing runs can otherwise have the same records. A
// check that reads files also needs all that the process wrote until then, in any life, to have stayed. See
// journal/decisions/verdict/declared-reporters.md.
class Hearing {
 public:
  Hearing(const records::SavedRun& run, const scenario::Scenario& scenario);

  // For people: who was not heard, and the declaration that would help. Nothing if all were.
  [[nodiscard]] std::optional<std::string> find_unheard(const scenario::Cast& cast) const;
  // The same, of reporters whose changes the files lack. For a check that reads those.
  [[nodiscard]] std::optional<std::string> find_undone(const scenario::Cast& cast) const;
  [[nodiscard]] bool is_heard(scenario::ProcessId id) const;

 private:
  using Stage = events::StageNote::Stage;
  class StageReader;

  void read_done_lines();
  [[nodiscard]] const scenario::Process& spec_of(scenario::ProcessId id) const;
  [[nodiscard]] Career career_of(scenario::ProcessId id) const;
  [[nodiscard]] const events::Decisions& decisions() const;
  [[nodiscard]] bool lacks_ready_line(GuestId guest) const;
  [[nodiscard]] bool went_to_another(scenario::ProcessId id) const;
  [[nodiscard]] std::string describe(scenario::ProcessId id) const;
  [[nodiscard]] static const char* ending_of(const Career& career);
  [[nodiscard]] std::string explain_reporter(scenario::ProcessId id) const;
  // Null if nothing is.
  [[nodiscard]] const char* what_is_wrong_with_server(scenario::ProcessId id) const;

  const records::SavedRun& run_;
  const scenario::Scenario& scenario_;
  std::map<scenario::ProcessId, Career> careers_;  // Of those that have begun, or were kept from that.
  // The same, but a life also ends when a server's program fails, and another begins when that is back.
  std::map<scenario::ProcessId, Career> programs_;
  std::map<GuestId, scenario::SignId> ready_lines_;     // Of the guests whose `ready` is a line.
  mutable std::optional<events::Decisions> decisions_;  // They take another pass over the output.
};

}  // namespace simclock::verdict
