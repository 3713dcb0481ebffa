#include "cluster/detached/host_change.h"
#include "cluster/coordinator/commands/existing_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/folder_lock.h"
#include "cluster/detached/canvass.h"
#include "cluster/protocol/leader.h"
#include "cluster/results/results_folder.h"
#include "cluster/transport/address_book.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToAnswer = 5s;
constexpr Duration kAskEvery = 100ms;

// As the run's own command has started them.
AddressBook local_hosts(const std::vector<HostEntry>& entries, const std::string& run) {
  std::optional<Key> key;
  std::vector<HostAddress> addresses;
  for (const HostEntry& entry : entries) {
    if (entry.state == "member") {
      addresses.push_back(scenario::parse_host_address(entry.address));
      key = key ? key : LocalAgents::key_of(entry.pid);
    }
  }
  if (!key) {
    throw InputError(fmt::format("run {} is not running", run));
  }
  return {*key, run, addresses, kTimeToAnswer};
}

// Every host that the folder knows of may be switched off next. A command that has the folder keeps the list itself,
// but may be held up by a silent host.
void leave_hints(const ResultsFolder& folder, const Site& site) {
  const Hosts members = site.ledger().members();
  const auto lists_them = [&] {
    return std::ranges::all_of(members, [&, listed = folder.hosts()](HostId host) {
      return std::ranges::count(listed, site.ledger().charter.hosts[host].address.text(), &HostEntry::address) > 0;
    });
  };
  const WallTime limit = WallClock::now() + time_to_await_coordinator(0s);
  while (is_locked(folder.path()) && !lists_them() && WallClock::now() < limit) {
    std::this_thread::sleep_for(kAskEvery);
  }
  // Another `free` or `hosts` may be doing the same.
  const auto lock = is_locked(folder.path()) ? std::nullopt : FolderLock::take(folder.path(), kAskEvery);
  if (!lock) {
    return;
  }
  std::vector<HostEntry> entries = folder.hosts();
  for (HostId host = 0; HostEntry & found : site.host_entries({site.ledger().charter.hosts})) {
    entries.resize(std::max<size_t>(entries.size(), host + 1));
    found.state = members.contains(host) ? "member" : found.state;
    found.data_dir = entries[host].data_dir;
    entries[host++] = std::move(found);
  }
  folder.write(entries);
}

// Takes from `positions` each host that has no coordinator to pass it to.
HostAnswer ask_any(const AddressBook& hosts, std::deque<size_t>& positions, const HostRequest& request) {
  for (; !positions.empty(); positions.pop_front()) {
    try {
      auto answer = hear<HostAnswer>(*hosts.call(positions.front(), request, {}), {kTimeToAnswer});
      if (answer.is_from_coordinator()) {
        return answer;
      }
    } catch (const NetworkError&) {
      continue;
    }
  }
  return {HostAnswer::Kind::kNoCoordinator};
}

// Some may be cut off from the coordinator, and all wait for one that is paused. So a few are tried at a time.
std::deque<size_t> some_at_work(const Canvass& found) {
  constexpr size_t kFew = 3;
  std::deque<size_t> positions;
  for (const auto& [position, news] : found.answers()) {
    if (news.seat.is_at_work) {
      positions.push_back(position);
    }
  }
  std::ranges::shuffle(positions, std::minstd_rand(random_id()));
  positions.resize(std::min(positions.size(), kFew));
  return positions;
}

}  // namespace

std::string change_hosts(const fs::path& results, const fs::path& cluster_file, const std::string& run,
                         const HostRequest& request) {
  const ResultsFolder folder(results);
  const auto summary = [&] { return folder.summary().value_or(Summary{.run = run, .status = "running"}); };
  const Summary first = summary();
  if (!folder.summary() && (run.empty() || cluster_file.empty())) {
    throw InputError(fmt::format("{} holds no run: it has no summary.json", results.string()));
  }
  if (!run.empty() && run != first.run) {
    throw InputError(fmt::format("{} holds another run, {}", results.string(), first.run));
  }
  const fs::path file = cluster_file_for({.results = results, .cluster_file = cluster_file}, first);
  Site site = file.empty() ? Site(local_hosts(folder.hosts(), first.run)) : Site(file, results, 0, first.run);
  std::deque<size_t> positions{0};
  HindranceWatch hindrances;
  for (WallTime heard = WallClock::now();; std::this_thread::sleep_for(kAskEvery)) {
    const WallTime asked = WallClock::now();
    const HostAnswer answer = ask_any(site.address_book(), positions, request);
    if (answer.kind == HostAnswer::Kind::kDone) {
      // A folder whose `resume` has failed, or was taken over, is not marked as detached.
      if (first.detached || (!first.cluster_file.empty() && !is_locked(folder.path()))) {
        canvass_run(site, {});
        leave_hints(folder, site);
      }
      return answer.text;
    }
    if (answer.kind == HostAnswer::Kind::kRefused) {
      throw InputError(answer.text);
    }
    if (answer.is_from_coordinator()) {
      heard = WallClock::now();
      continue;
    }
    const Canvass found = canvass_run(site, {.wants_coordinator = true});
    positions = some_at_work(found);
    const Ledger& ledger = found.ledger();
    const bool is_running = ledger.custody.is_with_hosts() || found.is_at_work() ||
                            (ledger.custody.holder == Custody::Holder::kCommand && summary().status == "running");
    if (!is_running || ledger.outcome) {
      throw std::runtime_error(fmt::format("run {} is no longer running", first.run));
    }
    // It may be a host that has moved, and that the others are waiting for.
    if (request.kind == HostRequest::Kind::kAdd && ledger.custody.is_with_hosts() && !found.is_at_work()) {
      add_addresses(site.address_book().addresses, {scenario::parse_host_address(request.host)});
    }
    const Duration timeout =
        ledger.custody.is_with_hosts() || found.is_at_work() ? ledger.charter.settings.host_timeout : 0s;
    if (std::max<Duration>(asked - heard, hindrances.note(found)) > time_to_await_coordinator(timeout)) {
      throw std::runtime_error(found.hindrance().value_or(
          fmt::format("run {} is no longer running, or its coordinator cannot be reached", first.run)));
    }
  }
}

}  // namespace simclock::cluster
