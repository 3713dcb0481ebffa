#pragma once

// The JSON files of a results folder. Members are named as their keys are.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/packet.h"
#include "cluster/protocol/remedy.h"
#include "cluster/results/wall_time.h"
#include "verdict/finding.h"

namespace simclock::cluster {

// How a run stands. Whoever passes on one of these passes on all.
struct Ending {
  std::string status;
  std::string reason;
  FailureCause cause = FailureCause::kOther;

  bool operator==(const Ending&) const = default;
};

// summary.json
struct Summary {
  struct Packets {
    uint64_t sent = 0;
    uint64_t delivered = 0;
    uint64_t dropped = 0;
  };
  struct Range {
    int64_t min = 0;
    int64_t max = 0;
  };
  struct Tcp {
    uint64_t retransmits = 0;
    uint64_t timeouts = 0;
  };
  // NaN is written as null.
  struct Figure {
    double value = 0;
    std::optional<long double> whole;  // The same with every digit, if it is a whole number of 54 to 64 bits.
  };
  struct Event {
    int64_t at_ns = 0;
    std::string action;
    std::vector<std::string> guests;
    std::string text;
    std::vector<std::vector<std::string>> sides;  // Only a partition has them.
  };
  struct Flip {
    int64_t at_ns = 0;
    std::string guest;
    std::string file;
    uint64_t offset = 0;
    uint64_t bit = 0;
  };
  struct Recovery {
    std::string lost;
    std::string cause;
    int64_t at_ns = 0;
    int64_t resumed_from_ns = 0;
    double wall_seconds = 0;
    uint64_t guests_repeated = 0;
  };

  std::string run;
  std::string status = "running";
  std::string reason;
  std::string digest;
  double virtual_seconds = 0;
  double wall_seconds = 0;
  double slowdown = 0;
  uint64_t guests = 0;
  uint64_t routers = 0;
  uint64_t hosts = 0;
  Packets packets;
  Range lateness_ns;
  Tcp tcp;
  uint64_t messages_between_hosts = 0;
  int64_t saved_until_ns = 0;
  int64_t lost_until_ns = 0;  // How far the records once reached. Left out unless they now stop sooner.
  uint32_t copies = 0;
  uint32_t machines_with_copies = 0;  // The fewest that hold any part of the results; 0 if that is not known.
  std::vector<Recovery> recoveries;
  std::vector<std::string> warnings;
  std::vector<std::string> rechecked;  // Those that hold only until `collect` looks again. Left out if empty.
  std::map<std::string, Figure> metrics;
  std::string verdict;  // Both are left out unless the scenario has checks, and the run has completed or failed.
  std::map<std::string, verdict::Finding> checks;
  std::vector<Event> events;
  std::vector<Flip> corrupted;
  int64_t missed_events = -1;     // Left out until they have been counted.
  uint64_t events_after_end = 0;  // Those of them that were still to come.
  bool ended = false;             // The experiment reached its end, so there is nothing to resume.
  std::string state_folder;       // Where --save wants the state, until it is there. Else left out.
  uint64_t begun_in = 0;     // The results folder of `run`, by identify_folder. Left out once nothing depends on it.
  bool holds_state = false;  // It has stopped where --until said, for other runs to go on from. Else left out.
  bool discarded = false;    // The user has removed what it left on its hosts. Else left out.
  int64_t duration_ns = 0;
  int64_t checkpoint_ns = 0;
  uint32_t epoch = 0;
  std::string build;         // Of simclock. Empty before release 0.3.0.
  std::string study_mark;    // As the scenario has it, once the run has ended. Left out if it is of no study.
  std::string cluster_file;  // Empty if the agents are local.
  bool detached = false;     // It was left to its hosts, and the folder has not seen its end.
  std::string coordinator;   // The address of the host that then coordinates it, if known.
  // No `run` or `resume` was given the file, and it differs from the ledger. Else left out.
  bool cluster_file_is_hint = false;
  FailureCause cause = FailureCause::kOther;  // That one is left out.

  // These are not written.
  uint32_t coordinator_id = 0;  // As in its epochs.
  Remedy remedy = Remedy::kNone;
  std::optional<std::set<GuestId>> finished_guests;  // Once the outcome is known.
  std::vector<std::string> missing_files;

  [[nodiscard]] Ending ending() const { return {status, reason, cause}; }
  void end_as(Ending ending) {
    status = std::move(ending.status);
    reason = std::move(ending.reason);
    cause = ending.cause;
  }
};

// The one test of success: the run has completed, and each of its checks has been made and has passed.
bool has_passed(const Summary& summary);
std::string verdict_of(const Summary& summary);

// It begins the warning that names an id which the run had before `resume --as-new-run`.
inline constexpr const char* kGoesOnFrom = "this run goes on from run ";
std::vector<std::string> earlier_ids_of(const Summary& summary);

// An entry of hosts.json.
struct HostEntry {
  std::string name;
  std::string address;
  std::string data_dir;
  uint64_t guests = 0;
  uint64_t workers = 0;
  std::string state;  // "member", "lost", "drained", or "waiting" to be taken in.
  int pid = 0;        // Left out unless the agent is local.
  std::string rack;
  bool added = false;
};

// A line of progress.jsonl.
struct ProgressLine {
  double wall_seconds = 0;
  int64_t virtual_ns = 0;
  int64_t saved_until_ns = 0;
  uint64_t packets = 0;
  int64_t checkpoint_ns = 0;
  uint32_t epoch = 0;
  std::string activity;  // "starting", "running", "recovering" or "finishing".
  std::string held_by_host;
  std::string held_by_guest;
  std::string note;             // For people: what is amiss, if anything.
  WallTimeUse wall_time;        // Since the last line that has it. Left out if empty.
  HostTimes hosts;              // Likewise.
  bool is_interrupted = false;  // This is not written.
};

// usage.json
struct Usage {
  struct Guest {
    std::string name;
    uint64_t system_calls = 0;
    uint64_t tcp_retransmits = 0;
    uint64_t tcp_timeouts = 0;
    uint64_t kernel_bytes = 0;
    double real_cpu_seconds = 0;
    std::map<std::string, uint64_t> chores;
  };
  struct Host {
    std::string name;
    double waited_seconds = 0;     // Summed over its workers.
    double held_back_seconds = 0;  // How long the others were waiting for it.
    uint64_t peak_memory_bytes = 0;
  };

  std::vector<Guest> guests;
  std::vector<Host> hosts;
  WallTimeUse wall_time;
  // The most that the run has taken on all its hosts together.
  uint64_t peak_memory_bytes = 0;
  uint64_t peak_disk_bytes = 0;
};

// Why hosts could not begin a run. A study's run leaves this beside its folder, for the study.
using ProblemsByAddress = std::map<std::string, std::string>;

// For the documents above; hosts.json is a vector. `indent` -1 gives one line.
template <class Document>
std::string to_json_text(const Document& document, int indent = 2);

// Missing keys keep their defaults. Throws InputError, naming `file`.
template <class Document>
Document from_json_text(const std::string& text, const std::string& file);

}  // namespace simclock::cluster
