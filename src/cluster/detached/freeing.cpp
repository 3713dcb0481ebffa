#include "cluster/detached/freeing.h"

#include <fmt/format.h>

#include <thread>

#include "base/error.h"
#include "base/folder_lock.h"
#include "base/folders.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/detached/host_change.h"
#include "cluster/protocol/lineage.h"
#include "cluster/protocol/shelver.h"
#include "cluster/results/archive_id.h"
#include "cluster/store/disk.h"
#include "records/store/folder_tree.h"
#include "records/store/tape_file.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookAtFolderEvery = 200ms;

struct Survey {
  Survey(const fs::path& cluster_file, const fs::path& results, const std::string& run)
      : site(cluster_file, results, 0, run), setup(site.fetch_setup(site.survey_run())) {}

  Site site;
  Setup setup;
};

Instant shown_in(const fs::path& results) {
  return fs::exists(records::manifest_path(results)) ? records::read_manifest(results).saved_until : kStart;
}

// Another command may have the folder, and then brings the records itself.
void await_records(const Invocation& invocation, const std::string& run, Instant until, Duration patience) {
  WallTime moved_at = WallClock::now();
  for (Instant shown = shown_in(invocation.results); shown < until; std::this_thread::sleep_for(kLookAtFolderEvery)) {
    if (!fs::exists(invocation.results) || !is_locked(invocation.results)) {
      collect_run(invocation, run);
    }
    if (const Instant now_shown = shown_in(invocation.results); std::exchange(shown, now_shown) < now_shown) {
      moved_at = WallClock::now();
    } else if (WallClock::now() > moved_at + patience) {
      throw std::runtime_error(
          fmt::format("{} gets no more of the run's records, so nothing was freed", invocation.results.string()));
    }
  }
}

struct UnsoundFile {
  std::string name;
  uint32_t epoch = 0;
};

// An archive stands for all records up to its last epoch, so it reads those that earlier commands freed too. It reads
// the disk, and not what Linux remembers.
std::optional<UnsoundFile> find_unsound_file(const fs::path& results, const Setup& setup, const Ledger& ledger,
                                             uint32_t last_epoch) {
  const fs::path folder = records::records_folder(results);
  std::vector<fs::path> files{folder, results};
  for (const fs::path& file : list_folder(folder)) {
    if (file.extension() == ".tape" || file.extension() == ".json") {
      files.push_back(file);
    }
  }
  records::sync_all(files);
  for (const auto& [id, tape] : records::read_manifest(results).tapes) {
    if (id.epoch > last_epoch) {
      continue;
    }
    drop_from_cache(folder / id.file_name());
    try {
      const records::TapeFile file(folder / id.file_name());
      Bytes segment;
      for (uint64_t offset = 0; offset < tape.bytes; offset += segment.size()) {
        file.read_segment(offset, segment);
        records::check_segment(segment);
      }
    } catch (const records::DamagedRecords&) {
      return UnsoundFile{records::records_folder({}) / id.file_name(), static_cast<uint32_t>(id.epoch)};
    }
  }
  FolderLogs logs(results, is_repeatable(setup.scenario));
  for (const EpochLogs& past : ledger.logs_by_epoch) {
    for (const StoredFile& log : std::span(past.logs).first(past.epoch <= last_epoch ? past.logs.size() : 0)) {
      if (!logs.holds(log)) {
        // The folder keeps a log in parts, and only the whole has a checksum.
        return UnsoundFile{
            fmt::format("{}, or of one of records/e{}-w*.tape", FolderLogs::path_of_outline(log.name), past.epoch),
            past.epoch};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::string free_hosts(const Invocation& invocation, const std::string& run) {
  const fs::path& results = invocation.results;
  Summary summary = ResultsFolder(results).summary().value_or(Summary{.run = run});
  if (!run.empty() && summary.run != run) {
    summary = collect_run(invocation, run);  // It may be an archive that the run has inherited.
  }
  const fs::path cluster_file = cluster_file_for(invocation, summary);
  if (summary.run.empty()) {
    throw InputError(fmt::format("{} holds no run: it has no summary.json. With --cluster and --run, none is needed",
                                 results.string()));
  }
  if (cluster_file.empty()) {
    throw InputError("only a run on a --cluster has hosts to free");
  }
  HostRequest request{.kind = HostRequest::Kind::kSeal};
  KeptFolder& archive = request.folder;
  archive.last_epoch = Survey(cluster_file, results, summary.run).site.ledger().version.epoch.number;
  change_hosts(results, cluster_file, run, request);

  const Survey sealed(cluster_file, results, summary.run);
  const Ledger& ledger = sealed.site.ledger();
  const Instant end = ledger.end_of_epoch(archive.last_epoch);
  if (end == kNever) {
    throw std::runtime_error("the hosts that know of the sealed logs do not answer, so nothing was freed");
  }
  const Duration patience = time_to_await_coordinator(ledger.charter.settings.host_timeout);
  await_records(invocation, run, std::max(end, kStart + records::kInterval), patience);
  std::optional<UnsoundFile> file = find_unsound_file(results, sealed.setup, ledger, archive.last_epoch);
  // If the last epochs saved nothing new, the folder showed that instant before it had their logs.
  if (file && !ledger.shelf.has_freed(file->epoch) && shown_in(results) <= end) {
    await_records(invocation, run, end + 1ns, patience);
    file = find_unsound_file(results, sealed.setup, ledger, archive.last_epoch);
  }
  if (file) {
    const std::string remedy = ledger.shelf.has_freed(file->epoch)
                                   ? "Only archives have it, so copy it from another. " + describe_archives(ledger)
                                   : "`simclock collect` mends it";
    throw std::runtime_error(
        fmt::format("{} has no sound copy of {}, so nothing was freed. {}", results.string(), file->name, remedy));
  }
  request.kind = HostRequest::Kind::kArchive;
  request.logs = hash_of_logs(ledger, archive.last_epoch);
  const std::string name = read_if_offered("/proc/sys/kernel/hostname");
  archive = {name.substr(0, name.find('\n')), without_dots(fs::absolute(results)), ensure_archive_id(results),
             archive.last_epoch};
  request.past_ids = past_archive_ids(results);
  return change_hosts(results, cluster_file, run, request);
}

}  // namespace simclock::cluster
