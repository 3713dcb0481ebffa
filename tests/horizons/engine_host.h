#pragma once

// What HostEngine does for a host, with its workers as fibers. The workers and the relay's thread are the real ones.

#include <list>

#include "engine/host/relay_thread.h"
#include "engine/worker/worker.h"
#include "horizons/system.h"

namespace simclock::horizons {

// It is never destroyed, since its threads are never unwound.
class EngineHost {
 public:
  using Links = std::map<uint32_t, std::unique_ptr<engine::PeerLink>>;

  // Its workers take over the processes of those of `earlier`, which have left their plan.
  EngineHost(engine::HostJob job, Links links, const EngineHost* earlier);

  void order(const engine::WorkerCommand& order);
  void permit(Instant until);
  // Null if it has no peers.
  [[nodiscard]] engine::RelayThread* relay() const { return relay_; }
  [[nodiscard]] size_t worker_count() const { return seats_.size(); }
  [[nodiscard]] bool has_left_plan() const { return workers_left_ == seats_.size(); }
  [[nodiscard]] bool is_relay_asleep() { return exchange_.desk(exchange_.relay()).asleep.load(); }
  // Each worker's clocks, for people.
  [[nodiscard]] std::string describe();

  Machine workers;
  Machine relay_thread;
  // But for records.
  std::vector<engine::EngineEvent> events;

 private:
  struct Seat final : engine::AgentLine {
    Seat(EngineHost& host, engine::WorkerId id, engine::Residents& residents)
        : host(host), id(id), residents(residents) {}
    void report(const engine::EngineEvent& event) override;
    engine::WorkerCommand next_order() override;
    MutableByteView spool() override { return {}; }

    EngineHost& host;
    engine::WorkerId id;
    engine::Residents& residents;
    std::deque<engine::WorkerCommand> orders;
  };

  void run_worker(Seat& seat);
  engine::Desk& desk_of(const Seat& seat) { return exchange_.desk(exchange_.local_index_of(seat.id)); }

  engine::HostJob job_;
  engine::HostLayout layout_;
  engine::Exchange::Descriptors memory_;
  engine::Exchange exchange_;
  std::function<void(engine::EngineEvent)> on_event_ = [this](engine::EngineEvent event) {
    events.push_back(std::move(event));
  };
  std::deque<Seat> seats_;
  size_t workers_left_ = 0;
  engine::RelayThread* relay_ = nullptr;
};

}  // namespace simclock::horizons
