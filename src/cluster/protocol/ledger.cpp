#include "cluster/protocol/ledger.h"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "base/file_names.h"

namespace simclock::cluster {

std::string host_name(HostId host) {
  return host == kResultsFolder ? "the results folder" : fmt::format("host{}", host);
}

std::string host_names(const Hosts& hosts) {
  std::string names;
  for (const HostId host : hosts) {
    names += (names.empty() ? "" : ", ") + host_name(host);
  }
  return names;
}

Hosts hosts_of(const Electorate& electorate) {
  Hosts hosts;
  for (const auto& [host, disk] : electorate) {
    hosts.insert(host);
  }
  return hosts;
}

Electorate undrained_hosts(const Charter& charter) {
  Electorate undrained;
  for (HostId host = 0; host < charter.hosts.size(); ++host) {
    if (const ListedHost& its = charter.hosts[host]; its.disk && its.counts()) {
      undrained.emplace(host, *its.disk);
    }
  }
  return undrained;
}

std::string Epoch::name() const { return fmt::format("{:06}-{:08x}", number, coordinator); }

std::string CheckpointId::folder() const {
  return fmt::format("{}/{}-{:019}", kCheckpointsFolder, epoch.name(), to_ns(at));
}

std::string log_name(Epoch epoch, HostId host) {
  return fmt::format("{}/{}-{}.log", kLogsFolder, epoch.name(), host_name(host));
}

bool is_final_file(const std::string& name) { return name.starts_with(std::string(kFilesFolder) + '/'); }

void Outcome::include(const Outcome& other) {
  end = other.end;
  failures.insert(failures.end(), other.failures.begin(), other.failures.end());
  reports.insert(other.reports.begin(), other.reports.end());
  // Several workers may rest on one pack.
  files.insert(files.end(), other.files.begin(), other.files.end());
  std::ranges::sort(files, {}, &StoredFile::name);
  files.erase(std::unique(files.begin(), files.end()), files.end());
}

std::string volume_name(Epoch epoch, uint32_t number) {
  return fmt::format("{}/{}-volume{}.log", kLogsFolder, epoch.name(), number);
}

bool is_volume(const std::string& name) {
  return name.starts_with(kLogsFolder) && name.ends_with(".log") && name.find("-volume") != std::string::npos;
}

Electorate Ledger::absentees_of(size_t position) const {
  const auto found = absentees.find(position);
  return found == absentees.end() ? Electorate{} : found->second;
}

void Ledger::add_electorate(Electorate voters, Electorate absent,
                            const std::function<bool(const Electorate&, const Electorate&)>& is_needless) {
  Ledger earlier{.electorates = std::exchange(electorates, {}), .absentees = std::exchange(absentees, {})};
  const auto add = [this](Electorate its_voters, Electorate its_absent) {
    if (!its_absent.empty()) {
      absentees[electorates.size()] = std::move(its_absent);
    }
    electorates.push_back(std::move(its_voters));
  };
  for (size_t position = 0; position < earlier.electorates.size(); ++position) {
    if (!is_needless(earlier.electorates[position], earlier.absentees_of(position))) {
      add(std::move(earlier.electorates[position]), earlier.absentees_of(position));
    }
  }
  add(std::move(voters), std::move(absent));
}

std::vector<StoredFile> Ledger::logs() const {
  std::vector<StoredFile> all;
  std::ranges::transform(shelf.volumes, std::back_inserter(all), &Volume::file);
  for (const EpochLogs& epoch_logs : logs_by_epoch) {
    if (!shelf.has_freed(epoch_logs.epoch)) {
      std::ranges::copy_if(epoch_logs.logs, std::back_inserter(all),
                           [&](const StoredFile& log) { return &home_of(epoch_logs.epoch, log) == &log; });
    }
  }
  return all;
}

std::vector<StoredFile> Ledger::logs_between(uint32_t first, uint32_t last) const {
  std::vector<StoredFile> all;
  for (const EpochLogs& epoch_logs : logs_by_epoch) {
    if (first <= epoch_logs.epoch && epoch_logs.epoch <= last) {
      all.insert(all.end(), epoch_logs.logs.begin(), epoch_logs.logs.end());
    }
  }
  return all;
}

std::vector<StoredFile> Ledger::logs_in(const Volume& volume) const {
  std::vector<StoredFile> logs = logs_between(volume.first_epoch, volume.last_epoch);
  std::erase_if(logs, [&](const StoredFile& log) { return !volume.takes(volume.first_epoch, log); });
  return logs;
}

const StoredFile& Ledger::home_of(uint32_t epoch, const StoredFile& log) const {
  const auto volume = std::ranges::lower_bound(shelf.volumes, epoch, {}, &Volume::last_epoch);
  return volume != shelf.volumes.end() && volume->takes(epoch, log) ? volume->file : log;
}

Instant Ledger::end_of_epoch(uint32_t epoch) const {
  const auto next = std::ranges::upper_bound(logs_by_epoch, epoch, {}, &EpochLogs::epoch);
  return next == logs_by_epoch.end() ? kNever : next->takes_over_at;
}

std::vector<StoredFile> Ledger::with_final_files(std::vector<StoredFile> logs) const {
  if (outcome) {
    logs.insert(logs.end(), outcome->files.begin(), outcome->files.end());
  }
  return logs;
}

Hosts Ledger::members() const {
  Hosts hosts = electorates.empty() ? Hosts{} : hosts_of(electorates.back());
  std::erase_if(hosts, [this](HostId host) { return witnesses.contains(host); });
  return hosts;
}

bool Ledger::releases(uint64_t disk) const {
  const auto lacks_it = [&](const Electorate& electorate) {
    return std::ranges::count(electorate, disk, &Electorate::value_type::second) == 0;
  };
  return std::ranges::all_of(electorates, lacks_it) && lacks_it(undrained_hosts(charter));
}

bool Ledger::proves_its_standing() const {
  const bool has_one_voter = electorates.size() == 1 && electorates.front().size() == 1;
  return has_one_voter || (last_commit && committed == standing());
}

std::vector<StoredFile> History::files() const {
  std::vector<StoredFile> all = ledger.results();
  all.insert(all.begin(), manifest.pieces.begin(), manifest.pieces.end());
  return all;
}

void StoredFile::require_own_name() const {
  if (!stays_inside(name)) {
    throw std::runtime_error("the hosts' data is damaged: it names a file outside the run's folder");
  }
}

}  // namespace simclock::cluster
