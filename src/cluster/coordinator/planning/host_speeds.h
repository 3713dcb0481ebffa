#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// Judges how fast each host is, where 1 is undisturbed. A host is slow if its workers do not get their cores, or if
// they get less done in a second than other hosts' do with guests of the same groups. No I/O.
class HostSpeeds {
 public:
  // What a host showed in one reading.
  struct Evidence {
    double wall = 0;  // Seconds.
    WorkerUsage before;
    WorkerUsage after;
    std::map<uint32_t, double> sightings;  // Of its guests at work, by group.
  };

  // In the guests' own terms, which are the same on any host.
  static double work_between(const engine::WorkerProgress& before, const engine::WorkerProgress& after);

  void begin_epoch();
  void update(HostId host, const std::vector<engine::WorkerProgress>& workers, WallTime now);
  // Of the hosts that have workers.
  void judge(const std::map<HostId, Evidence>& evidence, WallTime now);

  // Those that had no workers in the last reading, and had been short of cores. Only a trial can clear them.
  [[nodiscard]] std::vector<HostId> hosts_to_try() const;
  void note_trial(HostId host, double share_of_a_core);

  // As in the last reading.
  [[nodiscard]] std::map<HostId, double> speeds() const;
  // To plan by. Sound hosts often look slow in one reading, so a host is slow here only once several agree.
  [[nodiscard]] std::map<HostId, double> lasting_speeds() const;
  // Of a core that one of its workers wanted.
  [[nodiscard]] double share_of(HostId host) const { return hosts_.at(host).share; }
  // What a second of its CPU time is worth on a sound host.
  [[nodiscard]] double worth_of_cpu(HostId host) const;
  // The share of the last reading for which each host stood still, if that was much.
  [[nodiscard]] std::map<HostId, double> absences() const;

 private:
  struct Output {
    double work = 0;
    double busy = 0;
  };

  struct Host {
    [[nodiscard]] double speed() const { return std::min({share, 1 - absence, pace}); }

    std::array<double, 2> earlier_speeds{1, 1};  // In the readings before the last.
    bool has_workers = false;
    double share = 1;  // Of a core that a worker wanted.
    double absence = 0;
    double pace = 1;  // Against its peers'.
    WallTime pace_holds_until;
    Duration patience = 30s;  // It doubles whenever a host that was forgiven is found slow again.
    std::vector<std::pair<WallTime, engine::WorkerProgress>> counted;  // By worker: how far `output` goes.
    Output output;                                                     // Of late.
  };

  void compare_paces(const std::map<HostId, Evidence>& evidence, WallTime now);

  std::map<HostId, Host> hosts_;
};

}  // namespace simclock::cluster
