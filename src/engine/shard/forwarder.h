#pragma once

#include <array>
#include <vector>

#include "engine/plan/layout.h"
#include "network/partitions.h"
#include "network/port.h"
#include "network/transit.h"
#include "records/recorder.h"

namespace simclock::engine {

// What a checkpoint keeps of one shard's ports, and of the packets on their way to them.
struct ForwarderState {
  std::vector<network::PortState> ports;
  std::vector<std::array<uint8_t, sizeof(records::PortSample)>> unsampled;
  std::string packets;
  SIMCLOCK_FIELDS(ports, unsampled, packets)
};

// One shard's part of the network: its ports, and the packets that are due at them, in shifted time.
class Forwarder {
 public:
  class Exits {
   public:
    virtual void to_shard(ShardId shard, Instant due, network::Transit& packet) = 0;
    // The packet has passed its destination's downlink, or was dropped. `packet.at` is its arrival.
    virtual void to_guest(network::Transit& packet) = 0;

   protected:
    ~Exits() = default;
  };

  Forwarder(const scenario::Scenario& scenario, const Layout& layout, ShardId shard, Exits& exits);
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  ~Forwarder();

  // A packet leaves one of this shard's guests.
  void launch(GuestId source, GuestId destination, Instant sent, Instant departed, ByteView bytes);
  // A packet comes from another shard. Returns when it is due.
  Instant accept(network::OwnedTransit packet);

  [[nodiscard]] Instant next_event() const {
    return std::min({next_in(Stage::kInbound), next_in(Stage::kOutbound), next_in(Stage::kShared)});
  }
  void run(Stage stage, Instant until) {
    if (next_in(stage) < until) {
      run_due(stage, until);
    }
  }

  // Quiet ports are passed over unless `all`, and their counts carry on.
  void sample_ports(records::Recorder& recorder, bool all);

  // At shifted time `at`. Packets that overtook the checkpoint are left out.
  [[nodiscard]] ForwarderState save(Instant at);
  // Takes this shard's share of what a shard of any plan saved. Returns when the first of all its packets is due.
  Instant restore(const ForwarderState& state);

 private:
  struct alignas(64) LocalPort {
    network::Port port;
    Duration offset;
    uint64_t bytes = 0;  // Since its last sample, like `packets`.
    uint32_t packets = 0;
    scenario::RouterId far_router;
    Stage stage;
    bool is_downlink;
  };
  struct Trouble {
    uint32_t drops = 0;
    uint32_t peak_queue_bytes = 0;
  };
  struct Event {
    Instant due;
    network::Transit* packet;
  };
  static constexpr uint32_t kElsewhere = ~uint32_t{0};

  [[nodiscard]] Instant next_in(Stage stage) const {
    const auto& queue = queues_[static_cast<size_t>(stage)];
    return queue.empty() ? kNever : queue.front().due;
  }
  static bool later(const Event& a, const Event& b);
  void run_due(Stage stage, Instant until);
  void travel(network::OwnedTransit packet, Stage stage, Instant until);
  void cross(uint32_t local, network::Transit& packet);
  void apply(const network::Port::Outcome& outcome, uint32_t local, network::Transit& packet);
  void choose_next_port(const LocalPort& from, network::Transit& packet) const;
  void enqueue(network::OwnedTransit packet);
  [[nodiscard]] records::PortSample sample_of(uint32_t local) const;

  const scenario::Scenario& scenario_;
  const Layout& layout_;
  Exits& exits_;
  network::PortNumbering numbering_;
  network::LinkHistory history_;
  network::Partitions partitions_;
  std::vector<uint32_t> local_by_port_;
  std::vector<LocalPort> ports_;
  std::vector<network::PortId> port_ids_;
  std::vector<Trouble> troubles_;
  std::array<std::vector<Event>, 3> queues_;  // A heap for each stage.
};

}  // namespace simclock::engine
