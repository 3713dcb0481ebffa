#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/error.h"
#include "base/on_exit.h"
#include "cli/commands.h"
#include "cli/interrupts.h"
#include "cli/options.h"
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

scenario::Sampling span_in(const records::SavedRun& run, const Options& options) {
  const std::vector<bool> chosen = run.select_guests({options.guest});
  const GuestId guest = std::find(chosen.begin(), chosen.end(), true) - chosen.begin();
  if (std::count(chosen.begin(), chosen.end(), true) > 1) {
    throw InputError(fmt::format("'{}' is several guests; name one, such as {}", options.guest, run.name_of(guest)));
  }
  if (options.until <= options.from) {
    throw InputError("--until must be later than --from");
  }
  if (kStart + options.from >= run.manifest.limit()) {
    throw InputError(fmt::format("--from: the run's records end at {} s", records::seconds_text(run.manifest.limit())));
  }
  return {guest, kStart + options.from, std::min(kStart + options.until, run.manifest.limit()), options.off_cpu};
}

profile::Profile take_profile(const records::SavedRun& run, const scenario::Sampling& span,
                              const ClusterOptions& hosts) {
  std::string scratch = fs::temp_directory_path() / "simclock-profile-XXXXXX";
  if (mkdtemp(scratch.data()) == nullptr) {
    throw_errno("cannot make " + scratch);
  }
  const OnExit tidy([&] {
    std::error_code ignored;
    fs::remove_all(scratch, ignored);
  });
  RunDisplay display;
  return profile::unwind_samples(profile::replay(
      run, span,
      {fs::path(scratch) / "replay", hosts.cluster_file, display.observer(), catch_interrupts(), WallClock::now()},
      {.placement = hosts.placement(), .core_limit = hosts.cores, .spares = hosts.spares()}, hosts.hosts));
}

void print_profile(const Options& options) {
  const records::SavedRun run(options.folder);
  const scenario::Sampling span = span_in(run, options);
  if (!options.flame_graph.empty() && !fs::is_directory(fs::absolute(options.flame_graph).parent_path())) {
    throw InputError(fmt::format("--flame-graph: there is no folder {}", options.flame_graph.parent_path().string()));
  }
  const profile::Profile found = take_profile(run, span, options.hosts);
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
