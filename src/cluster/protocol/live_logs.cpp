#include "cluster/protocol/live_logs.h"

#include <algorithm>
#include <utility>

namespace simclock::cluster {

void LiveLogs::on_logged(HostId owner, const StoredFile& log) {
  if (StoredFile& written = logs_[owner].written; log.length > written.length) {
    written = log;
    with_news_.insert(owner);
  }
}

void LiveLogs::on_noted(HostId owner, uint64_t length) {
  if (length == 0) {
    return;
  }
  Log& log = logs_[owner];
  log.noted_until = std::max(log.noted_until, length);
  if (log.copied.length < length) {
    with_uncopied_notes_.insert(owner);
  }
}

std::optional<HostId> LiveLogs::on_obtained(HostId host, const Obtained& answer) {
  const auto owner = owner_by_delivery_.find(answer.id);
  if (owner == owner_by_delivery_.end() || !logs_.at(owner->second).delivery.take(host, answer)) {
    return std::nullopt;
  }
  with_news_.insert(owner->second);
  return owner->second;
}

void LiveLogs::on_gathered(const Gathered& gathered) {
  Log& log = logs_.at(gathered.owner);
  log.gathered = gathered.log;
  log.gathering = false;
  with_news_.insert(gathered.owner);
}

void LiveLogs::advance(bool may_gather) {
  for (const HostId owner : std::exchange(with_news_, {})) {
    Log& log = logs_.at(owner);
    copy(owner, log);
    if (log.copied.length >= log.once_copied) {
      recopying_.erase(owner);
    }
    if (log.copied.length >= log.noted_until) {
      with_uncopied_notes_.erase(owner);
    }
    if (!may_gather) {
      with_news_.insert(owner);
    } else if (!log.gathering && log.copied.length > log.gathered.length) {
      log.gathering = true;
      team_.io.gather({team_.epoch, owner, log.gathered.length, log.copied, epoch_from_});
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
    owner_by_delivery_.erase(std::exchange(log.delivery, {}).id());
  }
  if (!log.delivery.sent() && log.written.length > log.copied.length) {
    log.copying = log.written;
    if (log.partners.empty()) {
      log.partners = team_.partners_of(owner);
    }
    Shipment shipment;
    for (const HostId partner : log.partners) {
      shipment[partner] = {team_.want(log.copying, partner, {owner})};
    }
    log.delivery.send(team_, Obtain::Purpose::kLiveLog, shipment);
    owner_by_delivery_[log.delivery.id()] = owner;
  }
}

void LiveLogs::review_partners() {
  const Hosts keepers = team_.keepers();
  for (auto& [owner, log] : logs_) {
    const auto spread_with = [&, owner = owner](Hosts partners) {
      std::erase_if(partners, [&](HostId host) { return !keepers.contains(host); });
      partners.insert(owner);
      return spread_of(team_.roster, partners, team_.copies());
    };
    // One that still votes must go on copying, or it would take its shorter copy for a damaged one.
    const bool has_lost_some =
        std::erase_if(log.partners, [&](HostId host) {
          return !keepers.contains(host) && !team_.leaving.contains(host) && !team_.witnesses.contains(host);
        }) > 0;
    Hosts best = team_.partners_of(owner);
    const bool needs_more = spread_with(log.partners) < spread_with(best);
    if (needs_more) {
      log.partners.merge(best);
    }
    if (has_lost_some || needs_more) {
      log.once_asked = log.copying.length;
      log.once_copied = std::max(log.once_copied, log.copied.length);
      log.copied = {};
      log.delivery = {};
      with_news_.insert(owner);
      recopying_.insert(owner);
      on_noted(owner, log.noted_until);
    }
  }
}

bool LiveLogs::have_notes_gathered() const {
  return std::ranges::all_of(logs_,
                             [](const auto& log) { return log.second.gathered.length >= log.second.noted_until; });
}

LiveLogs::Lengths LiveLogs::written() const {
  Lengths lengths;
  for (const auto& [owner, log] : logs_) {
    lengths[owner] = log.written.length;
  }
  return lengths;
}

bool LiveLogs::have_secured(const Lengths& lengths) const {
  return std::ranges::all_of(lengths,
                             [this](const auto& each) { return logs_.at(each.first).gathered.length >= each.second; });
}

Hosts LiveLogs::keepers_of(HostId owner) const {
  Hosts keepers = logs_.at(owner).partners;
  keepers.insert(owner);
  return keepers;
}

std::map<std::string, Hosts> LiveLogs::keepers() const {
  std::map<std::string, Hosts> keepers;
  for (const auto& [owner, log] : logs_) {
    keepers[log.written.name] = keepers_of(owner);
  }
  return keepers;
}

Hosts LiveLogs::sole_keepers_of_one(const std::vector<StoredFile>& secured) const {
  for (const auto& [owner, log] : logs_) {
    const auto file = std::ranges::find(secured, log.written.name, &StoredFile::name);
    if (file != secured.end() && file->length > log.once_asked && !log.partners.empty()) {
      return keepers_of(owner);
    }
  }
  return {};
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

std::map<HostId, std::vector<StoredFile>> LiveLogs::secured_by_keeper() const {
  std::map<HostId, std::vector<StoredFile>> files;
  for (const auto& [owner, log] : logs_) {
    for (const HostId keeper : log.gathered.length > 0 ? keepers_of(owner) : Hosts{}) {
      files[keeper].push_back(log.gathered);
    }
  }
  return files;
}

}  // namespace simclock::cluster
