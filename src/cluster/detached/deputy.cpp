#include "cluster/detached/deputy.h"

#include "base/cause.h"
#include "base/on_exit.h"
#include "cluster/coordinator/commands/commands.h"
#include "cluster/detached/tries_file.h"

namespace simclock::cluster {

Duration calendar_time() { return std::chrono::system_clock::now().time_since_epoch(); }

Deputy::Deputy(std::filesystem::path folder, AddressBook hosts, const Ledger& newest, const Setbacks& if_it_dies)
    : folder_(std::move(folder)),
      began_(newest.custody.began),
      host_timeout_(newest.charter.settings.host_timeout),
      result_(std::async(std::launch::async, &Deputy::coordinate, this, std::move(hosts),
                         newest.version.epoch.number == newest.custody.since, if_it_dies)) {}

Summary Deputy::coordinate(const AddressBook& hosts, bool is_handed_over, const Setbacks& if_it_dies) try {
  const OnExit returned([this] { strike_try(folder_.parent_path()); });
  note_try(folder_.parent_path(), if_it_dies);
  // `attach` copies the list, and it may be that folder's only way to the run. An earlier deputy's is out of date.
  ResultsFolder(folder_).remove_hosts();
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
  Summary summary = resume_run(invocation, {.run = hosts.run, .is_by_deputy = true, .is_handed_over = is_handed_over});
  const ResultsFolder folder(folder_);
  note(folder.last_progress(), summary);
  Usage usage = folder.usage();
  usage.guests.clear();
  const std::scoped_lock lock(mutex_);
  bulletin_.usage = to_json_text(usage, -1);
  return summary;
} catch (const std::exception& error) {
  return {.status = "failed", .reason = cause_in(error), .remedy = Remedy::kOtherCoordinator};
}

void Deputy::note(ProgressLine line, Summary summary) {
  stirred_at_ = WallClock::now();
  line.wall_seconds = in_seconds(calendar_time() - began_);
  describe_wall_time(summary, line.wall_seconds);
  summary.events.clear();
  summary.corrupted.clear();
  const std::vector<HostEntry> hosts = ResultsFolder(folder_).hosts();
  Bulletin bulletin{to_json_text(summary, -1), hosts.empty() ? "" : to_json_text(hosts, -1), to_json_text(line, -1)};
  const std::scoped_lock lock(mutex_);
  bulletin_ = std::move(bulletin);
}

Bulletin Deputy::bulletin() const {
  const std::scoped_lock lock(mutex_);
  return bulletin_;
}

bool Deputy::hangs() const { return WallClock::now() > stirred_at_.load() + kTimeoutsOfSilence * host_timeout_; }

std::optional<Summary> Deputy::result() const {
  return result_.wait_for(0s) == std::future_status::ready ? std::optional(result_.get()) : std::nullopt;
}

}  // namespace simclock::cluster
