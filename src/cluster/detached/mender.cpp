#include "cluster/detached/mender.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/disk_reserve.h"
#include "base/hash.h"
#include "base/on_exit.h"
#include "cluster/agent/hosted_run.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/protocol/election.h"
#include "cluster/transport/mailbox.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// Runs that are going on need the disk more.
constexpr Duration kRestAfterChunk = 2ms;

struct Disturbed {};

// Every host works it out for itself, and must come to the same answer.
std::optional<HostId> host_for_one_more_copy(const StoredFile& file, const Hosts& holders, Hosts candidates,
                                             const Ledger& ledger, const std::vector<Contact>& contacts) {
  std::erase_if(candidates, [&](HostId host) { return holders.contains(host); });
  if (holders.size() >= ledger.wanted_copies || candidates.empty()) {
    return std::nullopt;
  }
  const auto rack_of = [&](HostId host) {
    return host < ledger.charter.hosts.size() ? ledger.charter.hosts[host].rack() : "";
  };
  const auto machine_of = [&](HostId host) { return contacts[host].facts.capacity.machine; };
  return std::ranges::max(candidates, {}, [&](HostId host) {
    return std::tuple(!rack_of(host).empty() && std::ranges::count(holders, rack_of(host), rack_of) == 0,
                      std::ranges::count(holders, machine_of(host), machine_of) == 0,
                      hash64(as_view(file.name + host_name(host))));
  });
}

// Returns whether the store now has a sound copy.
bool fetch_again(const StoredFile& file, const Hosts& sources, FileStore& store, RemoteFiles& remote,
                 const std::function<void()>& on_progress, const std::stop_token& stop) {
  const auto fetch_from = [&](HostId source) {
    try {
      return store.fetch(file, [&](uint64_t offset, const auto& on_chunk) {
        const auto take = [&](ByteView chunk) {
          on_progress();
          on_chunk(chunk);
        };
        return remote.read(source, {file.name, offset, file.length - offset}, take, stop);
      });
    } catch (const NetworkError&) {
      return false;
    }
  };
  return has_room(RoomFor::kSpare, store.folder(), file.length + file.length / 8) &&
         (std::ranges::any_of(sources, fetch_from) || store.mend(file));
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
    for (auto run = runs.begin(); run != runs.end() && !stop.stop_requested(); ++run) {
      try {
        mend_run(*run, stop);
      } catch (const Disturbed&) {
        continue;
      } catch (const std::exception& error) {
        agent_.log(fmt::format("cannot reread the files of run {}: {}", *run, error.what()));
      }
    }
  }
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
  // A coordinator may call, and begin on the same file, while this thread waits for a host or the disk.
  FileStore store(run_folder(agent_.data_folder(), run), kMendingSuffix);
  Hosts candidates = ledger.members();
  const auto is_lost = [&](HostId host) { return !votes.contains(host) || !votes.at(host).ledger().outcome; };
  const bool is_any_lost = std::erase_if(candidates, is_lost) > 0;
  // Where the warden can call a coordinator for that, the copies are better placed.
  if (is_any_lost && !is_of_other_build(store.folder()) && !lacking_quorum(ledger, votes)) {
    candidates.clear();
  }
  // A coordinator works on the same files.
  const auto on_progress = [&] {
    sleep_for(kRestAfterChunk, stop);
    if (stop.stop_requested() || agent_.has_coordinator(run)) {
      throw Disturbed{};
    }
  };
  RemoteFiles remote(site.address_book(), 1);
  for (const StoredFile& file : ledger.with_final_files({})) {
    Hosts holders = answering;
    std::erase_if(holders, [&](HostId host) { return !contacts[host].facts.inventory.contains(file.name); });
    const fs::path path = path_inside(store.folder(), file.name);
    store.remove(file.name + kMendingSuffix);  // A crash may have left it, and its parity.
    if (!stamp_of(path) && host_for_one_more_copy(file, holders, candidates, ledger, contacts) != seat.host) {
      continue;
    }
    on_progress();
    const OnExit tidy([&] {
      std::error_code ignored;
      fs::remove(path.string() + kMendingSuffix, ignored);
      drop_from_cache(path);
    });
    drop_from_cache(path);
    if (store.holds_final_file(file, on_progress)) {
      continue;
    }
    holders.erase(*seat.host);
    const bool is_made = fetch_again(file, holders, store, remote, on_progress, stop);
    is_made ? store.sync({file.name}) : void();
    agent_.log(fmt::format("{} {} of run {} again", is_made ? "made" : "cannot make", file.name, run));
  }
}

}  // namespace simclock::cluster
