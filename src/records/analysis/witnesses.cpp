#include "records/analysis/witnesses.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "records/analysis/history.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {
namespace {

using Expected = scenario::Expectation::Kind;
using Role = scenario::Process::Role;

// Servers never finish, and need not have anything to say.
bool is_server(const scenario::Guest& guest) {
  return std::ranges::any_of(guest.processes, [](const scenario::Process& process) {
    return process.role == Role::kRun && process.expect.kind == Expected::kRunning;
  });
}

const scenario::GuestEvent* event_of(const scenario::Guest& guest, uint32_t process) {
  const auto event = std::ranges::find_if(guest.events, [&](const scenario::GuestEvent& each) {
    return each.kind == scenario::GuestEvent::Kind::kExec && each.value == process;
  });
  return event == guest.events.end() ? nullptr : &*event;
}

// Peers have one job: the same place in the `run` of one group, or the same `exec` event.
using Job = std::pair<std::string_view, uint32_t>;

Job job_of(const scenario::Guest& guest, uint32_t process) {
  const scenario::GuestEvent* event = guest.processes[process].role == Role::kExec ? event_of(guest, process) : nullptr;
  return event == nullptr ? Job{guest.group, process} : Job{"", event->occurrence};
}

}  // namespace

class Witnesses::Reader final : public RecordVisitor {
 public:
  explicit Reader(Witnesses& witnesses) : witnesses_(witnesses) {}

 private:
  void note(GuestId guest, Instant at, std::string_view text) override {
    if (const auto step = events::StageNote::parse(text)) {
      witnesses_.notes_beginnings_ |= step->stage == Stage::kBegun;
      // A power loss notes a cut even of a process that has ended.
      Life& life = witnesses_.lives_.try_emplace({guest, step->process}, Life{step->stage}).first->second;
      life.stage = step->stage != Stage::kCut || life.stage == Stage::kBegun ? step->stage : life.stage;
      life.begun_at = step->stage == Stage::kBegun ? at : life.begun_at;
    } else if (const auto writer = events::WriterNote::parse(text)) {
      writers_[{guest, writer->is_error_stream}] = writer->process;
    }
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (output.stream != guest::OutputStream::kStrace) {
      witnesses_.printed_[guest][writers_[{guest, output.stream == guest::OutputStream::kStderr}]] = kNever;
    }
  }

  Witnesses& witnesses_;
  std::map<std::pair<GuestId, bool>, uint32_t> writers_;
};

// What is known of one check's guests as a whole.
struct Witnesses::Question {
  const Heard& heard;
  std::vector<GuestId> guests;
  bool names_them = false;
  bool takes_silence = false;
  std::set<Job> finished_jobs{};
  std::set<Job> answered_jobs{};                           // A process has reported, and has then come to its end.
  std::set<std::vector<std::string>> finished_commands{};  // Of `exec` events.
  std::set<std::vector<std::string>> heard_commands{};
  bool has_answered_client = false;  // One of a `run` has reported and finished.
  bool has_begun = false;
  bool has_server = false;         // That has begun.
  bool has_spared_client = false;  // Events have not ended all the guests that are no servers.
};

Witnesses::Witnesses(const SavedRun& run, const scenario::Scenario& scenario) : run_(run), scenario_(scenario) {
  Reader reader(*this);
  read_outputs(run, reader);
}

std::optional<Witnesses::Stage> Witnesses::last_stage(GuestId guest, uint32_t process) const {
  const auto life = lives_.find({guest, process});
  return life == lives_.end() ? std::nullopt : std::optional(life->second.stage);
}

bool Witnesses::has_reported(const Heard& heard, GuestId guest, uint32_t process) const {
  const auto reports = heard.find(guest);
  if (reports == heard.end()) {
    return false;
  }
  // What is of no known process, such as a file, does not speak for an audit.
  if (reports->second.contains(events::kUnknownProcess) &&
      scenario_.guests[guest].processes[process].role == Role::kRun) {
    return true;
  }
  // What it said before a power loss does not tell what it would have found afterwards.
  const auto last = reports->second.find(process);
  const auto life = lives_.find({guest, process});
  return last != reports->second.end() &&
         (life == lives_.end() || life->second.stage == Stage::kStopped || last->second >= life->second.begun_at);
}

Witnesses::Question Witnesses::describe(const std::vector<GuestId>& guests, const Heard& heard, Silence silence) const {
  Question question{heard, guests, !guests.empty(), silence == Silence::kIsAnAnswer};
  if (guests.empty()) {
    question.guests.resize(scenario_.guests.size());
    std::iota(question.guests.begin(), question.guests.end(), 0);
  }
  for (const GuestId id : question.guests) {
    const scenario::Guest& guest = scenario_.guests[id];
    for (uint32_t process = 0; process < guest.processes.size(); ++process) {
      const scenario::Process& spec = guest.processes[process];
      const bool has_finished = last_stage(id, process) == Stage::kFinished;
      const bool has_spoken = heard.contains(id) && heard.at(id).contains(process);
      const bool was_stopped = spec.expect.kind != Expected::kRunning && last_stage(id, process) == Stage::kStopped;
      if (has_finished) {
        question.finished_jobs.insert(job_of(guest, process));
      }
      if (has_spoken && (has_finished || was_stopped)) {
        question.answered_jobs.insert(job_of(guest, process));
      }
      if (spec.role == Role::kExec && (has_spoken || has_finished)) {
        (has_spoken ? question.heard_commands : question.finished_commands).insert(spec.arguments);
      } else if (spec.role == Role::kRun) {
        const bool has_begun = lives_.contains({id, process}) && lives_.at({id, process}).begun_at;
        question.has_begun |= has_begun;
        question.has_server |= has_begun && is_server(guest);
        question.has_answered_client |= has_spoken && has_finished;
        question.has_spared_client |= !is_server(guest) && last_stage(id, process).value_or(Stage::kCut) != Stage::kCut;
      }
    }
  }
  return question;
}

// Each guest that a `last_printed` may pick has the process, and it is due unless another was picked.
bool Witnesses::is_audit_due(GuestId guest, uint32_t process) const {
  const scenario::GuestEvent* event = event_of(scenario_.guests[guest], process);
  if (!notes_beginnings_ || event == nullptr) {
    return last_stage(guest, process) == Stage::kCut;
  }
  if (event->pick != scenario::kNoPick && !decisions_) {
    decisions_.emplace(decisions_of(run_));
  }
  return event->pick == scenario::kNoPick || decisions_->guest_of(event->pick).value_or(guest) == guest;
}

// Of a process that has neither reported nor finished.
bool Witnesses::is_needed(const Question& question, GuestId guest, uint32_t process) const {
  const scenario::Process& spec = scenario_.guests[guest].processes[process];
  if (spec.role == Role::kExec) {
    const bool is_known_chore = question.finished_commands.contains(spec.arguments) && !question.heard.empty() &&
                                !question.heard_commands.contains(spec.arguments);
    const bool must_succeed =
        (spec.expect.awaited() || spec.expect.kind == Expected::kWarn) && (question.takes_silence || !is_known_chore);
    return (must_succeed || lags_behind_a_peer(question, guest, process)) && is_audit_due(guest, process);
  }
  return spec.role == Role::kRun &&
         ((spec.expect.awaited() && last_stage(guest, process) != Stage::kStopped) ||
          lags_behind_a_peer(question, guest, process) || has_not_looked(question, guest, process));
}

bool Witnesses::lags_behind_a_peer(const Question& question, GuestId guest, uint32_t process) const {
  const scenario::Guest& spec = scenario_.guests[guest];
  const Expected expected = spec.processes[process].expect.kind;
  const bool has_ended_well = last_stage(guest, process) == Stage::kStopped ||
                              (expected == Expected::kAny && last_stage(guest, process) == Stage::kFailed);
  if (expected == Expected::kRunning || (has_ended_well && question.takes_silence)) {
    return false;
  }
  if (question.answered_jobs.contains(job_of(spec, process))) {
    return true;
  }
  // Compose's clients are each a group, so any two guests that a check names may be peers.
  bool has_answered = question.heard.contains(guest);
  for (uint32_t other = 0; other < spec.processes.size(); ++other) {
    has_answered |= spec.processes[other].role == Role::kRun && spec.processes[other].expect.awaited() &&
                    last_stage(guest, other) == Stage::kFinished;
  }
  return question.names_them && question.has_answered_client && spec.processes[process].role == Role::kRun &&
         !is_server(spec) && !has_answered;
}

bool Witnesses::has_not_looked(const Question& question, GuestId guest, uint32_t process) const {
  const scenario::Guest& spec = scenario_.guests[guest];
  const scenario::Expectation& expect = spec.processes[process].expect;
  // A check that reads all guests and has heard some does not rest on the others' silence.
  if (!notes_beginnings_ || (question.names_them ? question.heard.contains(guest) : !question.heard.empty())) {
    return false;
  }
  const std::optional<Stage> last = last_stage(guest, process);
  if (is_server(spec)) {
    return expect.kind == Expected::kRunning && (!last || !question.has_begun);
  }
  const bool is_helper = expect.kind == Expected::kAny && !question.names_them;
  if (last.value_or(Stage::kCut) == Stage::kCut && question.heard.empty() && !question.has_spared_client) {
    return !is_helper || !question.has_server;
  }
  return !is_helper &&
         (!last ||
          ((last == Stage::kCut || last == Stage::kBegun) && question.finished_jobs.contains(job_of(spec, process))) ||
          (last == Stage::kFailed && expect.kind == Expected::kWarn));
}

std::optional<std::string> Witnesses::find_missing(const std::vector<GuestId>& guests, const Heard& heard,
                                                   Silence silence) const {
  // Releases up to 0.9.0 noted no stages.
  if (lives_.empty()) {
    return std::nullopt;
  }
  const Question question = describe(guests, heard, silence);
  for (const GuestId id : question.guests) {
    const scenario::Guest& guest = scenario_.guests[id];
    for (uint32_t process = 0; process < guest.processes.size(); ++process) {
      if (!has_reported(heard, id, process) && last_stage(id, process) != Stage::kFinished &&
          is_needed(question, id, process)) {
        return fmt::format("{} on {}", events::name_of(guest.processes[process]), guest.name);
      }
    }
  }
  return std::nullopt;
}

}  // namespace simclock::records
