#include "cluster/detached/mender.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/agent/hosted_run.h"
#include "cluster/agent/rereading.h"
#include "cluster/coordinator/driving/copy_repair.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/protocol/election.h"
#include "cluster/store/sent_store.h"
#include "cluster/transport/mailbox.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// The other hosts reread theirs, so their word is taken.
Holders claims_of(const Hosts& hosts, const Ledger& ledger, const std::vector<ContentId>& sent,
                  const std::vector<Contact>& contacts) {
  Holders holders;
  for (const HostId host : hosts) {
    const Facts& facts = contacts[host].facts;
    for (const StoredFile& file : ledger.results()) {
      if (facts.inventory.contains(file.name) && facts.inventory.at(file.name) >= file.length) {
        holders[file.name].insert(host);
      }
    }
    facts.setup_checksum != 0 ? void(holders[kSetupFile].insert(host)) : void();
    for (const ContentId& id : sent) {
      holders[sent_file_name(id)].insert(host);
    }
  }
  return holders;
}

// Whether the copies on `others` are enough, and lie as far apart as they would with the one on `host`.
bool do_without(HostId host, const Hosts& others, const Ledger& ledger, const std::vector<Contact>& contacts) {
  std::set<uint64_t> disks;
  std::set<uint64_t> machines;
  std::set<std::string> racks;
  for (const HostId other : others) {
    disks.insert(contacts[other].facts.vote.disk);
    machines.insert(contacts[other].facts.capacity.machine);
    racks.insert(ledger.charter.hosts.at(other).rack());
  }
  disks.erase(contacts[host].facts.vote.disk);
  racks.erase("");
  const bool has_racks =
      std::ranges::any_of(ledger.charter.hosts, [](const auto& each) { return !each.rack().empty(); });
  return disks.size() >= ledger.wanted_copies &&
         (machines.size() >= ledger.wanted_copies || machines.contains(contacts[host].facts.capacity.machine)) &&
         (!has_racks || racks.size() >= ledger.wanted_copies || racks.contains(ledger.charter.hosts.at(host).rack()));
}

}  // namespace

Mender::Mender(Agent& agent) : agent_(agent), thread_(std::bind_front(&Mender::watch, this)) {}

void Mender::watch(const std::stop_token& stop) {
  for (sleep_for(kRestAtFirst, stop); !stop.stop_requested(); sleep_for(kRestBetweenRounds, stop)) {
    std::vector<std::string> runs;
    try {
      runs = agent_.stored_runs();
    } catch (const std::system_error&) {
      continue;  // Whoever needs the disk reports it.
    }
    sound_sent_files_.clear();
    for (auto run = runs.begin(); run != runs.end() && !stop.stop_requested(); ++run) {
      try {
        mend_run(*run, stop);
      } catch (const Agent::Disturbed&) {
        continue;
      } catch (const std::exception& error) {
        agent_.log(fmt::format("cannot reread the files of run {}: {}", *run, error.what()));
      }
    }
  }
}

SoundCopies Mender::reread(const fs::path& folder, const Ledger& ledger, const std::vector<ContentId>& sent,
                           const std::function<void()>& on_progress) {
  const auto stamp_of_sent = [&](const ContentId& id) { return stamp_of(folder / sent_file_name(id)); };
  CopyCheck request{.logs = ledger.results(), .has_ended = true};
  std::ranges::copy_if(sent, std::back_inserter(request.sent),
                       [&](const ContentId& id) { return !sound_sent_files_.contains(stamp_of_sent(id)); });
  SoundCopies sound = check_copies(request, folder, on_progress);
  for (const std::string& name : sound.names) {
    drop_from_cache(folder / name);
  }
  for (const ContentId& id : sent) {
    if (sound.names.contains(sent_file_name(id)) || std::ranges::count(request.sent, id) == 0) {
      sound.names.insert(sent_file_name(id));
      sound_sent_files_.insert(stamp_of_sent(id));
    }
  }
  sound_sent_files_.erase(std::nullopt);
  return sound;
}

void Mender::mend_run(const std::string& run, const std::stop_token& stop) {
  const Seat seat = agent_.seat_in(run);
  if (!seat.host || !seat.vote.ledger().outcome || seat.is_released || seat.is_given_up || agent_.is_draining()) {
    return;
  }
  const Charter& charter = seat.vote.ledger().charter;
  Site site({agent_.key(), run, HostList{charter.hosts}.addresses(), charter.settings.host_timeout});
  std::vector<Contact> contacts = site.survey_run();
  const Hosts answering = answering_hosts(contacts);
  const std::map<HostId, Vote> votes = votes_of(contacts);
  std::ranges::for_each(contacts, [](Contact& each) { each.channel.reset(); });
  const Ledger& ledger = site.ledger();
  if (!ledger.outcome || !votes.contains(*seat.host) || votes.at(*seat.host).disk != seat.vote.disk) {
    return;
  }
  const fs::path folder = run_folder(agent_.data_folder(), run);
  const auto on_progress = [&] {
    if (stop.stop_requested()) {
      throw Agent::Disturbed{};
    }
    agent_.give_way(run, true);
  };
  const std::optional<Setup> setup = decode_setup(read_if_there(folder / kSetupFile));
  const std::vector<ContentId> sent = setup ? sent_apart(setup->bundle) : std::vector<ContentId>{};
  Hosts others = answering;
  others.erase(*seat.host);
  Holders holders = claims_of(others, ledger, sent, contacts);
  for (const std::string& name : reread(folder, ledger, sent, on_progress).names) {
    holders[name].insert(*seat.host);
  }

  CopyRepair repair(ledger, site.address_book(), contacts, answering);
  repair.make_unhurried(stop);
  const bool is_any_lost = repair.candidates() != ledger.members();
  // Where the warden can call a coordinator for that, the copies are better placed.
  if (is_any_lost && !is_of_other_build(folder) && !lacking_quorum(ledger, votes)) {
    repair.place_no_copies();
  }
  for (const auto& [name, hosts] : repair.repair(sent, holders)) {
    agent_.log(fmt::format("{} of run {} is made again on {}", name, run, host_names(hosts)));
  }
  for (const StoredFile& file : ledger.results()) {
    if (holders[file.name].size() < std::min<size_t>(ledger.wanted_copies, ledger.members().size())) {
      agent_.log(fmt::format("cannot make {} of run {} again", file.name, run));
    }
  }

  // A host relies only on those of a lower rank, so no two rely on each other.
  for (const StoredFile& file : is_any_lost ? std::vector<StoredFile>{} : ledger.with_final_files({})) {
    Hosts lower = holders[file.name];
    const bool is_here = lower.contains(*seat.host);
    std::erase_if(lower, [&](HostId host) {
      return !repair.candidates().contains(host) || rank_for_copy(file, host) >= rank_for_copy(file, *seat.host);
    });
    if (is_here && do_without(*seat.host, lower, ledger, contacts) &&
        do_without(*seat.host, repair.prove(file, lower), ledger, contacts) &&
        agent_.seat_in(run).vote.promised == seat.vote.promised) {
      on_progress();
      FileStore(folder).remove(file.name);
      agent_.log(fmt::format("removed a spare copy of {} of run {}", file.name, run));
    }
  }
}

}  // namespace simclock::cluster
