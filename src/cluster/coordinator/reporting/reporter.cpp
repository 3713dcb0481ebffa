#include "cluster/coordinator/reporting/reporter.h"

#include <fmt/format.h>

#include "cluster/coordinator/reporting/backtrace.h"
#include "cluster/coordinator/reporting/checks.h"
#include "records/analysis/kept_outcome.h"
#include "records/analysis/shadow_layout.h"
#include "records/format/interval.h"
#include "records/store/drawn_scenario.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

constexpr const char* kInterrupted = "interrupted, and taking a last checkpoint";
constexpr double kSecondsBetweenLines = 0.1;
constexpr double kSecondsBetweenAccounts = 1;
// So the file grows no faster with more hosts.
constexpr double kHostsToldInASecond = 8;
constexpr size_t kMostGuestsInALine = 10;
// Hosts take stock no more often.
constexpr Duration kTimeBetweenLooksAtRoom = 500ms;
// Running hosts are heard from every 100 ms.
constexpr Duration kSilenceWorthNaming = 700ms;

Summary with_outcome(Summary summary, const Outcome& outcome, const scenario::Scenario& scenario,
                     const std::filesystem::path& results) {
  describe_outcome(summary, outcome, scenario);
  describe_events(summary, scenario, results);
  add_backtraces(summary, scenario, results);
  describe_left_out(summary, scenario, results);
  describe_metrics(summary, scenario, results);
  describe_checks(summary, scenario, results);
  records::keep_outcome(results, to_json_text(summary));
  return summary;
}

// What the time between two lines went on, unless the workers' own tasks tell that.
std::optional<Task> task_of_whole_run(const ProgressLine& from, const ProgressLine& to) {
  const bool awaits_a_host = !to.note.empty() && to.held_by_guest.empty() && !to.is_interrupted;
  if (awaits_a_host || to.activity == "recovering") {
    return Task::kRecovering;
  }
  if (to.activity == "starting") {
    return Task::kStarting;
  }
  return from.activity == "finishing" ? std::optional(Task::kFinishing) : std::nullopt;
}

// Rethrows the task's failure.
bool is_ready(std::future<void>& task) {
  if (task.valid() && task.wait_for(0s) == std::future_status::ready) {
    task.get();
  }
  return !task.valid();
}

}  // namespace

Reporter::Reporter(ResultsFolder& folder, const scenario::Scenario& scenario, Summary summary,
                   std::vector<HostEntry> hosts, RunObserver observer, WallTime began)
    : folder_(folder),
      scenario_(scenario),
      summary_(std::move(summary)),
      hosts_(std::move(hosts)),
      observer_(std::move(observer)),
      began_(began),
      earlier_(folder.last_progress()),
      earlier_messages_(summary_.messages_between_hosts),
      board_(at_ns(earlier_.virtual_ns), earlier_.packets),
      last_line_(earlier_) {
  summary_.end_as({"running"});
  summary_.checks.clear();
  summary_.hosts = hosts_.size();
  summary_.machines_with_copies = summary_.cluster_file.empty() ? 1 : summary_.machines_with_copies;
  describe_scenario(summary_, scenario_);
  // The summary must not say "running" unless there is room to say more.
  folder_.reserve_space();
  write_summary_in_background();
}

void Reporter::note_failure(const std::string& reason) try {
  summary_written_ = {};
  if (summary_.status == "running") {
    summary_.end_as({"failed", reason});
    folder_.release_reserve();
    folder_.write(summary_);
  }
} catch (const std::runtime_error&) {
  return;  // The first failure is the one to report.
}

void Reporter::on_joined(HostId host, const ListedHost& listed, const Facts& facts) {
  const bool is_back = !hosts_[host].added || !hosts_[host].data_dir.empty();
  hosts_[host].rack = listed.rack();
  hosts_[host].data_dir = facts.data_folder;
  hosts_[host].state = "waiting";
  rejected_.erase(host);
  if (summary_.epoch > 0 && last_line_.wall_seconds > earlier_.wall_seconds) {
    observer_.on_news(host_name(host) + (is_back ? " is back" : " has been added") +
                      ", and may get guests at the next checkpoint");
    folder_.write(hosts_);
  }
}

void Reporter::on_lost(HostId host, const std::string& cause) {
  hosts_[host].state = "lost";
  observer_.on_news(fmt::format("lost {}: {}", host_name(host), cause));
  folder_.write(hosts_);
}

void Reporter::on_rejected(HostId host, const std::string& problem) {
  // With no problem it has not been called yet, and a warning now would hide the reason that may follow.
  if (!problem.empty() && !hosts_[host].address.empty() && hosts_[host].state != "drained" &&
      rejected_.insert(host).second) {
    // The summary outlasts that, so only hosts.json says where the host stands now.
    add_warning(summary_, fmt::format("{} ({}) was left out: {}", host_name(host), hosts_[host].address, problem));
    observer_.on_news(fmt::format("{} ({}) is left out: {}", host_name(host), hosts_[host].address, problem));
  }
}

void Reporter::on_added(HostId host, const ListedHost& listed) {
  if (host == hosts_.size()) {
    hosts_.push_back({.name = host_name(host)});
  }
  hosts_[host].rack = listed.rack();
  hosts_[host].address = listed.address.text();
  hosts_[host].added = listed.was_added;
  hosts_[host].state = "waiting";
  summary_.hosts = hosts_.size();
  folder_.write(hosts_);
}

void Reporter::on_absent(HostId host, const ListedHost& listed) {
  hosts_[host] = {.name = host_name(host),
                  .address = listed.address.host.empty() ? "" : listed.address.text(),
                  .state = listed.is_drained() ? "drained" : "lost",
                  .rack = listed.rack(),
                  .added = listed.was_added};
  summary_.hosts -= listed == ListedHost{} && host + 1 == summary_.hosts ? 1 : 0;
  folder_.write(hosts_);
}

void Reporter::on_rack(HostId host, const std::string& rack) {
  hosts_[host].rack = rack;
  folder_.write(hosts_);
}

void Reporter::on_drained(HostId host, bool for_good) {
  hosts_[host].state = "drained";
  observer_.on_news(host_name(host) + (for_good ? " is drained" : " is drained, until its agent starts again"));
  folder_.write(hosts_);
}

void Reporter::warn(const std::string& warning) { add_warning(summary_, warning); }

void Reporter::warn_at_once(const std::string& warning) {
  if (add_warning(summary_, warning)) {
    observer_.on_news(warning);
    summary_is_stale_ = true;
  }
}

void Reporter::on_new_id(const std::string& run) {
  describe_new_id(summary_, run);
  summary_written_ = {};
  folder_.write(summary_);
}

void Reporter::on_move(std::string_view merit) {
  observer_.on_news(fmt::format("another plan {}, so guests are being moved", merit));
}

void Reporter::on_plan(const Hosts& members, const engine::Plan& plan) {
  // Scripts wait for hosts.json, and then read the run's id from the summary.
  if (summary_written_.valid() && last_line_.epoch <= 1) {
    summary_written_.wait();
  }
  board_.begin_epoch(plan);
  hindrances_.begin_epoch(plan.shares_memory);
  host_times_.begin_epoch();
  for (HostId host = 0; host < hosts_.size(); ++host) {
    HostEntry& entry = hosts_[host];
    entry.guests = entry.workers = 0;
    entry.state = members.contains(host) ? "member" : entry.state == "member" ? "waiting" : entry.state;
  }
  for (const engine::WorkerSummary& worker : plan.workers) {
    hosts_[worker.host].guests += worker.guests.size();
    ++hosts_[worker.host].workers;
  }
  folder_.write(hosts_);
}

void Reporter::on_heartbeat(HostId host, const Heartbeat& heartbeat, bool stalled) {
  board_.update(host, heartbeat.progress, stalled, WallClock::now());
  hindrances_.add(host, heartbeat.hindrances);
  host_times_.add(host, heartbeat, WallClock::now());
  uint64_t& peak = usage_[host_name(host)].peak_memory_bytes;
  peak = std::max(peak, heartbeat.usage.peak_memory_bytes);
}

void Reporter::on_shown(const Ledger& ledger, const Shown& shown) {
  describe_shown(summary_, shown);
  bool has_new_members = false;
  for (const HostId host : ledger.members()) {
    if (host < hosts_.size() && hosts_[host].state == "waiting" && ledger.version.epoch.number == summary_.epoch) {
      hosts_[host].state = "member";
      has_new_members = true;
    }
  }
  if (has_new_members) {
    folder_.write(hosts_);
  }
  shown_ledger_ = ledger;
  summary_.checkpoint_ns = ledger.outcome ? summary_.checkpoint_ns : to_ns(ledger.checkpoint.at);
  shown_end_ = shown.run_end;
  describe_end(summary_, known_end());
  outcome_ = ledger.outcome;
  summary_is_stale_ = !outcome_;
  observer_.on_commit();
}

std::optional<HostId> Reporter::longest_stalled(const Leader& leader) const {
  std::optional<HostId> found;
  Duration longest{};
  for (HostId host = 0; host < hosts_.size(); ++host) {
    if (const Stall* stall = leader.stall_of(host); stall != nullptr && stall->lasting > longest) {
      found = host;
      longest = stall->lasting;
    }
  }
  return found;
}

void Reporter::blame(ProgressLine& line, const Leader& leader) const {
  if (!leader.awaiting().empty()) {
    line.note = "waiting for lost hosts to come back: " + leader.awaiting();
  } else if (const auto silent = leader.longest_silent(); silent && silent->second >= kSilenceWorthNaming) {
    line.held_by_host = host_name(silent->first);
    line.note = fmt::format("{} has been silent for {}", line.held_by_host, scenario::format_duration(silent->second));
  } else if (const auto stalled = longest_stalled(leader)) {
    line.held_by_host = host_name(*stalled);
    line.note = fmt::format("{}: {}", line.held_by_host, leader.stall_of(*stalled)->describe());
  } else if (const auto late = leader.last_to_vote(); late && late->second >= kSilenceWorthNaming) {
    line.held_by_host = host_name(late->first);
    line.note =
        fmt::format("{}'s disk has been syncing for {}", line.held_by_host, scenario::format_duration(late->second));
  } else if (const auto holdup = line.activity == "running" ? board_.holdup() : std::nullopt) {
    line.held_by_host = host_name(holdup->host);
    if (holdup->guest) {
      line.held_by_guest = scenario_.guests.at(*holdup->guest).name;
      line.note = fmt::format("guest {} on {} has been computing for {}", line.held_by_guest, line.held_by_host,
                              scenario::format_duration(holdup->computing_for));
    }
  }
}

ProgressLine Reporter::describe_now(const Leader& leader) const {
  const Instant end = outcome_ ? outcome_->end : known_end();
  const int64_t reached = outcome_ ? to_ns(end) : to_ns(std::min(board_.high_water(), end));
  ProgressLine line{.wall_seconds = wall_seconds(),
                    .virtual_ns = std::max({reached, summary_.saved_until_ns, last_line_.virtual_ns}),
                    .saved_until_ns = std::max(summary_.saved_until_ns, last_line_.saved_until_ns),
                    .packets = std::max({board_.packets(), summary_.packets.sent, last_line_.packets}),
                    .checkpoint_ns = summary_.checkpoint_ns,
                    .epoch = leader.epoch().number};
  if (outcome_) {
    line.activity = "finishing";
  } else if (leader.driver() == nullptr || !board_.clock() || *board_.clock() < board_.high_water()) {
    line.activity = line.epoch <= 1 ? "starting" : "recovering";
  } else {
    line.activity = "running";
  }
  blame(line, leader);
  if (leader.is_interrupted() && !leader.verdict()) {
    line.is_interrupted = true;
    line.note = kInterrupted + (line.note.empty() ? "" : "; " + line.note);
  }
  return line;
}

Duration Reporter::time_to_next_line() const {
  const double seconds = last_line_.wall_seconds + kSecondsBetweenLines - wall_seconds();
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(std::max(seconds, 0.0)));
}

void Reporter::tick(const Leader& leader) {
  if (shown_ledger_ && leader.driver() != nullptr && leader.driver()->has_committed() && leader.driver()->repaired() &&
      (!rival_saved_until_ || shown_ledger_->saved_until > *rival_saved_until_)) {
    observer_.on_repaired();
  }
  const bool new_interval =
      records::interval_of(board_.high_water()) > records::interval_of(at_ns(last_line_.virtual_ns)) &&
      board_.packets() > last_line_.packets;
  const bool overdue = wall_seconds() >= last_line_.wall_seconds + kSecondsBetweenLines;
  if (!new_interval && !overdue) {
    return;
  }
  const ProgressLine line = describe_now(leader);
  if (WallClock::now() >= next_look_at_room_) {
    note_room_taken(leader);
  }
  if (!line.held_by_host.empty()) {
    usage_[line.held_by_host].held_back_seconds += line.wall_seconds - last_line_.wall_seconds;
  }
  // Nothing is shown during a repair.
  summary_is_stale_ |= summary_.copies > std::max(leader.count_copies().value_or(CopyCount{}).hosts, 1U);
  if ((summary_is_stale_ || (line.epoch > 0 && line.epoch != summary_.epoch)) && is_ready(summary_written_)) {
    refresh_summary(leader);
    write_summary_in_background();
  }
  append(line, false);
  observer_.on_progress(line, summary_);
}

void Reporter::append(ProgressLine line, bool is_last) {
  WallTimeUse shares = hindrances_.take_shares();
  if (const std::optional<Task> task = task_of_whole_run(last_line_, line)) {
    shares = {{{cause_name(*task), 1}}};
  }
  for (WallTimeUse* sum : {&wall_time_, &untold_wall_time_}) {
    sum->add(shares, line.wall_seconds - last_line_.wall_seconds);
  }
  if (is_last || untold_wall_time_.total() >= kSecondsBetweenAccounts) {
    line.wall_time = std::exchange(untold_wall_time_, {}).abridged(kMostGuestsInALine);
    if (is_last || line.wall_seconds >= hosts_told_at_ + static_cast<double>(hosts_.size()) / kHostsToldInASecond) {
      hosts_told_at_ = line.wall_seconds;
      line.hosts = host_times_.take();
    }
  }
  folder_.append(last_line_ = std::move(line));
}

// A slow disk must not keep this thread from the hosts.
void Reporter::write_summary_in_background() {
  summary_written_ = std::async(std::launch::async, [this, summary = summary_] { folder_.write(summary); });
}

void Reporter::refresh_summary(const Leader& leader) {
  // One that has called no election leaves what the folder knew.
  summary_.epoch = leader.epoch().number > 0 ? leader.epoch().number : summary_.epoch;
  summary_.messages_between_hosts = earlier_messages_ + board_.messages_between_hosts();
  // Only a count takes back a lack, also one that an earlier command found.
  if (const auto count = leader.count_copies(); count ? count->hosts < 2 : summary_.copies == 1) {
    describe_lack_of_copies(summary_);
  } else if (shown_ledger_) {
    describe_copies(summary_, *shown_ledger_, count);
  }
  if (leader.has_led()) {
    describe_recoveries(summary_, leader.recoveries());
    describe_end(summary_, known_end());
  }
  describe_wall_time(summary_, wall_seconds());
  summary_is_stale_ = false;
}

void Reporter::note_room_taken(const Leader& leader) {
  uint64_t memory = 0;
  for (const auto& [guest, size] : leader.stocks().sizes()) {
    memory += size.memory_bytes;
  }
  uint64_t disk = 0;
  for (const HostId host : leader.roster().connected()) {
    const Stock* stock = leader.stocks().of(host);
    disk += stock != nullptr ? bytes_of_run(*stock) : 0;
  }
  peak_memory_bytes_ = std::max(peak_memory_bytes_, memory);
  peak_disk_bytes_ = std::max(peak_disk_bytes_, disk);
  next_look_at_room_ = WallClock::now() + kTimeBetweenLooksAtRoom;
}

void Reporter::write_usage() const {
  const Usage before = folder_.usage();
  Usage usage{.guests = outcome_ ? guest_usage(*outcome_, scenario_) : std::vector<Usage::Guest>{},
              .peak_memory_bytes = std::max(before.peak_memory_bytes, peak_memory_bytes_),
              .peak_disk_bytes = std::max(before.peak_disk_bytes, peak_disk_bytes_)};
  WallTimeUse wall_time = folder_.wall_time_until(earlier_.wall_seconds);
  // A coordinator that was killed has not told of its last moments.
  if (const double untold = earlier_.wall_seconds - wall_time.total(); untold > 1e-4) {
    wall_time.by_cause[cause_name(Task::kRecovering)] += untold;
  }
  wall_time.add(wall_time_);
  usage.wall_time = wall_time.abridged(scenario_.guests.size());
  std::map<HostId, Duration> waited = board_.waited();
  for (HostId host = 0; host < hosts_.size(); ++host) {
    const auto found = usage_.find(host_name(host));
    Usage::Host& entry = usage.hosts.emplace_back(found == usage_.end() ? Usage::Host{} : found->second);
    entry.name = host_name(host);
    entry.waited_seconds = in_seconds(waited[host]);
  }
  folder_.write(usage);
}

Summary Reporter::conclude(const Leader& leader, Verdict verdict, const Shown& shown) {
  describe_shown(summary_, shown);
  // Nothing would make up for a part of this once the summary says that the run has ended.
  try {
    if (shown.is_in_folder) {
      records::add_shadow_layout(scenario_, folder_.path());
    }
    if (shown.is_in_folder && shown.until > kStart) {
      records::keep_drawn_scenario(folder_.path(), scenario_.as_drawn);
    }
    if (verdict.kind == Verdict::Kind::kEnded && outcome_ && shown.is_in_folder) {
      summary_ = with_outcome(summary_, *outcome_, scenario_, folder_.path());
    } else if (verdict.kind == Verdict::Kind::kEnded && outcome_) {
      describe_outcome(summary_, *outcome_, scenario_);
    }
  } catch (const std::runtime_error& error) {
    verdict = verdict.kind == Verdict::Kind::kFailed ? verdict : failure_by(error);
  }
  if (!summary_.ended) {
    summary_.end_as(
        {verdict.kind == Verdict::Kind::kInterrupted ? "interrupted" : "failed", verdict.reason, verdict.cause});
    summary_.remedy = verdict.remedy;
  }
  if (!summary_.ended && shown.is_in_folder) {
    describe_checks(summary_, scenario_, folder_.path());
    try {
      describe_events(summary_, scenario_, folder_.path());
    } catch (const std::runtime_error& error) {
      warn(fmt::format("the events could not be taken: {}", error.what()));
    }
  }
  refresh_summary(leader);
  summary_.coordinator_id = leader.id();
  if (verdict.lacks_log) {
    describe_lack_of_copies(summary_);
  } else if (summary_.hosts > 1 && shown_ledger_ && shown_ledger_->copies() < 2) {
    add_warning(summary_, "only one host was left, so results past saved_until_ns have a single copy");
  } else if (shown_ledger_ && shown_ledger_->wanted_copies > 2 && shown_ledger_->copies() == 2) {
    add_warning(summary_, "only two hosts were left, so the results have two copies and not three");
  }
  summary_written_ = {};
  try {
    append(describe_now(leader), true);
    note_room_taken(leader);
    write_usage();
  } catch (const std::system_error& error) {
    warn(error.what());
  }
  folder_.release_reserve();
  folder_.write(summary_);
  return summary_;
}

}  // namespace simclock::cluster
