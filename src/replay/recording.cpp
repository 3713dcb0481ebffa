#include "replay/recording.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/hash.h"
#include "cluster/agent/agent.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/results/kept_setup.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "guest/sent_file.h"
#include "records/analysis/text.h"
#include "records/store/folder_tree.h"
#include "scenario/guest_paths.h"

namespace simclock::replay {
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

// For each interval: a hash of all that the digest covers, and of one guest's usage.
std::map<int64_t, uint64_t> fingerprints(const SavedRun& run, Instant until, std::optional<GuestId> watched) {
  struct Summer final : records::RecordVisitor {
    void block(GuestId guest, int64_t interval, const records::Block& block) override {
      sums[interval] += mix64(block.fingerprint(interval) + guest);
    }
    void usage(GuestId guest, int64_t interval, const guest::Usage::Figures& figures) override {
      if (guest == watched) {
        sums[interval] += hash64(bytes_of(figures));
      }
    }
    std::optional<GuestId> watched;
    std::map<int64_t, uint64_t> sums;
  } summer;
  summer.watched = watched;
  const records::TapeDeck deck = run.open_tapes({.usage = true});
  for (records::TapeReader* tape : deck.tapes()) {
    tape->read(0, records::Filter{.until = until}.end_interval(), summer);
  }
  return std::move(summer.sums);
}

bool holds_contents(const fs::path& file, const ContentId& id) try {
  const uint64_t size = fs::file_size(file);
  return (size == id.size || size == guest::kept_size_of(id)) &&
         content_id_of(FileDescriptor::open(file, O_RDONLY), id.size) == id;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

Recording::Recording(const fs::path& results)
    : run_(results),
      summary_(cluster::ResultsFolder(results).summary().value_or(cluster::Summary{})),
      setup_(setup_of(run_)) {
  use_kept_copies();
  setup_.scenario.study_mark.clear();
  setup_.scenario.shadow_folder.clear();
  setup_.scenario.may_branch = false;
  for (scenario::Guest& guest : setup_.scenario.guests) {
    guest.host.reset();
  }
}

// A large file's original may have changed since, and the run's own hosts have it as it was.
void Recording::use_kept_copies() {
  for (size_t file = 0; file < setup_.scenario.bundle.size(); ++file) {
    const std::optional<ContentId>& id = setup_.bundle.at(file).sent_as;
    bool is_kept = !id;
    for (cluster::HostId host = 0; !is_kept && host < summary_.hosts; ++host) {
      const fs::path data = cluster::LocalAgents::data_folder(fs::absolute(run_.folder), host);
      const fs::path copy = cluster::run_folder(data, summary_.run) / cluster::sent_file_name(*id);
      if (std::error_code absent; fs::file_size(copy, absent) == guest::kept_size_of(*id)) {
        setup_.scenario.bundle[file].source = copy;
        is_kept = true;
      }
    }
    if (!is_kept) {
      unkept_.push_back(file);
    }
  }
}

void Recording::require_file(size_t file) const {
  const std::string& source = setup_.scenario.bundle[file].source;
  if (std::ranges::count(unkept_, file) == 0 || holds_contents(source, *setup_.bundle[file].sent_as)) {
    return;
  }
  const bool is_image = scenario::is_bundled_image(setup_.bundle[file].name);
  throw InputError(fmt::format("cannot replay it: {} has changed or gone since, and {}",
                               is_image ? "the packed copy of one of its images" : source,
                               summary_.discarded ? "`discard` has removed the run's own copy"
                               : summary_.cluster_file.empty()
                                   ? "the run's own copy in agents/ is missing or damaged"
                                   : "only the run's hosts have it as it was; replay it there, with --cluster"));
}

void Recording::require_repeatable(bool is_here) const {
  if (!cluster::is_repeatable(setup_.scenario)) {
    throw InputError("a run with `cpu: measured` does not repeat, so it cannot be replayed");
  }
  // A cluster's hosts look among their other runs, and say themselves what they lack.
  if (!is_here) {
    return;
  }
  std::ranges::for_each(unkept_, [this](size_t file) { require_file(file); });
  for (const auto& [file, fingerprint] : setup_.fingerprints) {
    if (std::error_code absent; fingerprint != 0 && !fs::exists(file, absent)) {
      throw InputError(fmt::format(
          "cannot replay it: its guests took {} from their host, and that is gone. The results keep only the files "
          "that the scenario sent, such as images and programs with relative paths",
          file));
    }
  }
}

void Recording::require_end() const {
  if (!summary_.ended) {
    throw InputError("the run has not reached its end; `simclock resume` goes on with it");
  }
}

GuestId Recording::guest_called(const std::string& name) const {
  const std::vector<bool> chosen = run_.select_guests({name});
  const GuestId guest = std::find(chosen.begin(), chosen.end(), true) - chosen.begin();
  if (std::count(chosen.begin(), chosen.end(), true) > 1) {
    throw InputError(fmt::format("'{}' is several guests; name one, such as {}", name, run_.name_of(guest)));
  }
  return guest;
}

std::pair<fs::path, ContentId> Recording::image_called(const std::string& name) const {
  const size_t file = std::ranges::find(setup_.bundle, name, &cluster::BundleEntry::name) - setup_.bundle.begin();
  require_file(file);
  return {setup_.scenario.bundle.at(file).source, setup_.bundle.at(file).sent_as.value()};
}

cluster::Summary Recording::repeat(const scenario::Scenario& scenario, Stage stage) {
  require_repeatable(stage.invocation.cluster_file.empty());
  stage.settings.checkpoint_every = setup_.settings.checkpoint_every;
  stage.settings.stuck_timeout = setup_.settings.stuck_timeout;
  stage.settings.host_timeout = setup_.settings.host_timeout;
  stage.invocation.bundle = &setup_.bundle;
  stage.invocation.approve = [this](const cluster::Setup& made) { hosts_files_ = made.fingerprints; };
  return cluster::start_run(stage.invocation, cluster::new_run_id(), scenario, stage.settings, stage.local_hosts);
}

void Recording::require_same_past(const fs::path& repeat, Instant until, std::optional<GuestId> guest) const {
  const auto then = fingerprints(run_, until, guest);
  const auto now = fingerprints(SavedRun(repeat), until, guest);
  if (const auto [was, is] = std::ranges::mismatch(then, now); then != now) {
    const int64_t interval =
        std::min(was == then.end() ? is->first : was->first, is == now.end() ? was->first : is->first);
    throw std::runtime_error(fmt::format("the replay parts from the recorded run in the 100 ms from {} s: {}",
                                         records::seconds_text(records::start_of(interval)), likely_cause()));
  }
}

std::optional<std::string> Recording::changed_file() const {
  for (const auto& [file, fingerprint] : hosts_files_) {
    if (const auto found = setup_.fingerprints.find(file);
        found != setup_.fingerprints.end() && found->second != fingerprint) {
      return file;
    }
  }
  return std::nullopt;
}

std::string Recording::likely_cause() const {
  if (const auto file = changed_file()) {
    return *file + " has changed since";
  }
  return setup_.build != cluster::build_id() ? "another build of simclock made the run"
                                             : "a file that guests read from their hosts may have changed since";
}

scenario::Scenario unobserved(scenario::Scenario scenario) {
  scenario.trace = scenario::TraceLevel::kOff;
  scenario.metrics.clear();
  scenario.checks.clear();
  for (scenario::Guest& guest : scenario.guests) {
    guest.core_at.reset();
    guest.keep.emplace();
  }
  return scenario;
}

ScratchFolder::ScratchFolder() {
  std::string path = fs::temp_directory_path() / "simclock-replay-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw_errno("cannot make " + path);
  }
  path_ = path;
}

ScratchFolder::~ScratchFolder() {
  try {
    records::remove_tree(path_);
  } catch (const std::runtime_error&) {
    return;  // It only takes room.
  }
}

}  // namespace simclock::replay
