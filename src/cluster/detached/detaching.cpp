#include "cluster/detached/detaching.h"

#include <fmt/format.h>

#include <thread>

#include "base/error.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/commands/follower.h"
#include "cluster/coordinator/resuming/history_choice.h"
#include "cluster/detached/deputy.h"
#include "cluster/detached/onlooker.h"
#include "cluster/detached/rack_check.h"
#include "cluster/protocol/leader.h"

namespace simclock::cluster {
namespace {

constexpr Duration kLookEvery = 100ms;
// One that gives nothing may have read the whole folder.
constexpr int kRestPerGatheringInVain = 4;
constexpr Duration kLeastRest = 500ms;
constexpr const char* kStillLeft = ". The run is still left to its hosts, and goes on by itself once it can";

// What only a coordinator knows. All else in the summary describes the folder.
void take_over_account(Summary& summary, const std::string& json, bool is_last_word) {
  if (json.empty()) {
    return;
  }
  const auto told = from_json_text<Summary>(json, "the coordinator's summary");
  // One coordinator's end is not the run's, until a ledger says so.
  if (is_last_word && !told.ended) {
    summary.end_as(told.ending());
  }
  for (const std::string& finding : told.rechecked) {
    add_finding(summary, finding);
  }
  for (const std::string& warning : told.warnings) {
    add_warning(summary, warning);
  }
  if (told.epoch >= summary.epoch) {
    summary.epoch = told.epoch;
    summary.hosts = told.hosts;
    summary.duration_ns = told.duration_ns;
    summary.checkpoint_ns = std::max(summary.checkpoint_ns, told.checkpoint_ns);
    summary.copies = told.copies;
    summary.machines_with_copies = told.machines_with_copies;
    summary.messages_between_hosts = std::max(summary.messages_between_hosts, told.messages_between_hosts);
    summary.recoveries = told.recoveries;
    describe_wall_time(summary, std::max(summary.wall_seconds, told.wall_seconds));
  }
}

// Keeps a results folder as if the run's coordinator were writing to it.
class Mirror {
 public:
  Mirror(ResultsFolder& folder, Summary summary, const Invocation& invocation)
      : folder_(folder), summary_(std::move(summary)), invocation_(invocation), last_line_(folder.last_progress()) {
    summary_.end_as({"running"});
    summary_.detached = true;
    folder_.write(summary_);
  }

  // `note` serves if the bulletin has no progress.
  void show(const Bulletin& bulletin, const std::string& coordinator, const std::string& note) {
    take_over_account(summary_, bulletin.summary, coordinator.empty());
    if (may_lack_records_) {
      describe_lack_of_copies(summary_);
    }
    if (std::exchange(summary_.coordinator, coordinator) != coordinator && !coordinator.empty()) {
      invocation_.observer.on_news(coordinator + " coordinates the run");
      folder_.write(summary_);
    }
    if (!bulletin.hosts.empty() && std::exchange(hosts_, bulletin.hosts) != bulletin.hosts) {
      folder_.write(from_json_text<std::vector<HostEntry>>(hosts_, "the coordinator's hosts"));
    }
    ProgressLine line = last_line_;
    line.activity = "recovering";
    line.note = note;
    line.wall_seconds += in_seconds(WallClock::now() - std::exchange(shown_at_, WallClock::now()));
    if (!bulletin.progress.empty()) {
      line = from_json_text<ProgressLine>(bulletin.progress, "the coordinator's progress");
    }
    // Later commands take this for what the folder has. All the rest is collected straight after the last word.
    if (!coordinator.empty()) {
      line.saved_until_ns = summary_.saved_until_ns;
      line.virtual_ns = std::max(line.virtual_ns, line.saved_until_ns);
    }
    line.wall_seconds = std::max(line.wall_seconds, last_line_.wall_seconds);
    line.virtual_ns = std::max(line.virtual_ns, last_line_.virtual_ns);
    line.saved_until_ns = std::max(line.saved_until_ns, last_line_.saved_until_ns);
    line.packets = std::max(line.packets, last_line_.packets);
    line.wall_time = {};  // Lines may be missed or seen twice, so these would not add up.
    folder_.append(last_line_ = line);
    invocation_.observer.on_progress(line, summary_);
  }

  // For while no coordinator tells of its progress.
  void note_clock(Instant reached) {
    last_line_.virtual_ns = std::max(last_line_.virtual_ns, to_ns(reached));
    last_line_.saved_until_ns = std::max(last_line_.saved_until_ns, summary_.saved_until_ns);
  }

  void keep_gathering(const AddressBook& hosts) {
    if (gathering_.valid() && gathering_.wait_for(0s) == std::future_status::ready) {
      const int64_t before = gathered_at_ns_;
      take_gathered();
      const Duration in_vain = gathered_at_ns_ > before ? 0s : WallClock::now() - began_gathering_;
      next_gathering_ = WallClock::now() + std::max(kLeastRest, kRestPerGatheringInVain * in_vain);
      folder_.write(summary_);
    } else if (!gathering_.valid() && WallClock::now() > next_gathering_ && last_line_.virtual_ns > gathered_at_ns_) {
      began_gathering_ = WallClock::now();
      gathering_ =
          std::async(std::launch::async, &Follower::gather, &follower_, hosts, summary_, stopping_.get_token());
    }
  }

  void warn(const std::string& warning) {
    add_warning(summary_, warning);
    invocation_.observer.on_news(warning);
    folder_.write(summary_);
  }

  Summary finish() {
    stopping_.request_stop();
    if (gathering_.valid()) {
      take_gathered();
    }
    followed_ = follower_.finish();
    return summary_;
  }
  [[nodiscard]] const FolderLogs::Mark& followed() const { return followed_; }

 private:
  void take_gathered() try {
    if (const std::optional<Shown> shown = gathering_.get()) {
      describe_shown(summary_, *shown);
      gathered_at_ns_ = to_ns(shown->until);
      may_lack_records_ = has_warned_ = false;
    }
  } catch (const HostsLackRecords& finding) {
    may_lack_records_ = true;
    describe_lack_of_copies(summary_);
    if (!std::exchange(has_warned_, true)) {
      add_finding(summary_, finding.what());
      invocation_.observer.on_news(finding.what());
    }
  }

  ResultsFolder& folder_;
  Summary summary_;
  const Invocation& invocation_;
  ProgressLine last_line_;
  WallTime shown_at_ = WallClock::now();
  std::string hosts_;
  // The coordinator counts the copies of its own history, and knows nothing of the folder's.
  bool may_lack_records_ = summary_.copies == 1;
  bool has_warned_ = false;
  int64_t gathered_at_ns_ = 0;
  WallTime began_gathering_;
  WallTime next_gathering_;
  Follower follower_{folder_.path()};
  FolderLogs::Mark followed_;
  std::stop_source stopping_;
  std::future<std::optional<Shown>> gathering_;
};

// Nothing before this shows that the hosts can call each other.
void await_deputy(Onlooker& onlooker) {
  for (onlooker.look_at_all();
       onlooker.custody().is_with_hosts() && onlooker.has_quorum() && !onlooker.found().coordinator();
       onlooker.look_at_all()) {
    if (onlooker.has_given_up()) {
      throw std::runtime_error(onlooker.describe_standstill() + kStillLeft);
    }
    std::this_thread::sleep_for(kLookEvery);
  }
}

// `summary` is the last of this command's coordinator. Throws unless a quorum has the ledger that says so.
void leave_to_hosts(Onlooker& onlooker, const Summary& summary) {
  Custody next{.holder = summary.ended ? Custody::Holder::kNobody : Custody::Holder::kHosts,
               .began = calendar_time() - std::chrono::duration_cast<Duration>(summary.wall_seconds * 1s)};
  const CustodyChange change{summary.coordinator_id,
                             [&](const Ledger& ledger) -> std::optional<Custody> {
                               if (ledger.version.epoch.coordinator != summary.coordinator_id) {
                                 return std::nullopt;
                               }
                               next.term = next.term > 0 ? next.term : ledger.custody.term + 1;
                               return next;
                             },
                             false, true};
  for (; !onlooker.has_given_up(); std::this_thread::sleep_for(kLookEvery), onlooker.look_at_all()) {
    // The hosts may have acted on an earlier try whose answers were lost.
    if (next.term > 0 && onlooker.custody().began == next.began && onlooker.found().is_custody_settled()) {
      return;
    }
    const CustodyChange::Result result = onlooker.commit(change);
    if (result == CustodyChange::Result::kCommitted) {
      return;
    }
    if (result == CustodyChange::Result::kDeclined && onlooker.custody().began != next.began) {
      throw std::runtime_error("another coordinator has taken over the run");
    }
  }
  throw NoQuorum(onlooker.describe_standstill());
}

}  // namespace

Summary detach_run(Invocation invocation, const std::function<Summary(const Invocation&)>& coordinate) {
  bool has_committed = false;
  bool may_leave = false;
  const std::function<int()> by_user = invocation.interrupts;
  invocation.observer.on_commit = [&] { has_committed = true; };
  invocation.observer.on_repaired = [&] { may_leave = true; };
  invocation.interrupts = [&] { return may_leave && by_user() == 0 ? kInterruptsToEndAtOnce : by_user(); };
  Summary summary = coordinate(invocation);
  // One that has ended by now counts as detached too, so that `attach` finds it from anywhere.
  if (!has_committed || (!summary.ended && (summary.status != "interrupted" || by_user() > 0))) {
    return summary;
  }
  ResultsFolder folder(invocation.results);
  folder.lock_again();
  Onlooker onlooker(summary.cluster_file, folder.path(), summary.run);
  leave_to_hosts(onlooker, summary);
  if (!summary.ended) {
    summary.end_as({"running"});
    summary.detached = true;
    folder.write(summary);
    await_deputy(onlooker);
  }
  return summary;
}

Summary attach_run(const Invocation& invocation, const std::string& run) {
  ResultsFolder folder(invocation.results);
  Summary summary = identify_run(folder, invocation, run);
  if (summary.cause == FailureCause::kMissingFiles) {
    return collect_in(folder, invocation, summary);
  }
  if (summary.ended) {
    return summary;
  }
  Onlooker onlooker(cluster_file_for(invocation, summary), folder.path(), summary.run);
  onlooker.require_detached();
  remember_file_of_reader(summary, invocation, onlooker.site());
  Mirror mirror(folder, summary, invocation);
  RackCheck racks(onlooker, !invocation.cluster_file.empty(), std::bind_front(&Mirror::warn, &mirror));
  const auto has_given_up = [&] { return onlooker.has_given_up() && !onlooker.goes_on_unseen(); };
  while (!onlooker.is_over() && !has_given_up() && invocation.interrupts() == 0) {
    if (onlooker.goes_on_unseen()) {
      mirror.note_clock(onlooker.found().ledger().shown_until);
    }
    mirror.show(onlooker.bulletin(), onlooker.coordinator(), onlooker.describe_wait());
    racks.pass_on();
    mirror.keep_gathering(onlooker.hosts());
    std::this_thread::sleep_for(kLookEvery);
    onlooker.look();
  }
  racks.conclude();
  if (!onlooker.is_over()) {
    folder.write(summary = mirror.finish());
    if (has_given_up()) {
      throw std::runtime_error(onlooker.describe_standstill() + kStillLeft);
    }
    return summary;
  }
  mirror.show(onlooker.custody().last_word, "", "");
  summary = mirror.finish();
  summary.detached = false;
  Invocation collecting = invocation;
  collecting.hosts = onlooker.hosts();
  return collect_in(folder, collecting, summary, mirror.followed());
}

bool stop_run(const std::filesystem::path& cluster_file, const std::string& run, const std::filesystem::path& results) {
  return stop_found_run(Onlooker(cluster_file, results, run));
}

bool stop_found_run(Onlooker&& onlooker) {
  const std::string run = onlooker.hosts().run;
  onlooker.require_detached();
  const Canvass& found = onlooker.found();
  // The run would go on with the hosts that it has had since that snapshot.
  const auto has_quorum = [&] {
    const auto may_be_old = [](const auto& each) { return each.second.seat.may_be_old; };
    return onlooker.has_quorum() && !(found.rests_on_one_of_two() && std::ranges::any_of(found.answers(), may_be_old));
  };
  if (!has_quorum() && !(onlooker.is_over() && found.ledger().outcome)) {
    throw NoQuorum(onlooker.describe_standstill());
  }
  if (onlooker.custody().holder == Custody::Holder::kCommand && !found.ledger().outcome && found.is_at_work()) {
    throw InputError(fmt::format("run {} is no longer detached; interrupt the `resume` that has taken it back", run));
  }
  const uint64_t term = onlooker.custody().term;
  const bool was_running = onlooker.custody().is_with_hosts();
  const CustodyChange without_coordinator =
      end_of_term(term, {.summary = to_json_text(Summary{.status = "interrupted", .reason = "interrupted"})});
  // Only a coordinator can tell which of two histories has its files. To stop sooner would pass on either one's ledger.
  const WallTime choice_due =
      WallClock::now() + time_to_await_coordinator(found.ledger().charter.settings.host_timeout) / 2;
  const auto awaits_choice_of_history = [&] {
    const auto differs = [&](HostId host) { return may_be_of_other_history(found.votes().at(host), found.ledger()); };
    return onlooker.custody().is_with_hosts() && !found.hindrance() && WallClock::now() < choice_due &&
           std::ranges::any_of(electors_among(found.ledger(), voters_of(found.votes())), differs);
  };
  while (onlooker.custody().term < term || onlooker.custody().is_with_hosts() ||
         !(found.is_custody_settled() || found.ledger().outcome)) {
    if (onlooker.has_given_up()) {
      throw NoQuorum(onlooker.describe_standstill() + ". The run may not have stopped");
    }
    if (has_quorum() && !found.is_with_command() && !awaits_choice_of_history() && !onlooker.ask_to_stop(term) &&
        onlooker.commit(without_coordinator) == CustodyChange::Result::kCommitted) {
      break;
    }
    std::this_thread::sleep_for(kLookEvery);
    onlooker.look_at_all();
    const bool is_taken_back =
        onlooker.custody().term == term && onlooker.custody().holder == Custody::Holder::kCommand;
    if (onlooker.custody().term > term || (was_running && is_taken_back)) {
      throw std::runtime_error(fmt::format("another command has resumed run {} meanwhile", run));
    }
  }
  return was_running && !found.ledger().outcome;
}

}  // namespace simclock::cluster
