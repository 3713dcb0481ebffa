#include "cluster/detached/deputy.h"

#include "cluster/coordinator/commands.h"
#include "records/store/folder_tree.h"

namespace simclock::cluster {

Duration calendar_time() { return std::chrono::system_clock::now().time_since_epoch(); }

std::vector<HostAddress> addresses_of(const std::vector<HostEntry>& hosts) {
  std::vector<HostAddress> addresses;
  for (const HostEntry& host : hosts) {
    if (!host.address.empty()) {
      addresses.push_back(scenario::parse_host_address(host.address));
    }
  }
  return addresses;
}

Deputy::Deputy(std::filesystem::path folder, AddressBook hosts, Duration began, bool is_handed_over)
    : folder_(std::move(folder)),
      began_(began),
      result_(std::async(std::launch::async, &Deputy::coordinate, this, std::move(hosts), is_handed_over)) {}

Summary Deputy::coordinate(const AddressBook& hosts, bool is_handed_over) try {
  const Invocation invocation{.results = folder_,
                              .cluster_file = folder_,
                              .observer = {std::bind_front(&Deputy::note, this), [](const std::string&) {}},
                              .interrupts =
                                  [this] {
                                    stirred_at_ = WallClock::now();
                                    return interrupts_.load();
                                  },
                              .began = WallClock::now(),
                              .hosts = hosts};
  Summary summary = resume_run(invocation, {.run = hosts.run, .is_handed_over = is_handed_over});
  // However its own folder was spoilt, the error names the file. That is no fault of the run.
  if (!summary.ended && summary.reason.find(folder_.native()) != std::string::npos) {
    summary.another_may_succeed = true;
    records::remove_tree(folder_);
    return summary;
  }
  const ResultsFolder folder(folder_);
  note(folder.last_progress(), summary);
  Usage usage = folder.usage();
  usage.guests.clear();
  const std::scoped_lock lock(mutex_);
  bulletin_.usage = to_json_text(usage, -1);
  return summary;
} catch (const std::exception& error) {
  return {.status = "failed", .reason = error.what(), .another_may_succeed = true};
}

void Deputy::note(ProgressLine line, Summary summary) {
  stirred_at_ = WallClock::now();
  line.wall_seconds = in_seconds(calendar_time() - began_);
  describe_wall_time(summary, line.wall_seconds);
  summary.events.clear();
  summary.corrupted.clear();
  std::vector<HostEntry> hosts = ResultsFolder(folder_).hosts();
  Bulletin bulletin{to_json_text(summary, -1), to_json_text(hosts, -1), to_json_text(line, -1)};
  const std::scoped_lock lock(mutex_);
  bulletin_ = std::move(bulletin);
  hosts_ = std::move(hosts);
}

Bulletin Deputy::bulletin() const {
  const std::scoped_lock lock(mutex_);
  return bulletin_;
}

std::vector<HostAddress> Deputy::addresses() const {
  const std::scoped_lock lock(mutex_);
  return addresses_of(hosts_);
}

bool Deputy::has_drained(const HostAddress& host) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(hosts_, host.text(), &HostEntry::address);
  return entry != hosts_.end() && entry->state == "drained";
}

std::optional<Summary> Deputy::result() const {
  return result_.wait_for(0s) == std::future_status::ready ? std::optional(result_.get()) : std::nullopt;
}

}  // namespace simclock::cluster
