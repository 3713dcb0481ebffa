#include "cluster/detached/warden.h"

#include <fmt/format.h>

#include "base/folders.h"
#include "cluster/agent/hosted_run.h"
#include "cluster/detached/custody_change.h"
#include "cluster/detached/deputy.h"
#include "cluster/transport/mailbox.h"

namespace simclock::cluster {
namespace {

constexpr Duration kRestBetweenRounds = 10s;
// A study leaves thousands of runs, and each deputy takes threads on every host.
constexpr Duration kRestAfterHandingOver = 2s;

}  // namespace

Warden::Warden(Agent& agent) : agent_(agent), thread_(std::bind_front(&Warden::watch, this)) {}

void Warden::watch(const std::stop_token& stop) {
  for (sleep_for(kRestBetweenRounds, stop); !stop.stop_requested(); sleep_for(kRestBetweenRounds, stop)) {
    std::map<std::string, Watched> earlier = std::exchange(by_run_, {});
    try {
      for (const std::string& run : agent_.stored_runs()) {
        by_run_[run] = std::move(earlier[run]);
      }
    } catch (const std::system_error&) {
      continue;  // Whoever needs the disk reports it.
    }
    for (auto& [run, watched] : by_run_) {
      try {
        WallClock::now() >= watched.next_look && !stop.stop_requested() ? look_at(run, watched, stop) : void();
      } catch (const std::exception& error) {
        agent_.log(fmt::format("cannot look after the files of run {}: {}", run, error.what()));
      }
    }
  }
}

void Warden::look_at(const std::string& run, Watched& watched, const std::stop_token& stop) {
  const std::filesystem::path folder = run_folder(agent_.data_folder(), run);
  if (list_folder(folder / kFilesFolder).empty()) {
    return;
  }
  const Seat seat = agent_.seat_in(run);
  const Charter& charter = seat.vote.ledger().charter;
  watched.next_look = WallClock::now() + kTimeoutsBetweenLooks * charter.settings.host_timeout;
  if (!seat.vote.ledger().outcome || seat.is_released || seat.is_given_up || agent_.is_draining()) {
    return;
  }
  Site site({agent_.key(), run, HostList{charter.hosts}.addresses(), charter.settings.host_timeout});
  const Canvass found = canvass_run(site, {}, stop);
  const Ledger& newest = found.ledger();
  const Electorate answering = voters_of(found.votes());
  Hosts missing;
  for (const auto& [host, disk] : newest.electorates.empty() ? Electorate{} : newest.electorates.back()) {
    if (!answering.contains(host) || answering.at(host) != disk) {
      missing.insert(host);
    }
  }
  const Hosts before = std::exchange(watched.missing, missing);
  std::erase_if(missing, [&](HostId host) { return !before.contains(host); });
  if (missing.empty() || !newest.outcome || newest.custody.is_with_hosts() || found.is_at_work() ||
      !found.has_quorum() || answering.size() < newest.wanted_copies || watched.tried == answering ||
      is_of_other_build(folder)) {
    return;
  }
  const auto decide = [&](const Ledger& ledger) {
    Custody next{Custody::Holder::kHosts, ledger.custody.term + 1, 0, calendar_time(), ledger.custody.last_word};
    return ledger.version == newest.version ? std::optional(std::move(next)) : std::nullopt;
  };
  const CustodyChange change{.coordinator = static_cast<uint32_t>(random_id()), .decide = decide, .gives_way = true};
  if (change.commit(site.address_book(), found, stop) == CustodyChange::Result::kCommitted) {
    watched.tried = answering;
    agent_.log(
        fmt::format("run {} has ended, and has lost {}, so its copies are made again", run, host_names(missing)));
    sleep_for(kRestAfterHandingOver, stop);
  }
}

}  // namespace simclock::cluster
