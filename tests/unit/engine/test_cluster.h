#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "engine/host_engine.h"

namespace simclock::engine {

// What two runs of one scenario must agree on.
struct Outcome {
  Instant end;
  std::map<GuestId, std::pair<uint64_t, uint64_t>> received;  // How many packets, and their hash.
  std::vector<std::string> failures;

  bool operator==(const Outcome&) const = default;
  [[nodiscard]] uint64_t packets() const;
};

// A heavy load makes the planner use every core that it is offered.
Plan plan_for(const scenario::Scenario& scenario, uint32_t hosts, uint32_t cores,
              Duration round_trip = PlanRequest{}.host_round_trip);

// Makes it send a packet every `mean_gap`, on average.
void chatter(scenario::Guest& guest, Duration mean_gap, Duration until);

// It gives up after two minutes, which only ends a test that would hang.
bool comes_true(const std::function<bool()>& condition);

// What one host has done with all its links.
struct LinkUse {
  std::atomic<uint64_t> bytes_read{0};
  std::atomic<uint64_t> beats_sent{0};
};

// Several hosts' engines in this process, joined by socket pairs, with chatter workers.
class TestCluster {
 public:
  TestCluster(const scenario::Scenario& scenario, const Plan& plan, const std::optional<RestorePoint>& restore = {},
              Instant hold_at = kNever, Instant permitted_until = kNever);

  // At `earliest`, or the first boundary that it can after that. Nothing if the run ended first.
  std::optional<RestorePoint> checkpoint(Instant earliest, const std::filesystem::path& folder);
  // The workers must stand at that checkpoint. Each host's first go on as its first under the new plan.
  void take_plan(const Plan& plan, const RestorePoint& point);
  // For every host, and for later stand-ins.
  void permit(Instant at);
  // Starts other engines from the checkpoint, which those hosts' peers feed. They wait at `hold_at`, if that is given.
  void stand_in_for(const std::set<uint32_t>& lost, const RestorePoint& point, network::CheckpointNumber number,
                    Instant hold_at = kNever, const std::optional<scenario::Scenario>& other_scenario = {});
  void call_off_stand_ins() { stand_ins_.clear(); }
  // Ends the hosts' engines, and waits until the stand-ins have repeated their work. Throws if that comes out
  // differently.
  void replace(Instant permitted_until = kStart);
  Outcome finish();
  [[nodiscard]] uint64_t messages() const;
  HostEngine& host(uint32_t number) { return *hosts_.at(number); }
  [[nodiscard]] const LinkUse& link_use(uint32_t host) const { return link_uses_.at(host); }
  // How far the records of any worker go.
  Instant recorded_until();

 private:
  void begin_plan(const Heirs& heirs);
  void on_event(EngineEvent event);
  // Waits until every worker has given an event of this kind, or any has finished without one.
  template <class Event>
  std::vector<Event> await();

  size_t worker_count_;
  RestorePoint restored_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<EngineEvent> events_;
  Instant recorded_until_;
  std::map<uint32_t, LinkUse> link_uses_;
  HostJob job_;
  network::CheckpointNumber checkpoints_ = 0;
  bool replaces_hosts_ = false;
  std::vector<std::unique_ptr<HostEngine>> hosts_;
  std::map<uint32_t, std::unique_ptr<HostEngine>> stand_ins_;
};

}  // namespace simclock::engine
