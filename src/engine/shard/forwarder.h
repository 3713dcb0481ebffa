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
    // A hint: to_guest is about to be called.
    virtual void expect(network::Rank destination) = 0;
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
  // Queues a packet for its next port, on whichever shard that is. Returns when it is due there.
  Instant enqueue(network::OwnedTransit packet);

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
  static constexpr uint32_t kElsewhere = ~uint32_t{0};
  struct alignas(64) LocalPort {
    network::Port port;
    Duration offset;
    uint64_t bytes = 0;  // Since its last sample, like `packets`.
    uint32_t packets = 0;
  };
  // Apart from LocalPort and small, so that a packet's way can be found without waiting for memory.
  struct Signpost {
    uint32_t local = kElsewhere;
    scenario::RouterId far_router : 29 = 0;
    uint32_t stage : 2 = 0;
    uint32_t is_downlink : 1 = 0;

    [[nodiscard]] bool is_here() const { return local != kElsewhere; }
  };
  struct Trouble {
    uint32_t drops = 0;
    uint32_t peak_queue_bytes = 0;
  };
  struct Event {
    Instant due;
    network::Transit* packet;
  };

  [[nodiscard]] Instant next_in(Stage stage) const {
    const auto& queue = queues_[static_cast<size_t>(stage)];
    return queue.empty() ? kNever : queue.front().due;
  }
  static bool later(const Event& a, const Event& b);
  void run_due(Stage stage, Instant until);
  // Lists the ports that a packet will cross in this stage, then the one after, and starts to fetch them all.
  // Returns how many it will cross.
  size_t look_ahead(const network::Transit& packet, std::span<network::PortId> way) const;
  void travel(network::OwnedTransit packet, Instant until);
  void cross(uint32_t local, network::Transit& packet);
  void apply(const network::Port::Outcome& outcome, uint32_t local, network::Transit& packet);
  [[nodiscard]] network::PortId port_after(network::PortId port, const network::Transit& packet) const;
  [[nodiscard]] records::PortSample sample_of(uint32_t local) const;

  const scenario::Scenario& scenario_;
  const Layout& layout_;
  Exits& exits_;
  network::PortNumbering numbering_;
  network::LinkHistory history_;
  network::Partitions partitions_;
  std::vector<Signpost> signposts_;  // By port.
  std::vector<LocalPort> ports_;
  std::vector<network::PortId> port_ids_;
  std::vector<Trouble> troubles_;
  std::array<std::vector<Event>, 3> queues_;  // A heap for each stage.
};

}  // namespace simclock::engine
