#pragma once

// What `run`, `resume` and `collect` do. Each returns the summary that it wrote, and throws InputError if it started
// nothing.

#include <filesystem>
#include <string>

#include "cluster/coordinator/gathering/sighting_comparison.h"
#include "cluster/coordinator/reporting/reporter.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {

inline constexpr int kInterruptsToEndAtOnce = 2;

struct Invocation {
  std::filesystem::path results;
  std::filesystem::path cluster_file;  // Empty for local agents; for a run that exists, for those that it had.
  RunObserver observer;
  std::function<int()> interrupts;  // How often the user has asked to stop.
  WallTime began;
  std::filesystem::path warm_up;       // If not empty, a new run goes on from that saved state if it can.
  bool insists_on_warm_up = false;     // The user has named it, so it must be of the same experiment.
  std::filesystem::path state_folder;  // For a new run's summary.
  // Sees what a new run is to be made of, before any host does. It may throw InputError.
  std::function<void(const Setup&)> approve = [](const Setup&) {};
  OtherRuns other_runs;              // Of its study.
  std::optional<AddressBook> hosts;  // Of a run that exists, in place of those in the cluster file.
  // For a replay: the scenario's files as they once were.
  const std::vector<BundleEntry>* bundle = nullptr;
};

// As summary.json gives a build's id.
std::string build_text(uint64_t build);

// When it began, and a random part.
std::string new_run_id();

Summary start_run(const Invocation& invocation, const std::string& id, const scenario::Scenario& scenario,
                  const RunSettings& settings, uint32_t local_hosts);

struct Resumption {
  std::string run;  // Empty for the one in the results folder.
  // --as-new-run gains a way on without a majority of the hosts, which is no gain to measure. It is off because the
  // missing hosts may hold later records, or still be running. Turn it on once they are gone for good. See
  // journal/decisions/cluster/two-histories.md.
  bool as_new_run = false;
  std::function<void(RunSettings&)> adjust = [](RunSettings&) {};
  bool is_by_deputy = false;
  bool only_makes_copies = false;  // Of a run that has ended. The folder gets no results.
  bool is_handed_over = false;     // By `--detach`, so that it counts as no recovery.
  // For a new run in place of one that is left to its hosts. It is called as stop_run is.
  std::function<bool(const std::filesystem::path&, const std::string&, const std::filesystem::path&)> stop_old_run;
};

Summary resume_run(const Invocation& invocation, const Resumption& resumption);

// Of a run that has ended, also on hosts that it had lost. Throws std::runtime_error if too few hosts answer.
Summary make_missing_copies(const Invocation& invocation);

// Throws std::runtime_error, once it has gathered all that it can, if records that were saved are lost, or the hosts
// and the folder do not all have one history.
Summary collect_run(const Invocation& invocation, const std::string& run);

}  // namespace simclock::cluster
