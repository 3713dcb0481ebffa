#pragma once

#include <functional>
#include <future>
#include <map>

#include "cluster/coordinator/reporting/account.h"
#include "cluster/coordinator/reporting/hindrance_tally.h"
#include "cluster/coordinator/reporting/host_tally.h"
#include "cluster/coordinator/reporting/progress_board.h"
#include "cluster/protocol/leader.h"
#include "cluster/results/results_folder.h"

namespace simclock::cluster {

// How a command follows a run. All are called on the command's own thread.
struct RunObserver {
  std::function<void(const ProgressLine&, const Summary&)> on_progress;
  std::function<void(const std::string&)> on_news;  // A host lost or back, say.
  std::function<void()> on_commit = [] {};
  // After that, for as long as the hosts need nothing more from the folder.
  std::function<void()> on_repaired = [] {};
};

// Keeps the JSON files of the results folder, and the user, up to date.
class Reporter {
 public:
  // `summary` is the last one of an earlier coordinator, or a new one. `began` is when this command did.
  Reporter(ResultsFolder& folder, const scenario::Scenario& scenario, Summary summary, std::vector<HostEntry> hosts,
           RunObserver observer, WallTime began);

  [[nodiscard]] const ProgressBoard& board() const { return board_; }

  void on_joined(HostId host, const ListedHost& listed, const Facts& facts);
  void on_lost(HostId host, const std::string& cause);
  void on_rejected(HostId host, const std::string& problem);
  void on_added(HostId host, const ListedHost& listed);
  void on_absent(HostId host, const ListedHost& listed);
  void on_rack(HostId host, const std::string& rack);
  void on_drained(HostId host, bool for_good);
  void warn(const std::string& warning);
  // Another history has been saved so far. The hosts would choose that one, so on_repaired waits until it is passed.
  void note_rival(std::optional<Instant> saved_until) { rival_saved_until_ = saved_until; }
  // In place of conclude, if the command ends by an exception.
  void note_failure(const std::string& reason);
  // Also tells the user now, unless the summary has it already.
  void warn_at_once(const std::string& warning);
  // The folder is that run's from here on. Returns once that is on disk.
  void on_new_id(const std::string& run);
  void on_move(std::string_view merit);
  void on_plan(const Hosts& members, const engine::Plan& plan);
  void on_heartbeat(HostId host, const Heartbeat& heartbeat, bool stalled);
  void on_shown(const Ledger& ledger, const Shown& shown);

  // Adds a line to progress.jsonl if one is due.
  void tick(const Leader& leader);
  [[nodiscard]] Duration time_to_next_line() const;
  // Writes the last summary, and returns it.
  Summary conclude(const Leader& leader, Verdict verdict, const Shown& shown);

 private:
  [[nodiscard]] Instant known_end() const { return std::min(shown_end_, kStart + scenario_.duration); }
  [[nodiscard]] ProgressLine describe_now(const Leader& leader) const;
  void blame(ProgressLine& line, const Leader& leader) const;
  [[nodiscard]] double wall_seconds() const { return earlier_.wall_seconds + in_seconds(WallClock::now() - began_); }
  [[nodiscard]] std::optional<HostId> longest_stalled(const Leader& leader) const;
  // Accounts for the wall time since the last line too.
  void append(ProgressLine line, bool is_last);
  void refresh_summary(const Leader& leader);
  void write_summary_in_background();
  void note_room_taken(const Leader& leader);
  void write_usage() const;

  ResultsFolder& folder_;
  const scenario::Scenario& scenario_;
  Summary summary_;
  std::vector<HostEntry> hosts_;
  RunObserver observer_;
  WallTime began_;
  ProgressLine earlier_;  // The last of earlier coordinators.
  uint64_t earlier_messages_;
  ProgressBoard board_;
  ProgressLine last_line_;
  HindranceTally hindrances_{scenario_};
  WallTimeUse wall_time_;
  WallTimeUse untold_wall_time_;  // The part of that which is in no line yet.
  HostTally host_times_;
  double hosts_told_at_ = earlier_.wall_seconds;
  bool summary_is_stale_ = true;
  std::optional<Instant> rival_saved_until_;
  std::optional<Ledger> shown_ledger_;
  Instant shown_end_ = kNever;
  std::optional<Outcome> outcome_;
  std::map<std::string, Usage::Host> usage_;
  uint64_t peak_memory_bytes_ = 0;
  uint64_t peak_disk_bytes_ = 0;
  WallTime next_look_at_room_;
  Hosts rejected_;
  std::future<void> summary_written_;
};

}  // namespace simclock::cluster
