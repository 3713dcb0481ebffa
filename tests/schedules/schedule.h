#pragma once

// One run on real agents and coordinators in a world, and the faults that a seed may deal it. A test's own code is a
// thread of that world, so time passes only in the calls that say so.

#include <gmock/gmock.h>

#include <list>
#include <typeindex>

#include "base/disk_reserve.h"
#include "cluster/coordinator/commands/commands.h"
#include "schedules/audit.h"
#include "schedules/seeds.h"
#include "schedules/toy_guests.h"

namespace simclock::schedules {

using namespace cluster;

enum class Fault : uint8_t {
  kCrash,  // For good, of the agent or of its machine.
  kRestart,
  kWorkerDies,
  kPause,
  kCutFromCoordinator,
  kCutFromOnePeer,
  kCutFromAllPeers,
  kOutOfResources,
  kDiskFull,
  kDiskHangs,
  kConnectionsBreak,
  kWorkerStops,
  kCheckpointsDoNotFit,
  kDiskFails,
  kWipe,
  kRot,
  kRollBack,
  kCount,
};
inline constexpr Fault kFirstLossOfData = Fault::kWipe;

// Enough for all else.
inline constexpr uint64_t kRoomForNoCheckpoint = kDiskReserve - (2 << 20);

// A `run`, `resume` or `collect`, on a machine that is no host.
struct Command {
  Machine& machine;
  Process* process = nullptr;
  int interrupts = 0;
  Summary summary;  // The latest. If the command throws, the status is "error".
  std::vector<std::string> news;
  std::function<void()> on_end = [] {};  // Unless it is killed. It must let no time pass.

  [[nodiscard]] bool is_alive() const { return process->is_alive; }
  // In its reason, warnings or news.
  [[nodiscard]] bool has_said(std::string_view words) const;
};

class Schedule final : private Wiretap {
 public:
  using Body = std::function<Summary(const Invocation&)>;

  // Starts the agents. The seed chooses how many, and the settings, which a test may then change.
  explicit Schedule(size_t least_hosts, std::optional<size_t> most_hosts = {});
  ~Schedule() override;

  // The first returns once a ledger is committed, and the others at once.
  Command& run();
  Command& begin_run();
  // On a machine that has a results folder, or else on a new one.
  Command& resume(Machine* machine = nullptr);
  Command& collect(Machine* machine = nullptr);
  Command& start_command(Machine* machine, Body body);
  // It is not in the cluster file.
  HostId add_host();

  // These let time pass. The second often stops in the midst of some host's writes. The third returns whether it
  // is done.
  void run_for(Duration span) { world.scheduler.sleep(span); }
  void run_up_to(Duration most);
  bool run_until(const std::function<bool()>& is_done, Duration patience = 10min);
  // Of a type of order or notice. Returns false if the last command ends first.
  template <class Message>
  bool run_until_next() {
    const uint64_t before = count<Message>();
    run_until([&] { return count<Message>() > before || !commands.back().is_alive(); });
    return count<Message>() > before;
  }
  // Fails the test if the command hangs.
  const Summary& finish(Command& command);
  void expect_completed(Command& command);
  void expect_saved_to_the_end(Command& command);
  // `collect` and `attach` make an ended run's missing copies, and so would hide the bug that left them out.
  void expect_no_repairs() const;

  // Each fault may last for a moment, for longer than the timeout, or for good.
  void inflict(Fault fault, HostId host);
  // Many faults before `limit`, with coordinators coming and going.
  void storm(Fault limit);
  // Ends all commands and all faults, and starts the agents that are down.
  void heal();
  // Ends only the faults, and at once.
  void end_faults();

  // The process dies, or its machine loses power. A command's machine is on again at once.
  void crash(HostId host);
  void crash(Command& command);
  void cut_all_power();
  void kill_agent(HostId host) { world.kill(*agents[host]); }
  void start_agent(HostId host);
  // As SIGTERM does. If the agent then exits by itself, `is_drained` says whether with 0.
  void terminate(HostId host);
  void pause(Process& process, Duration span);
  // Both ways, unless `may_be_one_way`.
  void cut(Machine& one, Machine& other, Duration span = 1h, bool may_be_one_way = false);
  void leave_free(HostId host, uint64_t bytes);
  void wipe(HostId host);
  void roll_back(HostId host, const Disk::File& backup);
  // Of the run's files whose names begin so.
  void rot(HostId host, const std::string& prefix, double chance = 1);
  void remove(HostId host, const std::string& prefix);
  // Unless all is healed first.
  void after(Duration span, std::function<void()> action);

  HostId any_host() { return random.below(hosts.size()); }
  Fault any_fault_before(Fault limit) { return static_cast<Fault>(random.below(static_cast<int>(limit))); }
  Duration up_to(Duration most) { return world.up_to(most); }
  [[nodiscard]] bool has_workers(HostId host) const {
    return agents[host]->is_alive && guests.engines[agents[host]] > 0;
  }
  // The newest that has been proposed.
  [[nodiscard]] const Ledger& ledger() const { return audit.proposal().ledger; }
  // How many orders or notices of a type have been sent.
  template <class Message>
  uint64_t count() {
    return counts_[typeid(Message)];
  }

  World& world = schedules::world();
  Random& random = world.random;
  ToyGuests& guests = toy_guests();
  RunSettings settings;
  std::string cluster_file;  // Its text, for the next command. Host N listens at hostN:7400.
  std::vector<Machine*> hosts;
  std::map<HostId, std::string> stated_racks;  // The `--rack` of each agent that starts from now on.
  std::vector<Process*> agents;                // The latest of each host.
  std::map<const Process*, bool> is_drained;
  std::set<const Process*> listening;  // Agents that have come that far.
  std::list<Command> commands;
  Audit audit{hosts};
  // Both are called as the message is sent, on its sender's thread, and must let no time pass.
  std::function<void(const Order&)> on_order = [](const Order&) {};
  std::function<void(const Notice&)> on_notice = [](const Notice&) {};
  using Wiretap::delay_of;
  // Likewise, when an agent is started, and when one has exited after SIGTERM.
  std::function<void(HostId)> on_start = [](HostId) {};
  std::function<void(HostId, bool with_0)> on_exit = [](HostId, bool) {};
  double chance_of_a_trial = 0.04;  // Of `collect` without some host, whenever more is announced as saved.
  std::optional<std::string> cluster_file_of_trials;  // If `cluster_file` may list only the host that one does without.

 private:
  void on_sent(const Order& order) override;
  void on_taken(const Order& order) override;
  void on_sent(const Notice& notice) override;
  void on_shown(Command& command, const Summary& summary);
  void try_collecting();
  std::vector<std::string> excuse(HostId host, const std::string& prefix, double chance = 1);

  std::map<std::type_index, uint64_t> counts_;
  std::map<const Process*, std::function<bool()>> departures_;
  uint64_t healings_ = 0;
  bool is_a_trial_ = false;
};

}  // namespace simclock::schedules
