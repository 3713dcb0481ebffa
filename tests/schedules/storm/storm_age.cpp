// The Storm's part that does what only a long run meets: hosts that never return, and records that leave the hosts.

#include <fmt/format.h>

#include "cluster/detached/freeing.h"
#include "schedules/storm/storm.h"

namespace simclock::schedules {

// Nobody drains it. It is replaced, or stays away for longer than the run waits.
void Storm::abandon_host() {
  const HostId host = pick_host();
  trouble(host);
  schedule_.crash(host);
  if (hosts_.size() < kMostHosts && random_.chance(0.85)) {
    schedule_.run_up_to(3s);
    add_host(buy_host(host));
    schedule_.run_until([this] { return running({Verb::kAdd}).empty(); }, 3s);
  } else if (!is_ending()) {
    const Instant gate = std::exchange(guests_.gate, guests_.end() - 3 * records::kInterval);
    schedule_.run_for(62s);
    guests_.gate = gate;
  }
}

// From then on, each command gets a copy of what the last such folder had synced.
void Storm::free_hosts() {
  using enum Verb;
  const std::vector<Command*> coordinators = running({kCoordinate});
  // Their folders might be left behind, and would then rightly be refused.
  if (audit_.may_fork || coordinators.size() > 1 || !running({kFree, kAttach, kCollect, kDetach, kRefused}).empty()) {
    return;
  }
  ++disturbances_;
  stays_at_home_ = false;
  const auto body = [number = archives_ % 3](const Invocation& invocation) {
    world().machine().memory.put("/proc/sys/kernel/hostname", fmt::format("archive{}\n", number));
    cluster::free_hosts(invocation, kRun);
    return Summary{.status = "done"};
  };
  Machine* desk = !coordinators.empty() && random_.chance(0.4) ? &coordinators.front()->machine : nullptr;
  give(kFree, desk, body, [this](const Summary& summary) {
    if (summary.status != "done") {
      EXPECT_TRUE(!is_undisturbed() || is_ending() || may_be_halted()) << "`free` fails: " << summary.reason;
      return;
    }
    ++archives_;
    archive_.clear();
    const Disk& disk = world_.machine().disk;
    for (const auto& [name, file] : disk.files_under(kResults)) {
      if (const std::string path = fmt::format("{}/{}", kResults, name);
          const Disk::File synced = disk.find_synced(path)) {
        archive_[path] = synced->synced_bytes;
      }
      // The audit reads the output before any command could write it again.
      if (name.starts_with("guests/")) {
        archive_[fmt::format("{}/{}", kResults, name)] = file->bytes;
      }
    }
    // Each desk's folder is to count as an archive that it has filled itself.
    std::erase_if(archive_, [](const auto& file) { return file.first.find("/records/archive-") != std::string::npos; });
  });
  if (random_.chance(0.7)) {
    schedule_.run_until([this] { return running({kFree}).empty(); }, 5s);
  }
}

Machine* Storm::desk_with_archive() {
  if (archive_.empty()) {
    return nullptr;
  }
  Machine& desk = world_.add_machine(fmt::format("desk{}", schedule_.commands.size()));
  for (const auto& [path, bytes] : archive_) {
    desk.disk.put(path, bytes);
  }
  return &desk;
}

}  // namespace simclock::schedules
