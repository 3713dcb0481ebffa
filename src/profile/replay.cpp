#include "profile/replay.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/hash.h"
#include "cluster/agent/agent.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/results/kept_setup.h"
#include "guest/stack_samples.h"
#include "records/analysis/text.h"
#include "records/store/guest_output.h"

namespace simclock::profile {
namespace {

namespace fs = std::filesystem;
using records::SavedRun;

cluster::Setup setup_of(const SavedRun& run) {
  const fs::path file = records::records_folder(run.folder) / cluster::kKeptSetupFile;
  auto setup = fs::exists(file) ? cluster::decode_setup(read_file(file)) : std::nullopt;
  if (run.segment_version() < records::kVersionWithUsage) {
    throw InputError("a release before 0.8.0 made this run, and this one cannot repeat it; run its scenario again");
  }
  if (!setup) {
    throw InputError(
        fmt::format("{} is missing or damaged; `simclock collect` fetches it from the hosts", file.string()));
  }
  return std::move(*setup);
}

// A large file's original may have changed since, and the run's own host has it as it was.
void use_kept_copies(const fs::path& results, cluster::Setup& setup) {
  const auto summary = cluster::ResultsFolder(results).summary();
  for (size_t file = 0; summary && file < setup.scenario.bundle.size(); ++file) {
    if (const auto& id = setup.bundle.at(file).sent_as) {
      const fs::path host = cluster::LocalAgents::data_folder(fs::absolute(results), 0);
      if (const fs::path copy = cluster::run_folder(host, summary->run) / cluster::sent_file_name(*id);
          fs::exists(copy)) {
        setup.scenario.bundle[file].source = copy;
      }
    }
  }
}

// For each interval: a hash of all that the digest covers, and of the sampled guest's usage, which shows a difference
// that it has yet to tell anyone of.
std::map<int64_t, uint64_t> fingerprints(const SavedRun& run, const scenario::Sampling& span) {
  struct Summer final : records::RecordVisitor {
    void block(GuestId guest, int64_t interval, const records::Block& block) override {
      sums[interval] += mix64(block.fingerprint(interval) + guest);
    }
    void usage(GuestId guest, int64_t interval, const guest::Usage::Figures& figures) override {
      if (guest == sampled) {
        sums[interval] += hash64(bytes_of(figures));
      }
    }
    GuestId sampled = 0;
    std::map<int64_t, uint64_t> sums;
  } summer;
  summer.sampled = span.guest;
  const records::TapeDeck deck = run.open_tapes({.usage = true});
  for (records::TapeReader* tape : deck.tapes()) {
    tape->read(0, records::Filter{.until = span.until}.end_interval(), summer);
  }
  return std::move(summer.sums);
}

std::string likely_cause(const cluster::Setup& then, const cluster::Fingerprints& now) {
  for (const auto& [file, fingerprint] : now) {
    if (const auto found = then.fingerprints.find(file);
        found != then.fingerprints.end() && found->second != fingerprint) {
      return file + " has changed since";
    }
  }
  return then.build != cluster::build_id() ? "another build of simclock made the run"
                                           : "a file that guests read from their hosts may have changed since";
}

}  // namespace

fs::path replay(const SavedRun& recorded, const scenario::Sampling& span, cluster::Invocation invocation,
                cluster::RunSettings settings, uint32_t local_hosts) {
  cluster::Setup setup = setup_of(recorded);
  const std::string& name = recorded.name_of(span.guest);
  if (!cluster::is_repeatable(setup.scenario)) {
    throw InputError("a run with `cpu: measured` does not repeat, so it cannot be replayed");
  }
  if (setup.scenario.guests.at(span.guest).kind == scenario::GuestKind::kVm) {
    throw InputError(name + " is of kind: vm, and only a process guest's stacks can be taken");
  }
  use_kept_copies(recorded.folder, setup);
  scenario::Scenario& scenario = setup.scenario;
  scenario.sampling = span;
  scenario.trace = scenario::TraceLevel::kOff;
  scenario.metrics.clear();
  scenario.checks.clear();
  scenario.shadow_folder.clear();
  for (scenario::Guest& guest : scenario.guests) {
    guest.host.reset();
    guest.core_at.reset();
    guest.keep = std::vector<std::string>{guest::samples::kFolder};
  }
  settings.checkpoint_every = setup.settings.checkpoint_every;
  settings.stuck_timeout = setup.settings.stuck_timeout;
  settings.host_timeout = setup.settings.host_timeout;
  invocation.bundle = &setup.bundle;
  cluster::Fingerprints hosts_files;
  invocation.approve = [&](const cluster::Setup& made) { hosts_files = made.fingerprints; };
  const cluster::Summary summary =
      cluster::start_run(invocation, cluster::new_run_id(), scenario, settings, local_hosts);
  fs::path samples = records::guest_folder(invocation.results, name) / "files" / guest::samples::kFolder;
  if (!fs::exists(samples)) {
    throw std::runtime_error(fmt::format("the replay did not reach its end: {}", summary.reason));
  }
  const auto then = fingerprints(recorded, span);
  const auto now = fingerprints(SavedRun(invocation.results), span);
  if (const auto [was, is] = std::ranges::mismatch(then, now); then != now) {
    const int64_t interval =
        std::min(was == then.end() ? is->first : was->first, is == now.end() ? was->first : is->first);
    throw std::runtime_error(fmt::format("the replay parts from the recorded run in the 100 ms from {} s: {}",
                                         records::seconds_text(records::start_of(interval)),
                                         likely_cause(setup, hosts_files)));
  }
  return samples;
}

}  // namespace simclock::profile
