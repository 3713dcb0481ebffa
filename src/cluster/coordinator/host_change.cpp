#include "cluster/coordinator/host_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "cluster/coordinator/local_agents.h"
#include "cluster/results/results_folder.h"
#include "cluster/transport/address_book.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToAnswer = 5s;
constexpr Duration kAskEvery = 100ms;
// For a coordinator that is starting, or taking over from one that was lost.
constexpr Duration kTimeToAwaitCoordinator = 15s;

AddressBook find_hosts(const std::vector<HostEntry>& entries, const fs::path& cluster_file, const std::string& run) {
  const auto file = cluster_file.empty() ? scenario::ClusterFile{} : scenario::load_cluster_file(cluster_file);
  std::optional<Key> key = cluster_file.empty() ? std::nullopt : std::optional(Key::load(file.key_file));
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
  addresses.insert(addresses.end(), file.hosts.begin(), file.hosts.end());
  return {*key, run, addresses, kTimeToAnswer};
}

// Begins with `host`, and leaves it at the one that had a coordinator.
HostAnswer ask_any(const AddressBook& hosts, HostId& host, const HostRequest& request) {
  for (size_t tries = 0; tries < hosts.addresses.size(); ++tries, host = (host + 1) % hosts.addresses.size()) {
    try {
      auto answer = hear<HostAnswer>(*hosts.call(host, request, {}), {kTimeToAnswer});
      if (answer.kind != HostAnswer::Kind::kNoCoordinator) {
        return answer;
      }
    } catch (const NetworkError&) {
      continue;
    }
  }
  return {HostAnswer::Kind::kNoCoordinator};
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
  const AddressBook hosts =
      find_hosts(folder.hosts(), cluster_file.empty() ? fs::path(first.cluster_file) : cluster_file, first.run);
  HostId host = 0;
  for (WallTime heard = WallClock::now();; std::this_thread::sleep_for(kAskEvery)) {
    const HostAnswer answer = ask_any(hosts, host, request);
    switch (answer.kind) {
      case HostAnswer::Kind::kDone:
        return answer.text;
      case HostAnswer::Kind::kRefused:
        throw InputError(answer.text);
      case HostAnswer::Kind::kUnderWay:
        heard = WallClock::now();
        // An answer without an id is the agent's own. It may be cut off from the coordinator.
        host = (host + (answer.id == 0 ? 1 : 0)) % hosts.addresses.size();
        break;
      case HostAnswer::Kind::kNoCoordinator:
        if (summary().status != "running" || WallClock::now() > heard + kTimeToAwaitCoordinator) {
          throw std::runtime_error(
              fmt::format("run {} is no longer running, or its hosts cannot be reached", first.run));
        }
    }
  }
}

}  // namespace simclock::cluster
