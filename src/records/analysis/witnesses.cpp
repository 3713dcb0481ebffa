#include "records/analysis/witnesses.h"

#include <fmt/format.h>

#include <functional>
#include <numeric>
#include <utility>

#include "records/analysis/history.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {
namespace {

using Expected = scenario::Expectation::Kind;
using Role = scenario::Process::Role;

bool runs_any(const scenario::Guest& guest, bool (*is_so)(const scenario::Expectation&)) {
  return std::ranges::any_of(
      guest.processes, [&](const scenario::Process& each) { return each.role == Role::kRun && is_so(each.expect); });
}

bool keeps_running(const scenario::Guest& guest) {
  return runs_any(guest, [](const scenario::Expectation& expect) { return expect.kind == Expected::kRunning; });
}

// The guests that a possible client starts after, while they still run.
std::set<GuestId> depended_on(const scenario::Scenario& scenario) {
  std::set<scenario::CueId> cues;
  for (const scenario::Guest& guest : scenario.guests) {
    const auto release =
        std::ranges::find(guest.events, scenario::GuestEvent::Kind::kRelease, &scenario::GuestEvent::kind);
    if (release != guest.events.end() && release->cued && !keeps_running(guest)) {
      cues.insert(release->cued.cue);
    }
  }
  std::set<GuestId> guests;
  for (const scenario::CueId cue : cues) {
    for (const scenario::SignId id : scenario.cues[cue].signs) {
      using enum scenario::Sign::Kind;
      if (const scenario::Sign& sign = scenario.signs[id];
          sign.kind == kStarted || sign.kind == kReady || sign.kind == kChecked) {
        guests.insert(sign.guest);
      }
    }
  }
  return guests;
}

bool starts(const scenario::GuestEvent& event, uint32_t process) {
  return event.kind == scenario::GuestEvent::Kind::kExec && event.value == process;
}

// Peers have one job: the same place in the `run` of one group, or the same `exec` event.
using Job = std::pair<std::string_view, uint32_t>;

Job job_of(const scenario::Guest& guest, uint32_t process) {
  const auto event = std::ranges::find_if(guest.events, [&](const auto& each) { return starts(each, process); });
  return event == guest.events.end() ? Job{guest.group, process} : Job{"", event->occurrence};
}

// Whether a write looks like that of a buffer which had no room for more.
bool is_of_a_full_buffer(std::string_view text) {
  // A prompt or a line of progress is shorter than any C library's buffer.
  constexpr size_t kSmallestBuffer = 1024;
  constexpr size_t kUsualBuffer = 4096;
  constexpr size_t kPythonsBuffer = 8192;
  if (text.size() < kSmallestBuffer) {
    return false;
  }
  // Only musl writes less than the usual, at odd sizes, and then has the end of an earlier line in its buffer.
  if (text.back() != '\n') {
    return text.size() % kSmallestBuffer == 0 || text.size() > kUsualBuffer ||
           text.find('\n') != std::string_view::npos;
  }
  // Python writes whole lines, so it misses its buffer's size by less than one of them.
  size_t longest_line = 0;
  for (size_t start = 0, end = 0; start < text.size(); start = end) {
    end = text.find('\n', start) + 1;
    longest_line = std::max(longest_line, end - start);
  }
  return text.size() % kUsualBuffer == 0 ||
         (longest_line < kSmallestBuffer && text.size() + longest_line >= kPythonsBuffer &&
          text.size() <= kPythonsBuffer + longest_line);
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
      if (step->stage == Stage::kFailed) {
        ++life.failures_in_a_row;
        life.shortest_until_failure = std::min(life.shortest_until_failure, at - life.begun_at.value_or(at));
      } else if (step->stage == Stage::kFinished) {
        life.failures_in_a_row = 0;
      } else if (step->stage == Stage::kBegun && life.begun_at) {
        witnesses_.paused_.erase(guest);  // In 0.12.0, a SIGSTOP may have held its earlier life.
      }
      if (step->stage == Stage::kBegun) {
        end_output({guest, step->process}, life.stage);
        life.is_halted = false;
      }
      life.is_detached &= step->stage == Stage::kCut;
      life.failed_before_a_kill |= life.stage == Stage::kFailed && step->stage == Stage::kCut;
      life.stage = step->stage != Stage::kCut || life.stage == Stage::kBegun ? step->stage : life.stage;
      life.begun_at = step->stage == Stage::kBegun ? at : life.begun_at;
    } else if (const auto writer = events::WriterNote::parse(text)) {
      writers_[{guest, writer->is_error_stream}] = writer->process;
    } else if (const auto deed = events::DeedNote::parse(text)) {
      take(guest, *deed);
    } else if (text == events::kServingNote) {
      take(guest, {.deed = events::DeedNote::Deed::kServes});
    } else if (text == events::kDeedsFollowNote) {
      witnesses_.notes_deeds_ = true;
    } else if (text == events::kPauseNote) {
      witnesses_.paused_.insert(guest);
    } else if (text == events::kResumeNote) {
      witnesses_.paused_.erase(guest);
    }
  }

  void take(GuestId guest, const events::DeedNote& note) {
    using enum events::DeedNote::Deed;
    const std::string object(note.object);
    const auto life = witnesses_.lives_.find({guest, note.process});
    if (note.deed == kWrites) {
      witnesses_.writings_[guest][note.process].push_back(object);
    } else if (note.deed == kListens) {
      witnesses_.listeners_[guest][object].insert(note.process);
    } else if (note.deed == kServes) {
      witnesses_.served_ports_[guest].insert(object);
    } else if (life != witnesses_.lives_.end() && note.deed == kDetaches) {
      life->second.stage = Stage::kBegun;
      life->second.is_detached = true;
    } else if (life != witnesses_.lives_.end()) {
      life->second.is_halted = note.deed == kHalts;
    }
  }

  // Of a life that has ended so. What the next one prints does not bring back what this one held.
  void end_output(std::pair<GuestId, uint32_t> writer, Stage stage) {
    for (const bool is_error_stream : {false, true}) {
      if (witnesses_.amid_buffer_.erase({writer.first, writer.second, is_error_stream}) > 0 &&
          stage != Stage::kFinished) {
        witnesses_.lost_a_buffer_.insert(writer);
      }
    }
  }

  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (output.stream == guest::OutputStream::kStrace) {
      return;
    }
    const bool is_error_stream = output.stream == guest::OutputStream::kStderr;
    const uint32_t process = writers_[{guest, is_error_stream}];
    witnesses_.printed_[guest][process] = kNever;
    if (is_of_a_full_buffer(as_text(output.text))) {
      witnesses_.amid_buffer_.emplace(guest, process, is_error_stream);
    } else if (!output.text.empty()) {
      witnesses_.amid_buffer_.erase({guest, process, is_error_stream});
    }
  }

  Witnesses& witnesses_;
  std::map<std::pair<GuestId, bool>, uint32_t> writers_;
};

// The processes of one check's guests.
class Witnesses::Hearing {
 public:
  Hearing(const Witnesses& all, std::vector<GuestId> guests, const Heard& heard, Silence silence)
      : all_(all), heard_(heard), names_guests_(!guests.empty()), takes_silence_(silence == Silence::kIsAnAnswer) {
    if (!names_guests_) {
      guests.resize(all.scenario_.guests.size());
      std::iota(guests.begin(), guests.end(), 0);
    }
    infers_servers_ = !heard.empty() || may_infer_servers(guests);
    for (const GuestId guest : guests) {
      for (uint32_t process = 0; process < all.scenario_.guests[guest].processes.size(); ++process) {
        if (all.is_due(guest, process)) {
          take(witnesses_.emplace_back(witness_for(guest, process)));
        }
      }
    }
  }

  [[nodiscard]] std::optional<std::string> find_missing() const {
    return name_of_first([this](const Witness& each) { return is_missing(each); });
  }

  [[nodiscard]] std::optional<std::string> find_unflushed() const {
    return name_of_first([this](const Witness& each) {
      return each.has_lost_output && each.part == Part::kClient && (takes_silence_ || each.has_spoken);
    });
  }

 private:
  enum class Part : uint8_t { kClient, kServer, kHelper };

  struct Witness {
    GuestId guest = 0;
    const scenario::Process* spec = nullptr;
    Job job;
    Part part = Part::kClient;
    bool has_spoken = false;      // In any life.
    bool has_reported = false;    // In its last.
    std::optional<Stage> last{};  // Nothing if it has neither begun nor been kept from that.
    bool has_begun = false;
    bool keeps_failing = false;
    bool is_in_background = false;  // It counts as finished unless an event has ended it.
    bool has_lost_output = false;
  };

  // What some process of one job has done.
  struct Peers {
    bool has_answered = false;  // It has reported, and has then come to its end.
    bool has_finished = false;
    bool has_lasted = false;  // Until its `stop` or the end of the run.
  };

  [[nodiscard]] std::optional<std::string> name_of_first(const std::function<bool(const Witness&)>& is_sought) const {
    const auto found = std::ranges::find_if(witnesses_, is_sought);
    if (found == witnesses_.end()) {
      return std::nullopt;
    }
    return fmt::format("{} on {}", events::name_of(*found->spec), all_.scenario_.guests[found->guest].name);
  }

  [[nodiscard]] Witness witness_for(GuestId id, uint32_t process) const {
    const scenario::Guest& guest = all_.scenario_.guests[id];
    const auto life = all_.lives_.find({id, process});
    const bool is_known = life != all_.lives_.end();
    const bool is_detached = is_known && life->second.is_detached;
    Witness witness{.guest = id,
                    .spec = &guest.processes[process],
                    .job = job_of(guest, process),
                    .part = part_of(id, process),
                    .has_spoken = heard_.contains(id) && heard_.at(id).contains(process),
                    .has_reported = all_.has_reported(heard_, id, process)};
    if (is_known) {
      witness.last =
          !witness.has_spoken && stays_failed(life->second, *witness.spec) ? Stage::kFailed : life->second.stage;
      witness.keeps_failing = life->second.failures_in_a_row > 1;
      witness.has_begun = life->second.begun_at.has_value();
    }
    if (witness.last == Stage::kBegun && (all_.paused_.contains(id) || life->second.is_halted)) {
      witness.last = Stage::kCut;
    }
    witness.has_lost_output = all_.lost_a_buffer_.contains({id, process}) ||
                              (witness.last != Stage::kFinished && (all_.amid_buffer_.contains({id, process, false}) ||
                                                                    all_.amid_buffer_.contains({id, process, true})));
    // What it left running is a daemon, or else a client that nothing awaits.
    if (is_detached && looks_like_a_server(id, process)) {
      witness.last = Stage::kFinished;
      witness.has_lost_output = false;
    } else if (is_detached) {
      witness.is_in_background = true;
      witness.last = witness.last == Stage::kBegun ? Stage::kFinished : witness.last;
    }
    return witness;
  }

  // Only a `restart` makes up for a failure. With more failures than events to explain them, the process must also have
  // outlived one that failed.
  [[nodiscard]] bool stays_failed(const Life& life, const scenario::Process& spec) const {
    const bool always_tries_again = spec.restart.policy != scenario::Restart::Policy::kNever && spec.restart.most == 0;
    const bool is_unproven = life.stage == Stage::kBegun &&
                             std::cmp_greater(life.failures_in_a_row, all_.scenario_.occurrences.size()) &&
                             all_.run_.manifest.limit() - *life.begun_at < life.shortest_until_failure;
    return spec.expect.kind == Expected::kWarn && ((life.failed_before_a_kill && !always_tries_again) || is_unproven);
  }

  // A client may be scraped. If the scenario says who its servers are, one of the check's other guests must be spared.
  [[nodiscard]] bool may_infer_servers(const std::vector<GuestId>& guests) const {
    const auto is_spared = [&](GuestId id) {
      return !keeps_running(all_.scenario_.guests[id]) &&
             std::any_of(all_.lives_.lower_bound({id, 0}), all_.lives_.lower_bound({id + 1, 0}),
                         [](const auto& life) { return life.second.stage != Stage::kCut; });
    };
    return std::ranges::none_of(all_.scenario_.guests, keeps_running) || std::ranges::any_of(guests, is_spared);
  }

  [[nodiscard]] bool looks_like_a_server(GuestId id, uint32_t process) const {
    const bool has_a_server = keeps_running(all_.scenario_.guests[id]);
    return ((infers_servers_ || has_a_server) && all_.has_served(id, process)) ||
           (depended_on_.contains(id) && !has_a_server);
  }

  [[nodiscard]] Part part_of(GuestId id, uint32_t process) const {
    const scenario::Guest& guest = all_.scenario_.guests[id];
    const scenario::Process& spec = guest.processes[process];
    const Expected expected = spec.expect.kind;
    if (spec.expect.awaited()) {
      return Part::kClient;
    }
    // Release 0.10.0 noted too little of the others.
    if (!all_.notes_beginnings_) {
      return Part::kHelper;
    }
    if (spec.role == Role::kExec) {
      return expected == Expected::kWarn ? Part::kClient : Part::kHelper;
    }
    if (expected == Expected::kAny &&
        (!names_guests_ || runs_any(guest, [](const scenario::Expectation& other) { return other.judged(); }))) {
      return Part::kHelper;
    }
    return expected == Expected::kRunning || looks_like_a_server(id, process) ? Part::kServer : Part::kClient;
  }

  void take(const Witness& witness) {
    const scenario::Process& spec = *witness.spec;
    const bool has_finished = witness.last == Stage::kFinished;
    const bool was_stopped = witness.last == Stage::kStopped;
    Peers& peers = peers_[witness.job];
    peers.has_answered |= witness.has_spoken && (has_finished || was_stopped) && spec.expect.kind != Expected::kRunning;
    peers.has_finished |= has_finished && !witness.is_in_background;
    peers.has_lasted |= was_stopped || witness.last == Stage::kBegun || (has_finished && witness.is_in_background);
    has_any_run_ |= witness.has_begun && (witness.part == Part::kServer || witness.last != Stage::kCut);
    if (spec.role == Role::kExec && (witness.has_spoken || has_finished)) {
      is_audit_[spec.arguments] |= witness.has_spoken;
    } else if (spec.role == Role::kRun && witness.has_spoken) {
      has_heard_unawaited_client_ |= !spec.expect.awaited() && (witness.part != Part::kServer || has_finished);
      has_answer_ |= has_finished;
      has_answer_of_a_server_ |= has_finished && witness.part == Part::kServer;
    }
  }

  [[nodiscard]] bool is_missing(const Witness& witness) const {
    if (witness.has_reported || witness.last == Stage::kFinished) {
      return false;
    }
    if (lags_behind_a_peer(witness) || (all_.notes_beginnings_ && heard_.empty() && !has_any_run_)) {
      return true;
    }
    switch (witness.part) {
      case Part::kClient:
        return !has_looked(witness) && !has_no_number_to_give(witness);
      case Part::kServer:
        return (names_guests_ ? !heard_.contains(witness.guest) : heard_.empty()) &&
               (!witness.last || (witness.last == Stage::kFailed &&
                                  (witness.spec->expect.kind == Expected::kWarn || witness.keeps_failing)));
      case Part::kHelper:
        break;
    }
    return false;
  }

  // As the scenario allows, though not by finishing.
  static bool has_ended_well(const Witness& witness) {
    return witness.last == Stage::kStopped ||
           (witness.last == Stage::kFailed && witness.spec->expect.kind == Expected::kAny);
  }

  // A peer's answer shows that its job has one, whatever its part.
  [[nodiscard]] bool lags_behind_a_peer(const Witness& witness) const {
    if (witness.spec->expect.kind == Expected::kRunning || (takes_silence_ && has_ended_well(witness))) {
      return false;
    }
    // Compose's services are each a group, so any two guests that a check names may be peers.
    const bool has_named_peer =
        names_guests_ && witness.spec->role == Role::kRun && !heard_.contains(witness.guest) &&
        (witness.part == Part::kClient ? has_answer_ : witness.part == Part::kServer && has_answer_of_a_server_);
    return has_named_peer || peers_.at(witness.job).has_answered;
  }

  // Of a client that has not finished. If nothing awaits it and no peer has finished, its job has no end, and one that
  // has lasted does that job for all.
  [[nodiscard]] bool has_looked(const Witness& client) const {
    const Peers& peers = peers_.at(client.job);
    const bool is_endless = client.spec->role == Role::kRun &&
                            (!client.spec->expect.awaited() || client.is_in_background) && !peers.has_finished;
    return has_ended_well(client) ||
           (is_endless && peers.has_lasted && (client.last == Stage::kBegun || client.last == Stage::kCut));
  }

  // The numbers that a metric has got show that it takes none from this kind of client.
  [[nodiscard]] bool has_no_number_to_give(const Witness& client) const {
    if (takes_silence_) {
      return false;
    }
    if (client.spec->role == Role::kExec) {
      const auto known = is_audit_.find(client.spec->arguments);
      return !client.has_begun && known != is_audit_.end() && !known->second;
    }
    return !names_guests_ && !client.spec->expect.awaited() && !has_heard_unawaited_client_;
  }

  const Witnesses& all_;
  const Heard& heard_;
  bool names_guests_;
  bool takes_silence_;
  bool infers_servers_ = true;
  std::set<GuestId> depended_on_ = names_guests_ ? std::set<GuestId>{} : depended_on(all_.scenario_);
  std::vector<Witness> witnesses_;
  std::map<Job, Peers> peers_;
  std::map<std::vector<std::string>, bool> is_audit_;  // By the command of an `exec`, if it has shown that.
  bool has_any_run_ = false;
  bool has_heard_unawaited_client_ = false;
  bool has_answer_ = false;  // One of a `run` has reported and finished.
  bool has_answer_of_a_server_ = false;
};

Witnesses::Witnesses(const SavedRun& run, const scenario::Scenario& scenario) : run_(run), scenario_(scenario) {
  Reader reader(*this);
  read_outputs(run, reader);
}

bool Witnesses::has_reported(const Heard& heard, GuestId guest, uint32_t process) const {
  const auto reports = heard.find(guest);
  const auto life = lives_.find({guest, process});
  if (reports == heard.end() || (notes_beginnings_ && (life == lives_.end() || !life->second.begun_at))) {
    return false;
  }
  // What is of no known process, such as a file, does not speak for an audit.
  if (reports->second.contains(events::kUnknownProcess) &&
      scenario_.guests[guest].processes[process].role == Role::kRun) {
    return true;
  }
  // What it said before a power loss does not tell what it would have found afterwards.
  const auto last = reports->second.find(process);
  return last != reports->second.end() &&
         (life == lives_.end() || life->second.stage == Stage::kStopped || last->second >= life->second.begun_at);
}

// An answer from a port with no known listener, as one of UDP, may be any process's, unless the scenario says which is
// the guest's server.
bool Witnesses::has_served(GuestId guest, uint32_t process) const {
  const auto served = served_ports_.find(guest);
  const auto listeners = listeners_.find(guest);
  const auto is_its = [&](const std::string& port) {
    return listeners != listeners_.end() && listeners->second.contains(port)
               ? listeners->second.at(port).contains(process)
               : !keeps_running(scenario_.guests[guest]);
  };
  return served != served_ports_.end() && std::ranges::any_of(served->second, is_its);
}

std::optional<Witnesses::Writings> Witnesses::writings_of(GuestId guest) const {
  const auto found = writings_.find(guest);
  return notes_deeds_ ? std::optional(found == writings_.end() ? Writings{} : found->second) : std::nullopt;
}

// Each guest that a `last_printed` may pick has the process of its `exec`, which is due unless another was picked.
bool Witnesses::is_due(GuestId guest, uint32_t process) const {
  if (const Role role = scenario_.guests[guest].processes[process].role; role != Role::kExec) {
    return role == Role::kRun;
  }
  if (lives_.contains({guest, process}) || !notes_beginnings_) {
    return lives_.contains({guest, process});
  }
  return std::ranges::any_of(scenario_.guests[guest].events, [&](const scenario::GuestEvent& event) {
    if (!starts(event, process) || event.pick == scenario::kNoPick) {
      return starts(event, process);
    }
    const events::Decisions& decisions = decisions_ ? *decisions_ : decisions_.emplace(decisions_of(run_));
    return !decisions.guest_of(event.pick) || decisions.is_called_off(event.pick) || decisions.hits(event.pick, guest);
  });
}

std::optional<std::string> Witnesses::find_missing(const std::vector<GuestId>& guests, const Heard& heard,
                                                   Silence silence) const {
  // Releases up to 0.9.0 noted no stages.
  return lives_.empty() ? std::nullopt : Hearing(*this, guests, heard, silence).find_missing();
}

std::optional<std::string> Witnesses::find_unflushed(const std::vector<GuestId>& guests, const Heard& heard,
                                                     Silence silence) const {
  return notes_beginnings_ && !(amid_buffer_.empty() && lost_a_buffer_.empty())
             ? Hearing(*this, guests, heard, silence).find_unflushed()
             : std::nullopt;
}

}  // namespace simclock::records
