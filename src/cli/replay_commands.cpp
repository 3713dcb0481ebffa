// replay and at.

#include "cli/replay_commands.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstring>

#include "base/child_process.h"
#include "base/error.h"
#include "base/folders.h"
#include "cli/checkers.h"
#include "cli/commands.h"
#include "cli/interrupts.h"
#include "cli/state_options.h"
#include "cli/study_commands.h"
#include "guest/core_folder.h"
#include "records/analysis/text.h"
#include "replay/looks.h"
#include "scenario/events/reseeding.h"
#include "scenario/guest_paths.h"
#include "scenario/units.h"
#include "study/drawn_run.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

struct ReplayOptions {
  fs::path folder;
  fs::path out;
  std::optional<scenario::TraceLevel> trace;
  std::vector<std::string> traced;
  std::optional<std::pair<Duration, uint64_t>> reseed;
  bool is_trial = false;
  ClusterOptions hosts;
  StateOptions state;
};

std::pair<Duration, uint64_t> parse_reseed(const std::string& text) {
  const size_t equals = text.find('=');
  if (equals == std::string::npos) {
    throw InputError("write a time and a seed, such as 16.8s=3");
  }
  return {scenario::parse_duration(text.substr(0, equals)), scenario::parse_seed(text.substr(equals + 1))};
}

std::string ending_of(const cluster::Summary& summary) {
  const std::string first_cause = summary.reason.substr(0, summary.reason.find_first_of(";\n"));
  return first_cause.empty() ? summary.status : fmt::format("{} ({})", summary.status, records::harmless(first_cause));
}

void warn_of_changed_file(const replay::Recording& recording) {
  if (const auto file = recording.changed_file()) {
    print_warning(fmt::format("{} has changed since the run, so guests' files and memory may differ unseen", *file));
  }
}

void require_same_run(const replay::Recording& recording, const cluster::Summary& again, const fs::path& results) {
  const cluster::Summary& first = recording.summary();
  if (!again.ended) {
    throw std::runtime_error("the replay did not reach its end: " + again.reason);
  }
  if (again.digest != first.digest) {
    recording.require_same_past(results, std::max(recording.run().manifest.limit(), kStart + first.duration_ns * 1ns),
                                std::nullopt);
    throw std::runtime_error(fmt::format("the replay's digest is {}, and the run's was {}: {}", again.digest,
                                         first.digest, recording.likely_cause()));
  }
  // The digest does not cover how a process has ended. Another build may have other words for the same end.
  if (again.status != first.status || (again.build == first.build && ending_of(again) != ending_of(first))) {
    throw std::runtime_error(fmt::format("the replay has the same digest, but it {} and the run {}: {}",
                                         ending_of(again), ending_of(first), recording.likely_cause()));
  }
  warn_of_changed_file(recording);
}

void replay_run(const ReplayOptions& options) {
  replay::Recording recording = open_recording(options.folder);
  recording.require_end();
  const bool is_kept = !options.out.empty() || !options.state.folder().empty();
  const bool is_other_run = options.reseed || options.is_trial;
  scenario::Scenario scenario =
      is_kept || is_other_run ? recording.scenario() : replay::unobserved(recording.scenario());
  scenario.trace = options.trace.value_or(scenario.trace);
  if (options.reseed) {
    scenario::add_reseed(scenario, kStart + options.reseed->first, options.reseed->second);
    scenario.as_drawn = study::with_reseed(scenario.as_drawn, options.reseed->first, options.reseed->second);
  }
  options.state.prepare(scenario, options.out, false);
  const replay::ScratchFolder scratch;
  const fs::path results = !options.out.empty() ? options.out
                           : is_kept            ? options.state.folder()
                                                : scratch.path() / "results";
  if (scenario::is_within(fs::weakly_canonical(fs::absolute(results)), fs::canonical(options.folder))) {
    throw InputError("--out must lie outside the folder that is replayed");
  }
  keep_out_of_studies(results);
  RunDisplay display;
  replay::Stage stage = stage_for(options.hosts, results, display);
  options.state.apply(stage.invocation);
  stage.settings.stop_at = options.state.stop_at();
  stage.settings.traced_guests = is_kept && !options.is_trial ? recording.traced_guests() : std::vector<GuestId>{};
  for (const std::string& name : options.traced) {
    stage.settings.traced_guests.push_back(recording.guest_called(name));
  }
  cluster::Summary summary = recording.repeat(scenario, stage);
  display.clear();
  if (is_other_run) {
    run_pending_checks(summary, results, stage.invocation.interrupts);
    if (is_kept) {
      print_summary(summary, results);
    } else {
      fmt::print("This run {}: {:.6g} s of virtual time, digest {}\n", ending_of(summary), summary.virtual_seconds,
                 summary.digest);
      print_verdict(summary);
    }
    return cluster::has_passed(summary) || summary.holds_state ? void() : throw CommandFailed{};
  }
  require_same_run(recording, summary, results);
  fmt::print("The replay is the same run: {:.6g} s of virtual time, digest {}\n", summary.virtual_seconds,
             summary.digest);
  if (const std::string& reason = recording.summary().reason; !reason.empty()) {
    fmt::print("It failed: {}\n", records::harmless(reason));
  }
  print_verdict(recording.summary());
  if (is_kept) {
    fmt::print("Its results are in {}\n", results.string());
  }
}

void add_replay(CLI::App& app) {
  const auto options = std::make_shared<ReplayOptions>();
  CLI::App& command =
      *app.add_subcommand("replay", "Run a run again from its results alone, and fail unless the digest is the same");
  command.add_option("DIR", options->folder, "The run's results folder")->required();
  CLI::Option* out = command.add_option("-o,--out", options->out, "Keep the replay's results there")->type_name("DIR");
  const auto store_trace = [options](const std::string& text) {
    if (text != "headers" && text != "full") {
      throw InputError(fmt::format("'{}' is neither headers nor full", text));
    }
    options->trace = text == "full" ? scenario::TraceLevel::kFull : scenario::TraceLevel::kHeaders;
  };
  add_parsed_option(command, "--trace", store_trace, "What its records keep of packets")
      ->type_name("headers|full")
      ->needs(out);
  command.add_option("--strace", options->traced, "Log this guest's system calls to guests/GUEST/strace")
      ->type_name("GUEST")
      ->allow_extra_args(false)
      ->needs(out);
  add_parsed_option(
      command, "--reseed", [options](const std::string& text) { options->reseed = parse_reseed(text); },
      "Draw all chance anew from that time, and exit as `run` does")
      ->type_name("TIME=SEED");
  add_host_options(command, options->hosts);
  // For `explain`, whose trials are judged as runs are, and share their beginnings.
  CLI::Option* trial = command.add_flag("--trial", options->is_trial)->group("");
  options->state.add_to(command);
  for (const char* flag : {"--until", "--save", "--from"}) {
    command.get_option(flag)->group("")->needs(trial);
  }
  command.callback([options] { replay_run(*options); });
}

struct LookOptions {
  fs::path folder;
  Duration at{};
  std::string guest;
  std::vector<std::string> command;
  bool debugs = false;
  int pid = 0;
  Duration timeout = 60s;
  ClusterOptions hosts;
};

// A guest's text may not command the terminal. A file or a pipe gets it as it is.
void print_from_guest(guest::OutputStream stream, ByteView bytes) {
  FILE* to = stream == guest::OutputStream::kStderr ? stderr : stdout;
  const std::string text = isatty(fileno(to)) != 0 ? records::harmless(as_text(bytes)) : std::string(as_text(bytes));
  std::fwrite(text.data(), 1, text.size(), to);
  std::fflush(to);
}

// In the foreground, so that it has the terminal. Returns its status as wait gives it.
int run_gdb(const fs::path& folder, const std::vector<std::string>& further) {
  std::vector<std::string> words{"gdb", "-q", "-iex", "set solib-search-path ."};
  words.insert(words.end(), further.begin(), further.end());
  words.insert(words.end(), {guest::kProgramLinkName, guest::kCoreName});
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, folder.c_str());
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, "gdb", &actions, nullptr, pointers_to(words).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot run gdb");
  }
  int status = 0;
  check_call(waitpid(pid, &status, 0), "cannot wait for gdb");
  return status;
}

int debug(const std::map<int, fs::path>& cores, const LookOptions& options) {
  std::vector<std::string> names;
  for (const auto& [pid, folder] : cores) {
    std::error_code nameless;
    names.push_back(fmt::format("{} ({})", pid, fs::read_symlink(folder / guest::kProgramLinkName, nameless).string()));
  }
  const std::string all =
      records::harmless(fmt::format("{} has the processes {}", options.guest, fmt::join(names, ", ")));
  const auto chosen = options.pid == 0 ? cores.begin() : cores.find(options.pid);
  if (chosen == cores.end()) {
    throw InputError(fmt::format("--pid: {}", all));
  }
  if (cores.size() > 1 && options.pid == 0) {
    fmt::print(stderr, "simclock: {}. This is {}, and --pid chooses another\n", all, chosen->first);
  }
  return run_gdb(chosen->second, options.command);
}

void look_inside(const LookOptions& options) {
  if (options.command.empty() && !options.debugs) {
    throw InputError("give a command after --, as in `simclock at DIR 5s db0 -- ls -l`, or --gdb");
  }
  replay::Recording recording = open_recording(options.folder);
  const replay::Look look{recording.guest_called(options.guest), kStart + options.at};
  const replay::ScratchFolder scratch;
  RunDisplay display;
  const replay::Stage stage = stage_for(options.hosts, scratch.path() / "results", display);
  int status = 0;
  if (options.debugs) {
    const std::map<int, fs::path> cores = replay::take_cores(recording, look, stage);
    display.clear();
    warn_of_changed_file(recording);
    status = debug(cores, options);
  } else {
    std::signal(SIGPIPE, SIG_IGN);  // The scratch folder must go even if the reader has.
    status = replay::run_inside(recording, look, options.command, options.timeout, stage,
                                [&](guest::OutputStream stream, ByteView bytes) {
                                  display.clear();
                                  print_from_guest(stream, bytes);
                                });
    display.clear();
    warn_of_changed_file(recording);
  }
  constexpr int kShellSignalBase = 128;
  if (status != 0) {
    throw CommandFailed{WIFSIGNALED(status) ? kShellSignalBase + WTERMSIG(status) : WEXITSTATUS(status)};
  }
}

void add_at(CLI::App& app) {
  const auto options = std::make_shared<LookOptions>();
  CLI::App& command = *app.add_subcommand("at", "Replay a run, and run a command or gdb in one guest at one instant");
  command.add_option("DIR", options->folder, "The run's results folder, which does not change")->required();
  add_duration_option(command, "TIME", options->at, "The virtual time")->required();
  command.add_option("GUEST", options->guest, "The guest to look into")->required();
  command.add_option("COMMAND", options->command, "After --: the command, or further arguments for gdb");
  CLI::Option* gdb = command.add_flag("--gdb", options->debugs, "Open one of the guest's processes in gdb");
  command.add_option("--pid", options->pid, "That process. Default: the first")->type_name("N")->needs(gdb);
  add_period_option(command, "--timeout", options->timeout, "Virtual time that the command may take");
  add_host_options(command, options->hosts);
  command.callback([options] { look_inside(*options); });
}

}  // namespace

replay::Stage stage_for(const ClusterOptions& hosts, const fs::path& results, RunDisplay& display) {
  return {{results, hosts.cluster_file, display.observer(), catch_interrupts(), WallClock::now()},
          {.placement = hosts.placement(),
           .core_limit = hosts.cores,
           .spares = hosts.spares(),
           .copies = hosts.copies(),
           .local_racks = hosts.racks},
          hosts.hosts};
}

replay::Recording open_recording(const fs::path& results) {
  study::refuse_study(results);
  return replay::Recording(results);
}

void add_replay_commands(CLI::App& app) {
  add_replay(app);
  add_at(app);
}

}  // namespace simclock::cli
