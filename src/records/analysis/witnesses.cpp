#include "records/analysis/witnesses.h"

#include <fmt/format.h>

#include <numeric>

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

}  // namespace

class Witnesses::Reader final : public RecordVisitor {
 public:
  explicit Reader(Witnesses& witnesses) : witnesses_(witnesses) {}

 private:
  void note(GuestId guest, Instant /*at*/, std::string_view text) override {
    if (const auto step = events::StageNote::parse(text)) {
      witnesses_.reached_.emplace(guest, step->process, step->stage);
      witnesses_.notes_beginnings_ |= step->stage == Stage::kBegun;
      // A power loss notes a cut even of a process that has ended.
      Stage& last = witnesses_.last_stages_.try_emplace({guest, step->process}, step->stage).first->second;
      last = step->stage != Stage::kCut || last == Stage::kBegun ? step->stage : last;
    } else if (const auto writer = events::WriterNote::parse(text)) {
      writers_[{guest, writer->is_error_stream}] = writer->process;
    }
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (output.stream != guest::OutputStream::kStrace) {
      witnesses_.printed_[guest].insert(writers_[{guest, output.stream == guest::OutputStream::kStderr}]);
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
  std::set<std::string> groups_that_finished{};
  std::set<std::string> groups_that_reported{};  // Those with a process that both reported and finished.
  bool has_spared_client = false;                // Events have not ended all the guests that are no servers.
};

Witnesses::Witnesses(const SavedRun& run, const scenario::Scenario& scenario) : run_(run), scenario_(scenario) {
  Reader reader(*this);
  read_outputs(run, reader);
}

bool Witnesses::has_reached(GuestId guest, uint32_t process, Stage stage) const {
  return reached_.contains({guest, process, stage});
}

std::optional<Witnesses::Stage> Witnesses::last_stage(GuestId guest, uint32_t process) const {
  const auto last = last_stages_.find({guest, process});
  return last == last_stages_.end() ? std::nullopt : std::optional(last->second);
}

Witnesses::Question Witnesses::describe(const std::vector<GuestId>& guests, const Heard& heard) const {
  Question question{heard, guests, !guests.empty()};
  if (guests.empty()) {
    question.guests.resize(scenario_.guests.size());
    std::iota(question.guests.begin(), question.guests.end(), 0);
  }
  for (const GuestId id : question.guests) {
    const scenario::Guest& guest = scenario_.guests[id];
    for (uint32_t process = 0; process < guest.processes.size(); ++process) {
      if (guest.processes[process].role != Role::kRun) {
        continue;
      }
      question.has_spared_client |= !is_server(guest) && last_stage(id, process).value_or(Stage::kCut) != Stage::kCut;
      if (has_reached(id, process, Stage::kFinished)) {
        question.groups_that_finished.insert(guest.group);
        if (heard.contains(id) && heard.at(id).contains(process)) {
          question.groups_that_reported.insert(guest.group);
        }
      }
    }
  }
  return question;
}

// Each guest that a `last_printed` may pick has the process, and it is due unless another was picked.
bool Witnesses::is_audit_due(GuestId guest, uint32_t process) const {
  if (!notes_beginnings_ || last_stage(guest, process)) {
    return has_reached(guest, process, Stage::kCut);
  }
  return std::ranges::any_of(scenario_.guests[guest].events, [&](const scenario::GuestEvent& event) {
    if (event.kind != scenario::GuestEvent::Kind::kExec || event.value != process) {
      return false;
    }
    if (event.pick != scenario::kNoPick && !decisions_) {
      decisions_.emplace(decisions_of(run_));
    }
    return event.pick == scenario::kNoPick || decisions_->guest_of(event.pick).value_or(guest) == guest;
  });
}

// Of a process that has neither reported nor finished.
bool Witnesses::is_needed(const Question& question, GuestId guest, uint32_t process) const {
  const scenario::Guest& spec = scenario_.guests[guest];
  const scenario::Expectation& expect = spec.processes[process].expect;
  if (const Role role = spec.processes[process].role; role != Role::kRun) {
    return role == Role::kExec && expect.awaited() && is_audit_due(guest, process);
  }
  if (expect.awaited() && !has_reached(guest, process, Stage::kStopped)) {
    return true;
  }
  if (question.heard.contains(guest)) {
    return false;
  }
  const bool has_peer_that_reported = question.names_them && !is_server(spec)
                                          ? !question.groups_that_reported.empty()
                                          : question.groups_that_reported.contains(spec.group);
  if (has_peer_that_reported && expect.kind != Expected::kRunning) {
    return true;
  }
  // A check that reads all guests and has heard some does not rest on the others' silence.
  if (!notes_beginnings_ || (!question.names_them && !question.heard.empty())) {
    return false;
  }
  const std::optional<Stage> last = last_stage(guest, process);
  if (is_server(spec)) {
    return expect.kind == Expected::kRunning && !last;
  }
  const bool is_helper = expect.kind == Expected::kAny && !question.names_them;
  if (last.value_or(Stage::kCut) == Stage::kCut && question.heard.empty() && !question.has_spared_client) {
    return true;
  }
  return !is_helper && (!last || (last == Stage::kCut && question.groups_that_finished.contains(spec.group)) ||
                        (last == Stage::kFailed && expect.kind == Expected::kWarn));
}

std::optional<std::string> Witnesses::find_missing(const std::vector<GuestId>& guests, const Heard& heard) const {
  // Releases up to 0.9.0 noted no stages.
  if (reached_.empty()) {
    return std::nullopt;
  }
  const Question question = describe(guests, heard);
  for (const GuestId id : question.guests) {
    const scenario::Guest& guest = scenario_.guests[id];
    const std::set<uint32_t> spoke = heard.contains(id) ? heard.at(id) : std::set<uint32_t>{};
    for (uint32_t process = 0; process < guest.processes.size() && !spoke.contains(events::kUnknownProcess);
         ++process) {
      if (!spoke.contains(process) && !has_reached(id, process, Stage::kFinished) && is_needed(question, id, process)) {
        return fmt::format("{} on {}", events::name_of(guest.processes[process]), guest.name);
      }
    }
  }
  return std::nullopt;
}

}  // namespace simclock::records
