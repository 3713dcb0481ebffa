#include "verdict/hearing.h"

#include <fmt/format.h>

#include "base/utf8.h"
#include "events/line_ends.h"
#include "events/outcome_note.h"
#include "records/analysis/history.h"
#include "records/analysis/log_lines.h"
#include "scenario/patterns.h"

namespace simclock::verdict {

using scenario::ProcessId;

namespace {

const char* how_to_excuse(const scenario::Process& spec) {
  if (!spec.done.empty()) {
    return "give the check a `from` without its guest";
  }
  return spec.role == scenario::Process::Role::kExec ? "give its event `expect: any`"
         : spec.expect.kind == scenario::Expectation::Kind::kAny
             ? "give the check a `from` without its guest"
             : "give it `expect: running` or `expect: any`, or give the check a `from` without its guest";
}

// A line counts only once it is whole.
bool has_done_line(std::string_view text, bool is_whole, const RE2& pattern) {
  const size_t end = is_whole ? text.size() : text.rfind('\n');
  if (end == std::string_view::npos) {
    return false;
  }
  bool has_one = false;
  const std::string lines = valid_utf8(text.substr(0, end));
  records::LogLines{.text = lines}.for_each([&](uint64_t, std::string_view line) {
    has_one = has_one || RE2::PartialMatch(events::as_matched(line, pattern), pattern);
  });
  return has_one;
}

}  // namespace

class Hearing::StageReader final : public records::RecordVisitor {
 public:
  explicit StageReader(Hearing& hearing) : hearing_(hearing) {}

 private:
  void note(GuestId guest, Instant at, std::string_view text) override {
    std::map<ProcessId, Career>& careers = hearing_.careers_;
    if (const auto undone = events::UndoneNote::parse(text); undone && careers.contains({guest, undone->process})) {
      careers[{guest, undone->process}].note_undone(undone->made_at);
    }
    if (events::OutcomeNote::parse(text)) {
      for (auto* all : {&careers, &hearing_.programs_}) {
        std::for_each(all->lower_bound({guest, 0}), all->lower_bound({guest + 1, 0}),
                      [](auto& each) { each.second.note_event(); });
      }
    }
    if (const auto parting = events::PartingNote::parse(text)) {
      const std::string& done = hearing_.spec_of({guest, parting->process}).done;
      if (done.empty() || !has_done_line(parting->words, false, *scenario::compile_pattern(done))) {
        careers[{guest, parting->process}].note(Stage::kChildKilled, at);
      }
    }
    if (const auto note = events::StageNote::parse(text)) {
      careers[{guest, note->process}].note(note->stage, at);
      hearing_.programs_[{guest, note->process}].note(note->stage == Stage::kProgramFailed  ? Stage::kDied
                                                      : note->stage == Stage::kProgramsBack ? Stage::kBegun
                                                                                            : note->stage,
                                                      at);
    }
  }

  Hearing& hearing_;
};

Hearing::Hearing(const records::SavedRun& run, const scenario::Scenario& scenario) : run_(run), scenario_(scenario) {
  StageReader reader(*this);
  read_outputs(run, reader);
  for (auto* all : {&careers_, &programs_}) {
    for (auto& [id, career] : *all) {
      career.note_end_of_run(run.manifest.limit());
    }
  }
  read_done_lines();
  for (scenario::SignId id = 0; id < scenario.signs.size(); ++id) {
    const scenario::Sign& sign = scenario.signs[id];
    if (sign.kind == scenario::Sign::Kind::kReady && sign.watch != scenario::Sign::kNoWatch) {
      ready_lines_[sign.guest] = id;
    }
  }
}

void Hearing::read_done_lines() {
  std::map<std::string, std::unique_ptr<RE2>> patterns;
  for (const auto& [id, career] : careers_) {
    if (const std::string& done = spec_of(id).done; !done.empty() && !patterns.contains(done)) {
      patterns[done] = scenario::compile_pattern(done);
    }
  }
  if (patterns.empty()) {
    return;
  }
  records::LogMerger merger(run_, {}, false, [&](const records::LogLines& lines) {
    const auto found = careers_.find({lines.guest, lines.process});
    if (found == careers_.end() || spec_of(found->first).done.empty() || lines.is_of_earlier_life ||
        (found->second.lives() > 1 && lines.at <= found->second.last().began)) {
      return;
    }
    if (has_done_line(lines.text, lines.ending == records::LogLines::Ending::kNewline,
                      *patterns.at(spec_of(found->first).done))) {
      found->second.note_done_line(lines.at, lines.stream == guest::OutputStream::kStderr);
    }
  });
  merger.keeps_writers_apart = true;
  merger.read_all();
}

const scenario::Process& Hearing::spec_of(ProcessId id) const {
  return scenario_.guests.at(id.guest).processes.at(id.process);
}

Career Hearing::career_of(ProcessId id) const {
  const auto found = careers_.find(id);
  return found == careers_.end() ? Career{} : found->second;
}

const events::Decisions& Hearing::decisions() const {
  return decisions_ ? *decisions_ : decisions_.emplace(decisions_of(run_));
}

bool Hearing::lacks_ready_line(GuestId guest) const {
  const auto sign = ready_lines_.find(guest);
  return sign != ready_lines_.end() && decisions().instant_of_sign(sign->second) == kNever;
}

// Each guest that an `exec` may pick has a process for it.
bool Hearing::went_to_another(ProcessId id) const {
  if (id.process == events::kUnknownProcess || careers_.contains(id) ||
      spec_of(id).role != scenario::Process::Role::kExec) {
    return false;
  }
  return std::ranges::none_of(scenario_.guests[id.guest].events, [&](const scenario::GuestEvent& event) {
    if (event.kind != scenario::GuestEvent::Kind::kExec || event.value != id.process) {
      return false;
    }
    if (event.pick == scenario::kNoPick) {
      return true;
    }
    return !decisions().guest_of(event.pick) || decisions().is_called_off(event.pick) ||
           decisions().hits(event.pick, id.guest);
  });
}

bool Hearing::is_heard(ProcessId id) const { return career_of(id).has_reported() || went_to_another(id); }

std::string Hearing::describe(ProcessId id) const {
  return fmt::format("{} on {}", events::name_of(spec_of(id)), scenario_.guests[id.guest].name);
}

const char* Hearing::ending_of(const Career& career) {
  if (career.lives() == 0) {
    return "never started";
  }
  switch (career.last().stage) {
    case Stage::kBegun:
      return "was still running at the end";
    case Stage::kStopped:
      return "ran until its `stop`";
    case Stage::kCut:
      return career.last().has_lingered ? "left a process running, which was then killed" : "was cut short by an event";
    case Stage::kFailed:
      return "failed";
    case Stage::kSignalled:
      return "exited after an event's signal";
    case Stage::kStruck:
      return "exited after a signal from another of its guest's processes";
    case Stage::kBesideExec:
      return "ran beside the command of an `exec`, whose signals a VM does not show";
    case Stage::kLingers:
      return "left a process running";
    case Stage::kDied:
      return "had begun to exit, and was still held by its disk or was cut short";
    default:
      break;
  }
  return "ran more than once";
}

std::string Hearing::explain_reporter(ProcessId id) const {
  const Career career = career_of(id);
  const scenario::Process& spec = spec_of(id);
  const std::string fact = fmt::format("{} {}", describe(id), ending_of(career));
  if (career.has_lost_a_child() && career.last().stage != Stage::kFailed &&
      (career.last().stage != Stage::kStruck || !spec.done.empty())) {
    return fmt::format(
        "{} had a child that crashed or was killed, so it may have had more to say. If the check does not need it, {}",
        describe(id), how_to_excuse(spec));
  }
  if (career.last().done_on_stderr_at != kNever) {
    return fact +
           ", and its `done` line on standard error says nothing of the buffer of its standard output. Have it print "
           "that line on standard output";
  }
  if (!spec.done.empty()) {
    return career.lives() == 0 ? fact + ", and so printed no `done` line"
                               : fact + ", and its last life printed no whole line that matches its `done`";
  }
  return fmt::format(
      "{}{}. If the check does not need it, {}", fact,
      career.lives() == 0 ? "" : ", so it may have had more to say. If a line ends its report, give it `done: PATTERN`",
      how_to_excuse(spec));
}

std::optional<std::string> Hearing::find_undone(const scenario::Cast& cast) const {
  for (const ProcessId id : cast.reporters) {
    const Career career = career_of(id);
    if (!career.has_lost_a_change()) {
      continue;
    }
    return fmt::format(
        *career.undone() == kNever
            ? fmt::runtime(
                  "{} lost power after it had run, and a VM does not show what that undid. If it syncs its "
                  "files before it prints some line, give it `done: PATTERN`. If the check does not need it, {}")
            : fmt::runtime("{} had changed files, and the results may lack that change. Have it sync each write, "
                           "and keep faults of the disk away from its files. If the check does not need it, {}"),
        describe(id), how_to_excuse(spec_of(id)));
  }
  return std::nullopt;
}

std::optional<std::string> Hearing::find_unheard(const scenario::Cast& cast) const {
  // Releases up to 0.10.0 did not note when a process began.
  const auto has_begun = [](const auto& each) { return each.second.lives() > 0; };
  if (scenario_.checks.front().is_of_earlier_rule && std::ranges::none_of(careers_, has_begun)) {
    return std::nullopt;
  }
  const auto is_unheard = [this](ProcessId id) { return !is_heard(id); };
  if (const auto first = std::ranges::find_if(cast.reporters, is_unheard); first != cast.reporters.end()) {
    const auto others = std::count_if(first + 1, cast.reporters.end(), is_unheard);
    return explain_reporter(*first) +
           (others > 0 ? fmt::format(". Other processes that the check did not hear: {}", others) : "");
  }
  for (const ProcessId id : cast.servers) {
    if (const char* fault = what_is_wrong_with_server(id); fault != nullptr && !went_to_another(id)) {
      return fmt::format("the server {} {}. If the check does not need it, give it `expect: any`", describe(id), fault);
    }
  }
  return std::nullopt;
}

const char* Hearing::what_is_wrong_with_server(ProcessId id) const {
  const Career career = career_of(id);
  if (career.lives() == 0) {
    return "never started";
  }
  if (career.is_down()) {
    return "had ended of itself, and was down at the end";
  }
  if (career.may_fail_at_each_start()) {
    return "had ended of itself, and did not run long enough after that to count as back";
  }
  if (programs_.at(id).may_fail_at_each_start()) {
    return "had started a program that failed, and did not run that again for long enough to count as back";
  }
  return career.was_never_ready() || lacks_ready_line(id.guest) ? "never got ready" : nullptr;
}

}  // namespace simclock::verdict
