#include "cluster/protocol/live_logs.h"

#include <algorithm>

namespace simclock::cluster {

void LiveLogs::on_logged(HostId owner, const StoredFile& log) {
  if (StoredFile& written = logs_[owner].written; log.length > written.length) {
    written = log;
  }
}

void LiveLogs::on_noted(HostId owner, uint64_t length) {
  if (length > 0) {
    logs_[owner].noted_until = std::max(logs_[owner].noted_until, length);
  }
}

std::optional<HostId> LiveLogs::on_obtained(HostId host, const Obtained& answer) {
  for (auto& [owner, log] : logs_) {
    if (log.delivery.take(host, answer)) {
      return owner;
    }
  }
  return std::nullopt;
}

void LiveLogs::on_gathered(const Gathered& gathered) {
  Log& log = logs_.at(gathered.owner);
  log.gathered = gathered.log;
  log.gathering = false;
}

void LiveLogs::advance(bool may_gather) {
  for (auto& [owner, log] : logs_) {
    copy(owner, log);
    if (may_gather && !log.gathering && log.copied.length > log.gathered.length) {
      log.gathering = true;
      team_.io.gather({team_.epoch, owner, log.gathered.length, log.copied});
    }
  }
}

void LiveLogs::copy(HostId owner, Log& log) {
  if (!team_.keeps_two_copies()) {
    log.copied = log.written;
    return;
  }
  if (log.delivery.done()) {
    log.copied = log.copying;
    log.delivery = {};
  }
  if (!log.delivery.sent() && log.written.length > log.copied.length) {
    log.copying = log.written;
    const HostId partner = log.partner.emplace(log.partner.value_or(team_.partner_of(owner)));
    log.delivery.send(team_, Obtain::Purpose::kLiveLog, {{partner, {{log.copying, {owner}}}}});
  }
}

void LiveLogs::replace_partner(HostId host) {
  for (auto& [owner, log] : logs_) {
    if (log.partner == host) {
      log.partner.reset();
      log.once_copied = std::max(log.once_copied, log.copied.length);
      log.copied = {};
      log.delivery = {};
    }
  }
}

bool LiveLogs::recopied() const {
  return std::ranges::all_of(logs_, [](const auto& log) { return log.second.copied.length >= log.second.once_copied; });
}

bool LiveLogs::have_notes_copied() const {
  return std::ranges::all_of(logs_, [](const auto& log) { return log.second.copied.length >= log.second.noted_until; });
}

bool LiveLogs::have_notes_gathered() const {
  return std::ranges::all_of(logs_,
                             [](const auto& log) { return log.second.gathered.length >= log.second.noted_until; });
}

std::map<std::string, Hosts> LiveLogs::keepers() const {
  std::map<std::string, Hosts> keepers;
  for (const auto& [owner, log] : logs_) {
    keepers[log.written.name] = {owner, log.partner.value_or(owner)};
  }
  return keepers;
}

std::vector<StoredFile> LiveLogs::secured() const {
  std::vector<StoredFile> files;
  for (const auto& [owner, log] : logs_) {
    if (log.gathered.length > 0) {
      files.push_back(log.gathered);
    }
  }
  return files;
}

}  // namespace simclock::cluster
