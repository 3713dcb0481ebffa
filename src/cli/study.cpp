#include "cli/study.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <map>
#include <span>
#include <thread>

#include "base/child_process.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "cli/commands.h"
#include "cli/run_display.h"
#include "cli/study_table.h"
#include "cluster/agent/machine.h"
#include "engine/plan/cost_model.h"
#include "scenario/units.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

// Runs one seed at a time, on cores of its own.
struct Lane {
  cpu_set_t cpus{};
  pid_t pid = 0;
  uint64_t seed = 0;
};

// Separate runs never wait for each other, so many narrow ones use the cores better than a few wide ones.
std::vector<Lane> make_lanes(const Study& study) {
  const std::vector<int> cpus = cluster::allowed_cpus();
  const size_t by_cores = cpus.size() / (study.hosts.hosts * std::max(study.hosts.cores, 1U));
  const size_t by_memory = cluster::measure_capacity(study.out).memory_bytes /
                           (study.scenario.guests.size() * engine::cost::kAssumedGuestBytes);
  const size_t most = study.hosts.cluster_file.empty() ? std::min({study.seeds.size(), by_cores, by_memory}) : 1;
  std::vector<Lane> lanes(std::max<size_t>(most, 1));
  for (size_t i = 0; i < cpus.size(); ++i) {
    CPU_SET(cpus[i], &lanes[i * lanes.size() / cpus.size()].cpus);
  }
  return lanes;
}

std::vector<std::string> shared_arguments(const CLI::App& command) {
  std::vector<std::string> arguments{fs::read_symlink("/proc/self/exe"), command.get_name()};
  for (const CLI::Option* option : command.get_options()) {
    if (option->check_lname("seeds") || option->check_lname("out")) {
      continue;
    }
    for (const std::string& value : option->results()) {
      arguments.push_back(option->get_positional() ? value : fmt::format("{}={}", option->get_name(), value));
    }
  }
  return arguments;
}

// Each run reads these, and simclock itself, afresh, so all would not be of one experiment if they changed.
class Inputs {
 public:
  explicit Inputs(const Study& study) {
    if (!fs::is_regular_file(study.scenario_file)) {
      throw InputError("--seeds needs the scenario in a file, since each run reads it");
    }
    note(study.scenario_file);
    note(fs::read_symlink("/proc/self/exe"));
    note(cluster::worker_program());
    for (const scenario::BundledFile& file : study.scenario.bundle) {
      note(file.source);
    }
  }

  [[nodiscard]] std::optional<fs::path> find_changed() const {
    std::error_code gone;
    const auto changed = std::ranges::find_if(
        written_at_, [&](const auto& input) { return fs::last_write_time(input.first, gone) != input.second; });
    return changed == written_at_.end() ? std::nullopt : std::optional(changed->first);
  }

 private:
  void note(const fs::path& path) {
    if (fs::is_regular_file(path)) {
      written_at_[path] = fs::last_write_time(path);
    }
  }

  std::map<fs::path, fs::file_time_type> written_at_;
};

class StudyRunner {
 public:
  explicit StudyRunner(const Study& study) : study_(study), inputs_(study), waiting_(study.seeds) {
    for (const uint64_t seed : study.seeds) {
      if (fs::exists(folder_of(seed))) {
        throw InputError(fmt::format("{} already holds a run", folder_of(seed).string()));
      }
    }
    try {
      create_folders_durably(study.out);
    } catch (const std::system_error& error) {
      throw InputError(fmt::format("cannot make {}: {}", study.out.string(), error.code().message()));
    }
    lanes_ = make_lanes(study);
    table_.add_earlier(study.out);
  }

  void run() {
    fmt::print(stderr, "Running {}, {} at a time\n", counted(study_.seeds.size(), "seed"), lanes_.size());
    while (!waiting_.empty() || std::ranges::any_of(lanes_, &Lane::pid)) {
      pass_on_interrupts();
      for (Lane& lane : lanes_) {
        collect(lane);
        refill(lane);
      }
      std::this_thread::sleep_for(5ms);
    }
    if (!refusal_.empty() && completed_ == 0) {
      throw InputError(refusal_);
    }
    fmt::print(stderr, "{}", refusal_);
    write_file_durably(study_.out / "seeds.csv", as_view(table_.csv()));
    fmt::print("{}\nThe runs and this table, as seeds.csv, are in {}\n", table_.aligned(), study_.out.string());
    if (completed_ < study_.seeds.size()) {
      throw CommandFailed{};
    }
  }

 private:
  [[nodiscard]] fs::path folder_of(uint64_t seed) const { return folder_of_seed(study_.out, seed); }
  [[nodiscard]] fs::path log_of(uint64_t seed) const { return folder_of(seed) += ".log"; }

  void pass_on_interrupts() {
    for (; interrupts_ < study_.interrupts(); ++interrupts_) {
      waiting_ = {};
      for (const Lane& lane : lanes_) {
        if (lane.pid != 0) {
          kill(lane.pid, SIGINT);
        }
      }
    }
  }

  void refill(Lane& lane) {
    if (lane.pid != 0 || waiting_.empty()) {
      return;
    }
    if (const auto changed = inputs_.find_changed()) {
      fmt::print(stderr, "simclock: {} has changed, so no seed from {} on is started\n", changed->string(),
                 waiting_.front());
      waiting_ = {};
      return;
    }
    lane.seed = waiting_.front();
    waiting_ = waiting_.subspan(1);
    std::vector<std::string> arguments = shared_arguments(study_.run_command);
    arguments.insert(arguments.end(), {fmt::format("--seed={}", lane.seed), "--out=" + folder_of(lane.seed).string()});
    const auto log = FileDescriptor::open(log_of(lane.seed), O_WRONLY | O_CREAT | O_TRUNC);
    lane.pid = start_child({std::move(arguments), {STDIN_FILENO, log.get(), log.get()}, lane.cpus});
  }

  void collect(Lane& lane) {
    int status = 0;
    if (lane.pid == 0 || waitpid(lane.pid, &status, WNOHANG) == 0) {
      return;
    }
    lane.pid = 0;
    if (WIFEXITED(status) && WEXITSTATUS(status) == kExitBadInput) {
      refusal_ = fmt::format("seed {} was refused:\n{}", lane.seed, read_file(log_of(lane.seed)));
      waiting_ = {};
      return;
    }
    const std::string outcome = table_.add(lane.seed, folder_of(lane.seed));
    completed_ += outcome == "completed" ? 1 : 0;
    fmt::print(stderr, "seed {}: {}{}\n", lane.seed, outcome,
               outcome == "failed" ? "; see " + log_of(lane.seed).string() : "");
  }

  const Study& study_;
  Inputs inputs_;
  std::span<const uint64_t> waiting_;
  std::vector<Lane> lanes_;
  StudyTable table_;
  size_t completed_ = 0;
  int interrupts_ = 0;
  std::string refusal_;
};

}  // namespace

void add_seeds_option(CLI::App& run_command, std::vector<uint64_t>& seeds) {
  const auto store = [&seeds](const std::string& text) { seeds = scenario::parse_seeds(text); };
  add_parsed_option(run_command, "--seeds", store,
                    "Run once for each seed, such as 1..20 or 1,5,9, and print one table")
      ->type_name("LIST")
      ->excludes("--seed");
}

void run_study(const Study& study) { StudyRunner(study).run(); }

}  // namespace simclock::cli
