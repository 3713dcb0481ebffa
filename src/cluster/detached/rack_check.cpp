#include "cluster/detached/rack_check.h"

#include <fmt/format.h>

#include "cluster/protocol/host_table.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {

RackCheck::RackCheck(const Onlooker& onlooker, bool is_named, Warn warn) : onlooker_(onlooker), warn_(std::move(warn)) {
  const std::vector<ListedHost>& hosts = onlooker.found().ledger().charter.hosts;
  const scenario::ClusterFile& file = onlooker.site().file();
  for (const auto& [line, news] : onlooker.found().answers()) {
    const uint64_t disk = news.seat.vote.disk;
    const std::optional<HostId> host = host_with_disk(hosts, disk);
    if (line >= file.hosts.size() || !host || hosts[*host].is_barred() || file.racks[line].empty() ||
        file.racks[line] == hosts[*host].rack()) {
      continue;
    }
    if (is_named && onlooker.site().has_moved(file.hosts[line], disk)) {
      moves_.push_back({HostRequest::Kind::kMove, file.hosts[line].text(), file.racks[line], disk});
      racks_before_[disk] = hosts[*host].rack();
    } else {
      warn_(describe_unheeded_rack(file.hosts[line], file.racks[line], hosts[*host].rack()));
    }
  }
}

void RackCheck::pass_on() {
  const std::optional<size_t> coordinator = onlooker_.found().coordinator();
  const AddressBook& hosts = onlooker_.hosts();
  const auto is_settled = [&](const HostRequest& move) {
    try {
      const auto answer = hear<HostAnswer>(*hosts.call(coordinator.value(), move, {}), {hosts.host_timeout});
      if (answer.kind == HostAnswer::Kind::kRefused) {
        warn_(answer.text);
      } else if (const std::string& before = racks_before_.at(move.disk);
                 answer.kind == HostAnswer::Kind::kDone && !before.empty()) {
        warn_(describe_new_rack(scenario::parse_host_address(move.host), before, move.rack));
      }
      return answer.kind == HostAnswer::Kind::kRefused || answer.kind == HostAnswer::Kind::kDone;
    } catch (const NetworkError&) {
      return false;
    }
  };
  if (coordinator) {
    std::erase_if(moves_, is_settled);
  }
}

void RackCheck::conclude() {
  for (const HostRequest& move : std::exchange(moves_, {})) {
    warn_(fmt::format("the run has not been told that {} is now in rack {}", move.host, move.rack));
  }
}

}  // namespace simclock::cluster
