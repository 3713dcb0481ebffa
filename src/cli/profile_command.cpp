#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/replay_commands.h"
#include "cli/run_display.h"
#include "profile/replay.h"
#include "profile/unwinding.h"
#include "records/analysis/text.h"
#include "report/flame_graph.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  fs::path folder;
  std::string guest;
  Duration from{};
  Duration until = kForever;
  // Gains the stacks of threads that wait, which is no gain to measure. It is off because idle threads fill that
  // picture; turn it on for a request that is slow though the CPU is not busy. See
  // journal/decisions/cluster/profiling-by-replay.md.
  bool off_cpu = false;
  fs::path flame_graph;
  ClusterOptions hosts;
};

scenario::Sampling span_in(const replay::Recording& recording, const Options& options) {
  const records::SavedRun& run = recording.run();
  const GuestId guest = recording.guest_called(options.guest);
  if (options.until <= options.from) {
    throw InputError("--until must be later than --from");
  }
  if (kStart + options.from >= run.manifest.limit()) {
    throw InputError(fmt::format("--from: the run's records end at {} s", records::seconds_text(run.manifest.limit())));
  }
  return {guest, kStart + options.from, std::min(kStart + options.until, run.manifest.limit()), options.off_cpu};
}

profile::Profile take_profile(replay::Recording& recording, const scenario::Sampling& span,
                              const ClusterOptions& hosts) {
  const replay::ScratchFolder scratch;
  RunDisplay display;
  return profile::unwind_samples(
      profile::take_samples(recording, span, stage_for(hosts, scratch.path() / "replay", display)));
}

void print_profile(const Options& options) {
  replay::Recording recording = open_recording(options.folder);
  const records::SavedRun& run = recording.run();
  const scenario::Sampling span = span_in(recording, options);
  if (!options.flame_graph.empty() && !fs::is_directory(fs::absolute(options.flame_graph).parent_path())) {
    throw InputError(fmt::format("--flame-graph: there is no folder {}", options.flame_graph.parent_path().string()));
  }
  const profile::Profile found = take_profile(recording, span, options.hosts);
  if (found.lacks_perf_map) {
    print_warning(
        "generated code has no names, since its process left no /tmp/perf-PID.map. A JVM writes one as it exits, with "
        "-XX:+UnlockDiagnosticVMOptions -XX:+DumpPerfMapAtExit -XX:+PreserveFramePointer");
  }
  if (!options.flame_graph.empty()) {
    const std::string title =
        fmt::format("{} {} the CPU, from {} s to {} s", run.name_of(span.guest), span.off_cpu ? "off" : "on",
                    in_seconds(span.from - kStart), in_seconds(span.until - kStart));
    FileDescriptor::open(options.flame_graph, O_WRONLY | O_CREAT | O_TRUNC)
        .write_all(as_view(report::flame_graph(title, found.stacks)));
  }
  std::vector<std::pair<std::string, Duration>> stacks(found.stacks.begin(), found.stacks.end());
  std::ranges::stable_sort(stacks, std::greater(), [](const auto& stack) { return stack.second; });
  std::signal(SIGPIPE, SIG_DFL);
  for (const auto& [frames, time] : stacks) {
    fmt::print("{} {}\n", records::harmless(frames), time.count());
  }
}

}  // namespace

void add_profile_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("profile", "Replay a run, and print where one guest's virtual time went");
  command.add_option("DIR", options->folder, "A results folder")->required();
  command.add_option("GUEST", options->guest, "The guest whose stacks are taken")->required();
  add_duration_option(command, "--from", options->from, "Only from this virtual time on");
  add_duration_option(command, "--until", options->until, "Only before this virtual time");
  command.add_flag("--off-cpu", options->off_cpu, "Where its threads waited, and for what");
  command.add_option("--flame-graph", options->flame_graph, "Also draw the stacks into this SVG file")
      ->type_name("FILE");
  add_host_options(command, options->hosts);
  command.callback([options] { print_profile(*options); });
}

}  // namespace simclock::cli
