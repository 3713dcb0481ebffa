#pragma once

// Gives the hosts' engines the orders that a coordinator would, each at a drawn step. Call it in a fiber.

#include <filesystem>

#include "horizons/engine_host.h"

namespace simclock::horizons {

// What every run of one scenario must agree on.
struct Outcome {
  std::set<Instant> ends;
  std::map<GuestId, std::pair<uint64_t, uint64_t>> seen;  // How many things, and their hash.
  std::set<std::string> failures;

  bool operator==(const Outcome&) const = default;
};

class Conductor {
 public:
  Conductor(const engine::Plan& plan, Random& random, std::filesystem::path folder, bool narrates);

  // Lets the run go on for about so many steps, but not end.
  void let_run(uint64_t steps);
  void hold_and_release();
  // One that does not count is never used.
  void take_checkpoint(bool counts);
  // Takes a checkpoint, and goes on from it with the guests that stay where they are.
  void move_to(const engine::Plan& plan);
  // All hosts are lost, and others go on from the last checkpoint.
  void restart_on(const engine::Plan& plan);
  // Some hosts fall silent, and stand-ins rehearse. If those hosts are not lost, they go on.
  void replay(bool are_lost);
  Outcome finish();

  [[nodiscard]] std::string describe() const;

 private:
  struct Connection {
    Wire wire;
    std::array<const EngineHost*, 2> ends{};
  };

  void narrate(const std::string& text) const;
  void pause_briefly();
  void begin_plan(const engine::Plan& plan, bool keeps_guests);
  // Makes those hosts' engines, with links to each other, and from each running peer if they stand in.
  std::map<uint32_t, EngineHost*> start_hosts(const std::set<uint32_t>& numbers, engine::HostJob job,
                                              const std::map<uint32_t, EngineHost*>& earlier = {});
  void kill(EngineHost& host, bool is_noticed);
  void permit(Instant until);
  void serve_permits();
  void order_all(const engine::WorkerCommand& order);
  // Waits until the running hosts have given so many of these.
  template <class Event>
  std::vector<Event> await(size_t count);
  Instant hold();

  Random& random_;
  std::filesystem::path folder_;
  bool narrates_;
  engine::HostJob job_;
  std::map<uint32_t, EngineHost*> hosts_;
  std::vector<Connection> connections_;
  std::optional<engine::RestorePoint> committed_;
  network::CheckpointNumber committed_number_ = 0;
  network::CheckpointNumber checkpoints_ = 0;  // Of this plan.
  Instant last_tried_ = kStart;
  bool grants_permits_ = true;
};

}  // namespace simclock::horizons
