#include "cluster/coordinator/driving/copy_repair.h"

#include <algorithm>
#include <mutex>

#include "base/hash.h"
#include "base/parallel.h"
#include "cluster/protocol/lineage.h"
#include "cluster/store/sent_store.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {

uint64_t rank_for_copy(const StoredFile& file, HostId host) { return hash64(as_view(file.name + host_name(host))); }

CopyRepair::CopyRepair(const Ledger& ledger, const AddressBook& hosts, const std::vector<Contact>& contacts,
                       Hosts answering)
    : ledger_(ledger), hosts_(hosts), contacts_(contacts), answering_(std::move(answering)) {
  for (const HostId host : ledger.members()) {
    if (answering_.contains(host) && contacts[host].facts.vote.ledger().outcome &&
        !is_of_other_history(contacts[host].facts.vote, ledger)) {
      candidates_.insert(host);
    }
  }
}

std::vector<CopyRepair::Need> CopyRepair::list_needs(const std::vector<ContentId>& sent, const Holders& holders) const {
  const auto length_on = [&](HostId host, const std::string& name) {
    const Inventory& inventory = contacts_[host].facts.inventory;
    return inventory.contains(name) ? inventory.at(name) : 0;
  };
  // First, since a host knows its large files by it.
  std::vector<Need> needs{{{kSetupFile}, candidates_, answering_}};
  const auto with_setup = holders.find(kSetupFile);
  for (const HostId host :
       with_setup == holders.end() || with_setup->second.empty() ? answering_ : with_setup->second) {
    needs.front().file.length = std::max(needs.front().file.length, length_on(host, kSetupFile));
  }
  for (const ContentId& id : sent) {
    needs.push_back({{sent_file_name(id), id.size}, candidates_, answering_});
  }
  for (const StoredFile& file : ledger_.results()) {
    Need& need = needs.emplace_back(Need{file});
    for (const HostId host : answering_) {
      // A part of a log may be what an earlier partner was left with.
      const uint64_t length = length_on(host, file.name);
      if (length >= file.length || (length > 0 && is_final_file(file.name))) {
        need.sources.insert(host);
        candidates_.contains(host) ? void(need.keepers.insert(host)) : void();
      }
    }
  }
  return needs;
}

// Hosts that do this at the same time must come to the same answer.
Hosts CopyRepair::choose_makers(const Need& need, const Hosts& sound) const {
  const auto untried = [&](Hosts hosts) {
    std::erase_if(hosts, [&](HostId host) {
      return sound.contains(host) || need.tried.contains(host) || !candidates_.contains(host);
    });
    return hosts;
  };
  const Hosts others = untried(candidates_);
  // Each try at a file that is beyond mending reads all its copies again.
  const bool is_hopeless = sound.empty() && (need.sources.empty() || need.tried.size() > need.keepers.size());
  if (Hosts keepers = untried(need.keepers);
      !keepers.empty() || !places_copies_ || sound.size() >= ledger_.wanted_copies || others.empty() || is_hopeless) {
    return keepers;
  }
  const auto rack_of = [&](HostId host) {
    return host < ledger_.charter.hosts.size() ? ledger_.charter.hosts[host].rack() : "";
  };
  const auto machine_of = [&](HostId host) { return contacts_[host].facts.capacity.machine; };
  return {std::ranges::max(others, {}, [&](HostId host) {
    return std::tuple(!rack_of(host).empty() && std::ranges::count(sound, rack_of(host), rack_of) == 0,
                      std::ranges::count(sound, machine_of(host), machine_of) == 0,
                      contacts_[host].facts.inventory.contains(need.file.name), rank_for_copy(need.file, host));
  })};
}

std::map<HostId, SoundCopies> CopyRepair::send(const Orders& orders) const {
  const std::vector<Orders::value_type> all(orders.begin(), orders.end());
  const std::stop_token stop = stop_.value_or(std::stop_token{});
  std::mutex mutex;
  std::map<HostId, SoundCopies> answers;
  in_parallel(all.size(), all.size(), [&](size_t item, size_t) {
    const auto& [host, files] = all[item];
    try {
      const MendCall call{files, hosts_.addresses, stop_.has_value()};
      auto answer = hear<SoundCopies>(*hosts_.call(host, call, stop), {hosts_.host_timeout, stop});
      const std::scoped_lock lock(mutex);
      answers.emplace(host, std::move(answer));
    } catch (const NetworkError&) {
      // Like a host that never answered.
    }
  });
  return answers;
}

Holders CopyRepair::repair(const std::vector<ContentId>& sent, Holders& holders) {
  // A coordinator does the same, and works on the same files.
  if (std::ranges::any_of(contacts_, [](const Contact& each) { return each.facts.is_at_work; })) {
    return {};
  }
  std::vector<Need> needs = list_needs(sent, holders);
  Holders made;
  while (true) {
    Orders orders;
    for (Need& need : needs) {
      const Hosts& sound = holders[need.file.name];
      std::vector<HostId> sources(sound.begin(), sound.end());
      std::ranges::set_difference(need.sources, sound, std::back_inserter(sources));
      for (const HostId host : choose_makers(need, sound)) {
        need.tried.insert(host);
        orders[host].push_back({need.file, sources});
      }
    }
    if (orders.empty()) {
      return made;
    }
    const std::map<HostId, SoundCopies> answers = send(orders);
    std::erase_if(candidates_, [&](HostId host) { return orders.contains(host) && !answers.contains(host); });
    for (const auto& [host, answer] : answers) {
      for (const std::string& name : answer.names) {
        holders[name].insert(host);
        made[name].insert(host);
      }
    }
  }
}

Hosts CopyRepair::prove(const StoredFile& file, const Hosts& hosts) const {
  Orders orders;
  for (const HostId host : hosts) {
    orders[host].push_back({file});
  }
  Hosts proven;
  for (const auto& [host, answer] : send(orders)) {
    answer.names.contains(file.name) ? void(proven.insert(host)) : void();
  }
  return proven;
}

}  // namespace simclock::cluster
