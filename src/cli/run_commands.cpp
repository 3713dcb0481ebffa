// The commands that coordinate a run's hosts: run, resume, attach, stop and collect.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/error.h"
#include "base/folders.h"
#include "cli/checkers.h"
#include "cli/commands.h"
#include "cli/completed_runs.h"
#include "cli/interrupts.h"
#include "cli/options.h"
#include "cli/results_links.h"
#include "cli/run_display.h"
#include "cli/state_options.h"
#include "cli/study_commands.h"
#include "cluster/coordinator/commands/commands.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/hosts/contact.h"
#include "cluster/detached/detaching.h"
#include "cluster/detached/freeing.h"
#include "cluster/detached/onlooker.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/shadow_layout.h"
#include "scenario/document/input_log.h"
#include "scenario/units.h"
#include "study/blamed_hosts.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

// Hosts are heard from twenty times in this, and the coordinator looks every 10 ms.
constexpr Duration kShortestHostTimeout = 100ms;
// Some waits are hundreds of timeouts, and must not overflow.
constexpr std::chrono::hours kLongestHostTimeout = 1000h;

const WallTime kCommandBegan = WallClock::now();

// Zero where a flag was not given.
constexpr uint64_t kLeastLimitBytes = 10'000'000;

// The flags that `resume` may give anew.
struct ChangeableFlags {
  Duration checkpoint_every{};
  Duration host_timeout{};
  Duration stuck_timeout{};
  cluster::RoomLimits limits;

  static void add_limit(CLI::App& command, const std::string& name, uint64_t& bytes, const std::string& help) {
    const auto store = [&bytes](const std::string& text) {
      bytes = scenario::parse_bytes(text);
      if (bytes < kLeastLimitBytes) {
        throw InputError("it must be at least " + scenario::format_bytes(kLeastLimitBytes));
      }
    };
    add_parsed_option(command, name, store, help)->type_name("SIZE");
  }

  void add_to(CLI::App& command) {
    add_limit(command, "--memory", limits.memory_bytes, "The most memory that the run may take on each host");
    add_limit(command, "--disk", limits.disk_bytes, "The most disk that the run may take on each host");
    add_period_option(command, "--checkpoint-every", checkpoint_every,
                      "Wall time between checkpoints; by default it suits what they cost");
    add_period_option(command, "--host-timeout", host_timeout, "Wall time before a silent host is given up");
    add_period_option(command, "--stuck-timeout", stuck_timeout,
                      "Wall time before a guest whose clock stands still fails the run");
  }

  void apply(cluster::RunSettings& settings) const {
    settings.checkpoint_every = checkpoint_every > 0s ? checkpoint_every : settings.checkpoint_every;
    settings.host_timeout = host_timeout > 0s ? host_timeout : settings.host_timeout;
    settings.stuck_timeout = stuck_timeout > 0s ? stuck_timeout : settings.stuck_timeout;
    settings.limits = {limits.memory_bytes > 0 ? limits.memory_bytes : settings.limits.memory_bytes,
                       limits.disk_bytes > 0 ? limits.disk_bytes : settings.limits.disk_bytes};
    if (settings.host_timeout < kShortestHostTimeout) {
      throw InputError("--host-timeout must be at least " + scenario::format_duration(kShortestHostTimeout));
    }
    if (settings.host_timeout > kLongestHostTimeout) {
      throw InputError(fmt::format("--host-timeout must be at most {}h", kLongestHostTimeout.count()));
    }
  }
};

std::vector<GuestId> find_guests(const scenario::Scenario& scenario, const std::vector<std::string>& names) {
  std::vector<GuestId> found;
  for (const std::string& name : names) {
    const auto guest = std::ranges::find(scenario.guests, name, &scenario::Guest::name);
    if (guest == scenario.guests.end()) {
      throw InputError(fmt::format("--strace: the scenario has no guest named '{}'", name));
    }
    found.push_back(guest - scenario.guests.begin());
  }
  return found;
}

// It may be all that a script keeps of the run.
void print_id(const std::string& run) {
  fmt::print("{}\n", run);
  if (std::fflush(stdout) != 0) {
    throw_errno(fmt::format("cannot write the run's id, {}, to standard output", run));
  }
}

// Calls `work`, shows its progress and its summary, and fails unless the run completed.
void follow(const fs::path& results, const fs::path& cluster_file, bool detaches,
            const std::function<cluster::Summary(const cluster::Invocation&)>& work) {
  RunDisplay display;
  const cluster::Invocation invocation{results, cluster_file, display.observer(), catch_interrupts(), kCommandBegan};
  cluster::Summary summary = detaches ? cluster::detach_run(invocation, work) : work(invocation);
  display.clear();
  if (summary.detached || (detaches && summary.ended)) {
    print_detached(summary, results);
    return detaches ? print_id(summary.run) : throw CommandFailed{};
  }
  run_pending_checks(summary, results, invocation.interrupts);
  print_summary(summary, results);
  if (!cluster::has_passed(summary) && !summary.holds_state) {
    throw CommandFailed{};
  }
}

// Gains a run that needs no machine of the user's. It is off because the results then come only with `attach`, and a
// host has the coordinator's work. Turn it on for a long run. See journal/decisions/cluster/detached-runs.md.
void add_detach_flag(CLI::App& command, bool& detaches) {
  command.add_flag("--detach", detaches, "Print the run's id, and leave the run to the cluster's hosts");
}

void require_cluster_to_detach(bool has_cluster) {
  if (!has_cluster) {
    throw InputError("--detach needs --cluster, since local agents end with the command");
  }
}

// A study hands its open folder to each run, so that none begins in another that has since taken the path.
class StudyFolder {
 public:
  void add_to(CLI::App& command) { command.add_option("--study-fd", descriptor_)->group(""); }

  [[nodiscard]] std::optional<HeldFolder> hold_around(const fs::path& results) const {
    if (descriptor_ < 0) {
      return std::nullopt;
    }
    HeldFolder held(results.parent_path(), FileDescriptor(descriptor_));
    std::ignore = held.path();
    return held;
  }

 private:
  int descriptor_ = -1;
};

struct RunOptions {
  StudyFolder study_folder;
  ScenarioOptions scenario;
  ClusterOptions hosts;
  fs::path out;
  ChangeableFlags changeable{cluster::RunSettings{}.checkpoint_every, cluster::RunSettings{}.host_timeout,
                             cluster::RunSettings{}.stuck_timeout};
  std::vector<std::string> traced;
  StudyOptions study;
  std::string id;
  StateOptions state;
  bool is_of_study = false;
  std::string study_mark;
  bool detaches = false;
};

void run(const RunOptions& options, const CLI::App& command) {
  const auto held = options.study_folder.hold_around(options.out);
  const std::vector<study::Axis> axes = options.study.axes();
  if (options.detaches) {
    require_cluster_to_detach(!options.hosts.cluster_file.empty());
    if (!axes.empty()) {
      throw InputError("--detach is for a single run; a study needs its command to start each of its runs");
    }
  }
  const fs::path study_folder = options.is_of_study ? options.out.parent_path() : axes.empty() ? "" : options.out;
  scenario::InputsRead inputs;
  const scenario::Scenario scenario = [&] {
    const scenario::InputLog log = input_log_for(study_folder);
    scenario::Scenario loaded = at_first_point(options.scenario, axes).load(options.hosts);
    loaded.is_of_study = options.is_of_study;
    loaded.study_mark = options.study_mark;
    options.state.prepare(loaded, options.out, !axes.empty());
    inputs = log.read();
    return loaded;
  }();
  cluster::RunSettings settings{.placement = options.hosts.placement(),
                                .core_limit = options.hosts.cores,
                                .traced_guests = find_guests(scenario, options.traced),
                                .spares = options.hosts.spares(),
                                .copies = options.hosts.copies(),
                                .local_racks = options.hosts.racks};
  options.changeable.apply(settings);
  settings.stop_at = options.state.stop_at();
  const std::string id = options.id.empty() ? cluster::new_run_id() : options.id;
  const fs::path usual_out =
      scenario.shadow_folder.empty() ? fs::path("results") / id : fs::path(scenario.shadow_folder);
  for (const std::string& warning : scenario.warnings) {
    print_warning(warning);
  }
  const fs::path out = !options.out.empty()             ? options.out
                       : options.state.folder().empty() ? usual_out
                                                        : options.state.folder();
  records::require_room_for_shadow_layout(scenario, out);
  if (!axes.empty()) {
    PlannedStudy planned = plan_study(command, options.scenario, options.hosts, axes, out);
    planned.study.jobs = options.study.jobs;
    planned.study.stops_on_failure = options.study.stops_on_failure;
    return start_study(std::move(planned), out, catch_interrupts());
  }
  if (!options.is_of_study) {
    keep_out_of_studies(out);
  }
  follow(out, options.hosts.cluster_file, options.detaches, [&](cluster::Invocation invocation) {
    options.state.apply(invocation);
    invocation.other_runs = other_runs_of(out, options.is_of_study);
    if (options.is_of_study) {
      invocation.approve = [&](const cluster::Setup& setup) {
        enter_in_study(study_folder, options.scenario.file, inputs, setup.fingerprints, setup.traits);
      };
    }
    try {
      cluster::Summary summary = start_run(invocation, id, scenario, settings, options.hosts.hosts);
      deliver_state(summary, out);
      return summary;
    } catch (const cluster::HostsRefused& refusal) {
      if (options.is_of_study) {
        study::note_blamed_hosts(out, refusal.problems);
      }
      throw;
    }
  });
}

void add_run(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command = *app.add_subcommand("run", "Run an experiment");
  add_scenario_options(command, options->scenario);
  command.add_option("-o,--out", options->out, "Where the results go. Default: results/ID")->type_name("DIR");
  add_host_options(command, options->hosts);
  add_detach_flag(command, options->detaches);
  options->changeable.add_to(command);
  command.add_option("--strace", options->traced, "Log this guest's system calls to guests/GUEST/strace")
      ->type_name("GUEST")
      ->allow_extra_args(false);
  options->study.add_to(command);
  options->study_folder.add_to(command);
  // For a study, which books hosts under its runs' ids.
  command.add_option("--id", options->id)->group("");
  // Gains the check that the run's inputs are those of the study's other runs. It is off because a lone run has no
  // others, and only a study turns it on. There is no gain to measure. See
  // journal/decisions/cluster/checking-what-guests-read.md.
  command.add_flag("--of-study", options->is_of_study)->group("");
  command.add_option("--study-mark", options->study_mark)->group("");
  options->state.add_to(command);
  command.get_option("--save")->excludes("--detach");
  command.callback([options, &command] { run(*options, command); });
}

struct ExistingRun {
  fs::path results;
  fs::path cluster_file;
  std::string run;

  void add_to(CLI::App& command) {
    command.add_option("DIR", results, "The run's results folder")->required();
    command.add_option("--cluster", cluster_file, "The run's hosts, if not those that DIR names")->type_name("FILE");
    command.add_option("--run", run, "The run's id. With --cluster, DIR may then be new")->type_name("ID");
  }

  // The run's id and cluster file, as the flags or else the folder give them.
  [[nodiscard]] cluster::Summary named() const {
    auto summary = (results.empty() ? std::nullopt : cluster::ResultsFolder(results).summary())
                       .value_or(cluster::Summary{.run = run});
    if (!run.empty() && summary.run != run) {
      throw InputError(fmt::format("{} holds another run, {}", results.string(), summary.run));
    }
    summary.cluster_file =
        cluster::cluster_file_for({.results = results.empty() ? "." : results, .cluster_file = cluster_file}, summary);
    return summary;
  }
};

bool stop_old_run(const fs::path& cluster_file, const std::string& run, const fs::path& results) try {
  return cluster::stop_run(cluster_file, run, results);
} catch (const cluster::NoQuorum&) {
  return false;  // A new run can do without one.
}

void add_resume(CLI::App& app) {
  struct Options {
    ExistingRun existing;
    ChangeableFlags changeable;
    StudyFolder study_folder;
    bool as_new_run = false;
    bool detaches = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("resume", "Go on with a run from its last checkpoint, or with a study");
  options->existing.add_to(command);
  options->changeable.add_to(command);
  add_detach_flag(command, options->detaches);
  command.add_flag("--as-new-run", options->as_new_run, "Go on without a majority of the hosts, under a new run id");
  options->study_folder.add_to(command);
  command.callback([options, &command] {
    const auto held = options->study_folder.hold_around(options->existing.results);
    if (study::Study::read(without_dots(options->existing.results))) {
      if (command.parse_order().size() > 1) {
        throw InputError(
            "a study's runs keep the flags that they were asked for with; give these to `resume` for one of its runs");
      }
      return resume_study(options->existing.results, catch_interrupts());
    }
    refuse_links(options->existing.results);
    if (options->detaches) {
      require_cluster_to_detach(!options->existing.named().cluster_file.empty());
    }
    const cluster::Resumption resumption{
        .run = options->existing.run,
        .as_new_run = options->as_new_run,
        .adjust =
            [&](cluster::RunSettings& settings) {
              options->changeable.apply(settings);
              if (options->detaches && settings.stop_at != kNever) {
                throw InputError("--detach is not for a run that saves a state, since the state is its results folder");
              }
            },
        .stop_old_run = stop_old_run};
    follow(options->existing.results, options->existing.cluster_file, options->detaches,
           [&](cluster::Invocation invocation) {
             invocation.other_runs = other_runs_of(invocation.results, false);
             const std::optional<cluster::Summary> before = cluster::ResultsFolder(invocation.results).summary();
             cluster::Summary summary = resume_run(invocation, resumption);
             if (before && before->status == "completed") {
               require_results_of_completed_run(invocation.results);
             }
             deliver_state(summary, invocation.results);
             return summary;
           });
  });
}

void add_attach(CLI::App& app) {
  const auto options = std::make_shared<ExistingRun>();
  CLI::App& command = *app.add_subcommand("attach", "Follow a detached run, and gather its results");
  options->add_to(command);
  command.callback([options] {
    keep_out_of_studies(options->results);
    refuse_links(options->results);
    follow(options->results, options->cluster_file, false, [&](const cluster::Invocation& invocation) {
      const std::optional<cluster::Summary> before = cluster::ResultsFolder(invocation.results).summary();
      cluster::Summary summary = attach_run(invocation, options->run);
      if (before && before->status == "completed") {
        require_results_of_completed_run(invocation.results);
      }
      return summary;
    });
  });
}

void add_stop(CLI::App& app) {
  const auto options = std::make_shared<ExistingRun>();
  CLI::App& command = *app.add_subcommand("stop", "Interrupt a detached run, after a last checkpoint");
  options->add_to(command);
  command.get_option("DIR")->required(false);
  command.callback([options] {
    const cluster::Summary named = options->named();
    if (named.run.empty() || (named.cluster_file.empty() && named.hosts == 0)) {
      throw InputError("name the run by a folder that has its summary.json, or by --cluster and --run");
    }
    fmt::print(
        "Run {} {}. `simclock attach` gathers its results, and `simclock resume` goes on with it.\n", named.run,
        cluster::stop_run(named.cluster_file, named.run, options->results) ? "is interrupted" : "was not running");
  });
}

void add_collect(CLI::App& app) {
  const auto options = std::make_shared<ExistingRun>();
  CLI::App& command = *app.add_subcommand("collect", "Gather a run's saved records from its hosts");
  options->add_to(command);
  command.callback([options] {
    keep_out_of_studies(options->results);
    refuse_links(options->results);
    const cluster::Summary summary = cluster::collect_run({.results = options->results,
                                                           .cluster_file = options->cluster_file,
                                                           .other_runs = other_runs_of(options->results, false)},
                                                          options->run);
    std::ranges::for_each(summary.warnings, print_warning);
    fmt::print("Collected {:.6g} s of run {} ({}) into {}\n", summary.virtual_seconds, summary.run, summary.status,
               options->results.string());
    if (!summary.missing_files.empty()) {
      throw std::runtime_error(summary.reason);
    }
  });
}

void add_free(CLI::App& app) {
  const auto options = std::make_shared<ExistingRun>();
  CLI::App& command =
      *app.add_subcommand("free", "Keep a running run's records in this folder, to free its hosts' disks");
  options->add_to(command);
  command.callback([options] {
    refuse_links(options->results);
    const std::string archives = cluster::free_hosts({.results = options->results,
                                                      .cluster_file = options->cluster_file,
                                                      .other_runs = other_runs_of(options->results, false)},
                                                     options->run);
    fmt::print("Keep {}: it now counts as a copy of the run's records.\n{}\n", options->results.string(), archives);
  });
}

}  // namespace

void add_run_commands(CLI::App& app) {
  add_run(app);
  add_resume(app);
  add_attach(app);
  add_stop(app);
  add_collect(app);
  add_free(app);
}

}  // namespace simclock::cli
