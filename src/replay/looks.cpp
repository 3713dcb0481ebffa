#include "replay/looks.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/error.h"
#include "events/process_notes.h"
#include "events/timeline.h"
#include "guest/core_folder.h"
#include "records/analysis/history.h"
#include "records/analysis/past_events.h"
#include "records/store/guest_output.h"
#include "rootfs/import/image.h"
#include "scenario/guest_paths.h"
#include "scenario/guests/programs.h"
#include "scenario/limits.h"
#include "scenario/longest_journey.h"
#include "scenario/units.h"

namespace simclock::replay {
namespace {

namespace fs = std::filesystem;
using scenario::GuestEvent;
using Kind = GuestEvent::Kind;

std::string instant_text(Instant at) { return scenario::format_exactly(at - kStart); }

// What the events up to the look have made of its guest.
struct Condition {
  std::optional<Instant> off_since;
  std::optional<Instant> paused_since;
  scenario::Version version = 0;
};

Condition condition_at(const Recording& recording, Look look) {
  if (const Instant end = recording.run().manifest.limit(); look.at >= end) {
    throw InputError("TIME must be before the end of the run's records, at " + instant_text(end));
  }
  records::SavedRun run = recording.run();
  run.load_network();
  Condition condition;
  for (const auto& [guest, event, outcome, cause] : records::history_of(run).outcomes) {
    if (guest != look.guest || event.at > look.at || outcome != events::Outcome::kApplied) {
      continue;
    }
    if (event.kind == Kind::kKill || event.kind == Kind::kStart) {
      condition.off_since = event.kind == Kind::kKill ? std::optional(event.at) : std::nullopt;
      condition.paused_since.reset();
    } else if (event.kind == Kind::kPause || event.kind == Kind::kResume) {
      condition.paused_since = event.kind == Kind::kPause ? std::optional(event.at) : std::nullopt;
    } else if (event.kind == Kind::kRenew && recording.scenario().guests[guest].renewals[event.value].has_programs()) {
      condition.version = event.value + 1;
    }
  }
  if (condition.off_since) {
    throw InputError(fmt::format("{} is off then: it was killed at {}", run.name_of(look.guest),
                                 instant_text(*condition.off_since)));
  }
  return condition;
}

// As a shell in the guest would find it, or else among the files that the scenario has sent.
std::string find_program(const Recording& recording, const scenario::Guest& guest, scenario::Version version,
                         const std::string& word) {
  const std::vector<scenario::BundledFile>& bundle = recording.scenario().bundle;
  const auto is_bundled = [&](const fs::path& name) {
    return std::ranges::count(bundle, name.native(), &scenario::BundledFile::name) > 0;
  };
  const auto is_given = [&](const fs::path& path) {
    const auto name = scenario::bundled_at(guest, path);
    return scenario::text_at(guest, path) != nullptr || (name && is_bundled(*name));
  };
  const fs::path in_working_folder = (fs::path(guest.working_folder) / word).lexically_normal();
  const fs::path sent = fs::path(word).lexically_normal();
  const bool is_sent = !is_given(in_working_folder) && is_bundled(sent);
  if (word.find('/') != std::string::npos) {
    return is_sent ? scenario::kBundleMount / sent : in_working_folder;
  }
  // An image that is found damaged is removed, and that must not be the folder's own.
  const ScratchFolder links;
  std::optional<rootfs::Image> image;
  if (const std::string& name = guest.image_in(version); !name.empty()) {
    const auto [file, id] = recording.image_called(name);
    fs::create_symlink(file, links.path() / "image");
    image.emplace(rootfs::Packed{links.path() / "image", id});
  }
  constexpr std::string_view kPath = "PATH=";
  std::string search_path = scenario::kDefaultPath;
  for (const std::string& variable : guest.processes_in(version).front().environment) {
    search_path = variable.starts_with(kPath) ? variable.substr(kPath.size()) : search_path;
  }
  std::vector<std::string> folders;
  for (const std::string& folder : boost::split(folders, search_path, boost::is_any_of(":"))) {
    const fs::path path = (fs::path(guest.working_folder) / folder / word).lexically_normal();
    const rootfs::Entry* entry = image ? image->resolve(path).entry : nullptr;
    std::error_code absent;
    if (is_given(path) || (image ? entry != nullptr && S_ISREG(entry->mode)
                                 : fs::is_regular_file(path, absent) && access(path.c_str(), X_OK) == 0)) {
      return path;
    }
  }
  if (!is_sent && !is_given(in_working_folder)) {
    throw InputError(fmt::format("unknown program '{}': it is not on {}'s PATH, {}", word, guest.name, search_path));
  }
  return is_sent ? scenario::kBundleMount / sent : in_working_folder;
}

// No other process's end may end the run. One with a `stop` stays as it is, since its init keeps time for it.
scenario::Scenario going_on_until(Instant end, const Recording& recording) {
  scenario::Scenario scenario = unobserved(recording.scenario());
  scenario.duration = std::min<Duration>(end - kStart, scenario::kMaxDuration);
  scenario.ends_early = false;
  const auto expect_anything = [](scenario::Process& process) {
    process.expect.kind = process.stop ? process.expect.kind : scenario::Expectation::Kind::kAny;
  };
  for (scenario::Guest& guest : scenario.guests) {
    std::ranges::for_each(guest.processes, expect_anything);
    for (scenario::Renewal& renewal : guest.renewals) {
      std::ranges::for_each(renewal.processes, expect_anything);
    }
  }
  return scenario;
}

// Returns the command's place among the guest's processes. Later events do not strike the guest under it.
uint32_t add_command(scenario::Scenario& scenario, Look look, const scenario::Process& process) {
  scenario::Guest& guest = scenario.guests[look.guest];
  std::erase_if(guest.events, [&](const GuestEvent& event) {
    return !event.cued && event.at > look.at &&
           (event.is_outage() || event.kind == Kind::kCrash || event.kind == Kind::kSignal || event.kind == Kind::kAim);
  });
  // What happens at that very instant comes first, even if the guest does it to itself.
  const Instant start = look.at + 1ns;
  for (const GuestEvent& event : guest.events) {
    if (event.kind == Kind::kAim && !event.cued) {
      Duration& within = scenario.aims[event.value].within;
      within = std::min(within, start - event.at);
    }
  }
  const auto place = static_cast<uint32_t>(guest.processes.size());
  guest.processes.push_back(process);
  for (scenario::Renewal& renewal : guest.renewals) {
    if (renewal.has_programs()) {
      renewal.processes.push_back(process);
    }
  }
  guest.events.insert(std::ranges::upper_bound(guest.events, start, {}, &GuestEvent::at),
                      {.at = start,
                       .kind = Kind::kExec,
                       .value = place,
                       .occurrence = static_cast<uint32_t>(scenario.occurrences.size())});
  scenario.occurrences.push_back({.at = start, .action = "exec"});
  return place;
}

void repeat_up_to(Look look, const scenario::Scenario& scenario, Recording& recording, const Stage& stage) {
  const cluster::Summary summary = recording.repeat(scenario, stage);
  if (!summary.ended) {
    throw std::runtime_error("the replay did not reach its end: " + summary.reason);
  }
  // A packet's fate may be recorded as soon as it is sent.
  const Instant same_until = std::max(kStart, look.at - scenario::LongestJourney(scenario).time());
  recording.require_same_past(stage.invocation.results, records::start_of(records::interval_of(same_until)),
                              look.guest);
}

class CommandReader final : public records::RecordVisitor {
 public:
  CommandReader(GuestId guest, uint32_t process, const std::function<void(guest::OutputStream, ByteView)>& print)
      : guest_(guest), process_(process), print_(print) {}

  [[nodiscard]] std::optional<int> status() const { return status_; }
  [[nodiscard]] bool is_cut() const { return is_cut_; }

 private:
  void note(GuestId guest, Instant /*at*/, std::string_view text) override {
    if (const auto writer = guest == guest_ ? events::WriterNote::parse(text) : std::nullopt) {
      is_writing_[writer->is_error_stream ? 1 : 0] = writer->process == process_;
    } else if (const auto end = events::LookNote::parse(text)) {
      status_ = end->status;
    } else if (const auto stage = guest == guest_ ? events::StageNote::parse(text) : std::nullopt) {
      is_cut_ |= stage->process == process_ && stage->stage == events::StageNote::Stage::kCut;
    }
  }
  void output(GuestId guest, int64_t /*interval*/, const records::Output& output) override {
    if (guest == guest_ && is_writing_[output.stream == guest::OutputStream::kStderr ? 1 : 0]) {
      print_(output.stream, output.text);
    }
  }

  GuestId guest_;
  uint32_t process_;
  const std::function<void(guest::OutputStream, ByteView)>& print_;
  std::array<bool, 2> is_writing_{};
  std::optional<int> status_;
  bool is_cut_ = false;
};

}  // namespace

int run_inside(Recording& recording, Look look, const std::vector<std::string>& command, Duration timeout,
               const Stage& stage, const std::function<void(guest::OutputStream, ByteView)>& print) {
  const scenario::Guest& guest = recording.scenario().guests[look.guest];
  const Condition condition = condition_at(recording, look);
  if (condition.paused_since) {
    throw InputError(fmt::format("{} has been paused since {}, so nothing can run in it; --gdb shows its processes",
                                 guest.name, instant_text(*condition.paused_since)));
  }
  if (guest.processes.empty() || command.front().empty()) {
    throw InputError(guest.processes.empty() ? guest.name + " has no process whose environment the command could take"
                                             : "the command is empty");
  }
  scenario::Scenario scenario = going_on_until(look.at + timeout, recording);
  const uint32_t place = add_command(scenario, look,
                                     {.program = find_program(recording, guest, condition.version, command.front()),
                                      .arguments = command,
                                      .environment = guest.processes_in(condition.version).front().environment,
                                      .role = scenario::Process::Role::kLook});
  repeat_up_to(look, scenario, recording, stage);
  const records::SavedRun repeat(stage.invocation.results);
  CommandReader reader(look.guest, place, print);
  records::read_outputs(repeat, reader);
  if (!reader.status() && reader.is_cut()) {
    throw std::runtime_error(guest.name + " was struck before the command had ended, by an event that the run decides");
  }
  if (!reader.status()) {
    throw std::runtime_error(
        repeat.manifest.limit() < kStart + scenario.duration
            ? fmt::format("the run failed at {}, before the command had ended", instant_text(repeat.manifest.limit()))
            : fmt::format("the command had not ended after {} of virtual time; --timeout gives it longer",
                          scenario::format_duration(timeout)));
  }
  return *reader.status();
}

std::map<int, fs::path> take_cores(Recording& recording, Look look, const Stage& stage) {
  const scenario::Guest& guest = recording.scenario().guests[look.guest];
  if (guest.kind == scenario::GuestKind::kVm) {
    throw InputError(guest.name + " is of kind: vm, and --gdb is only for process guests; give a command instead");
  }
  std::ignore = condition_at(recording, look);
  scenario::Scenario scenario = going_on_until(look.at + records::kInterval, recording);
  scenario.guests[look.guest].core_at = look.at;
  repeat_up_to(look, scenario, recording, stage);
  constexpr std::string_view kPrefix = guest::kSnapshotFolderPrefix;
  std::map<int, fs::path> cores;
  std::error_code none;
  for (const fs::path& entry :
       fs::directory_iterator(records::guest_folder(stage.invocation.results, guest.name) / "files", none)) {
    if (const std::string name = entry.filename(); name.starts_with(kPrefix)) {
      cores[std::stoi(name.substr(kPrefix.size()))] = entry;
    }
  }
  if (cores.empty()) {
    throw InputError(fmt::format("{} has no process at {}", guest.name, instant_text(look.at)));
  }
  return cores;
}

}  // namespace simclock::replay
