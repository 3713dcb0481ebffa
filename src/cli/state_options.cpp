#include "cli/state_options.h"

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <utility>

#include "base/error.h"
#include "base/folders.h"
#include "cli/results_links.h"
#include "cluster/coordinator/commands/warm_up.h"
#include "cluster/coordinator/resuming/outline.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "records/analysis/text.h"
#include "records/format/interval.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

bool are_apart(const fs::path& state, const fs::path& results) {
  return !results.empty() && fs::weakly_canonical(without_dots(state)) != fs::weakly_canonical(without_dots(results));
}

// The folder is made only once the run has stopped, so that a run which fails leaves none.
void require_place_for_state(const fs::path& state) try {
  if (fs::exists(state) && !(fs::is_directory(state) && fs::is_empty(state))) {
    throw InputError(fmt::format("{} is there already; choose another --save", state.string()));
  }
  cluster::require_room_below(state);
  fs::path nearest = fs::absolute(state);
  while (!fs::exists(fs::symlink_status(nearest))) {
    nearest = nearest.parent_path();
  }
  check_call(access((nearest / "").c_str(), W_OK | X_OK), "cannot write");
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot keep the state in {}: {}", state.string(), error.code().message()));
}

}  // namespace

void StateOptions::add_to(CLI::App& run_command) {
  add_period_option(run_command, "--until", until_, "Stop at this virtual time, for --save");
  CLI::Option* until = run_command.get_option("--until");
  until->needs(run_command.add_option("--save", save_, "Keep the state at --until there, for --from")
                   ->type_name("DIR")
                   ->needs(until));
  run_command.add_option("--from", from_, "Go on from a saved state, with any later events")->type_name("DIR");
  run_command.add_option("--warm-up", warm_up_)->group("");
}

Instant StateOptions::stop_at() const {
  return save_.empty() ? kNever : records::start_of(records::interval_of(kStart + until_));
}

void StateOptions::prepare(scenario::Scenario& scenario, const fs::path& results, bool is_study) const {
  if (save_.empty()) {
    return;
  }
  if (is_study) {
    throw InputError("--save keeps the state of one run, so it cannot go with --vary or --seeds");
  }
  if (stop_at() == kStart || until_ >= scenario.duration) {
    throw InputError("--until must be at least 100ms, and less than the scenario's duration");
  }
  if (!cluster::ScenarioOutline(scenario).can_share()) {
    throw InputError("--save cannot keep a guest with `cpu: measured`");
  }
  if (are_apart(save_, results)) {
    require_place_for_state(save_);
  }
  scenario.may_branch = true;
  scenario.checks.clear();
}

void StateOptions::apply(cluster::Invocation& invocation) const {
  invocation.insists_on_warm_up = !from_.empty();
  invocation.warm_up = from_.empty() ? warm_up_ : from_;
  if (!save_.empty() && are_apart(save_, invocation.results)) {
    invocation.state_folder = fs::absolute(save_);
  }
}

void deliver_state(cluster::Summary summary, const fs::path& results) {
  if (summary.holds_state && !summary.state_folder.empty()) {
    cluster::ResultsFolder folder(results);
    folder.lock_again();
    const std::string wanted = std::exchange(summary.state_folder, {});
    // A summary that came from someone else may name any folder of the user's.
    if (summary.begun_in != cluster::identify_folder(folder.path())) {
      folder.write(summary);
      throw std::runtime_error(records::harmless(
          fmt::format("the state is only in {0}, since that is a copy of the folder whose --save named {1}; "
                      "`simclock run SCENARIO --from {0}` goes on from it",
                      results.string(), wanted)));
    }
    try {
      refuse_links(wanted);
      cluster::link_warm_up(results, wanted);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("the state is only in {0}: {1}\n`simclock resume {0}` tries again to put it in {2}",
                      results.string(), error.what(), wanted));
    }
    folder.write(summary);
  }
}

}  // namespace simclock::cli
