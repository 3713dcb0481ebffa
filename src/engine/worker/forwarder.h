#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "engine/worker/forwarding_table.h"
#include "engine/worker/held_packets.h"
#include "engine/worker/stage_queue.h"
#include "network/partitions.h"
#include "network/port.h"
#include "network/transit.h"
#include "records/recorder.h"

namespace simclock::engine {

// What a checkpoint keeps of one worker's ports, and of the packets on their way to them.
struct ForwarderState {
  std::vector<network::PortState> ports;
  std::vector<std::array<uint8_t, sizeof(records::PortSample)>> unsampled;
  std::string packets;
  std::string held_packets;       // Each port's in order.
  Instant first_packet = kNever;  // In true time, when a port must next deal with one.
  Instant foreseen_until;         // No event of the scenario that comes later has been applied to a packet.
  SIMCLOCK_FIELDS(ports, unsampled, packets, held_packets, first_packet, foreseen_until)
};

// One worker's part of the network: its ports, and the packets that are due at them, in shifted time.
class Forwarder {
 public:
  class Exits {
   public:
    // The packet is whole.
    virtual void to_worker(WorkerId worker, Instant due, network::Transit& packet) = 0;
    // A hint: to_guest will soon be called, in about this order.
    virtual void expect(Instant due, network::Transit& packet) = 0;
    // The packet has passed its destination's downlink, or was dropped. `packet.at` is its arrival.
    virtual void to_guest(network::OwnedTransit packet) = 0;

   protected:
    ~Exits() = default;
  };

  Forwarder(const scenario::Scenario& scenario, const HostLayout& layout, WorkerId worker,
            const events::Decisions& decisions, Exits& exits);
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  ~Forwarder();

  // A packet leaves one of this worker's guests. It sets off with others, by the next call of run_outbound().
  void launch(GuestId source, GuestId destination, Instant sent, uint32_t turn, ByteView bytes,
              const HeldBytes* rest = nullptr);
  // Queues a packet for its next port, which is this worker's. Returns when it is due there.
  Instant enqueue(network::OwnedTransit packet);
  // The instant of a cue has become known, or earlier.
  void hear_cues();
  void note_early_end(Instant end) { end_ = end; }

  [[nodiscard]] Instant next_event() const {
    return std::min({next_in(Stage::kInbound), next_in(Stage::kOutbound), next_in(Stage::kShared)});
  }
  [[nodiscard]] bool is_copier() const { return is_copier_; }
  // Ghosts lead to nothing that their packets do not, so no other worker need wait for them.
  [[nodiscard]] bool has_only_ghosts() const { return is_copier_ && packets_at_copies_ == 0; }
  [[nodiscard]] Instant next_in(Stage stage) const {
    return std::min(queues_[static_cast<size_t>(stage)].next_due(), held_[static_cast<size_t>(stage)].next_due());
  }

  // Other workers will send nothing more that is due before `known_until`.
  void run_inbound(Instant until, Instant known_until) { run_due(Stage::kInbound, until, known_until); }
  void run_outbound(Instant until);
  void run_shared(Instant until) { run_due(Stage::kShared, until, until); }
  // Packets cost less in batches, so the outbound stage may lag: but not with one for this worker's own guests.
  [[nodiscard]] bool is_outbound_urgent() const { return is_outbound_urgent_; }

  // Brings the ports that a packet has yet to cross into the cache. It must be queued for an inbound one.
  void fetch_way(const network::Transit& packet) const;

  // At the end of each of the worker's intervals. Quiet ports are passed over, and their counts carry on.
  void sample_busy_ports();
  // What the quiet ones are left with when all is over, as of `end` or of their last packets.
  void sample_all_ports(Instant end);
  // Those that have been taken, among the records of the interval that begins then.
  void record_samples(records::Recorder& recorder, Instant interval);

  // At shifted time `at`. Packets that bear its `mark` have overtaken the checkpoint, and are left out.
  [[nodiscard]] ForwarderState save(Instant at, uint8_t mark);
  // Takes this worker's share of what a worker of any plan saved.
  void restore(const ForwarderState& state);

 private:
  // All that a hop reads and writes, in one cache line.
  struct alignas(kCacheLine) LocalPort {
    network::Port port;
    Duration offset;
    ForwardingTable::ForwardingEntry table_entry;
    network::PortId id = 0;
    uint32_t is_touched : 1 = 0;
    uint32_t lands_on_time : 1 = 0;  // A downlink whose packets reach the guest only once they are due there.
    uint32_t packets : 30 = 0;       // Since its last sample, like `bytes`.
    uint64_t bytes = 0;
  };
  static_assert(sizeof(LocalPort) == kCacheLine);
  struct Trouble {
    uint32_t peak_queue_bytes = 0;
    bool is_sampled = false;  // Or due to be, in the interval of its last packet.
    Duration peak_wait{};
  };
  using Event = PortEvent;

  StageQueue& queue_of(Stage stage) { return queues_[static_cast<size_t>(stage)]; }
  HeldPackets& held_in(Stage stage) { return held_[static_cast<size_t>(stage)]; }

  // Of the copies of a port, only the first is recorded and saved.
  [[nodiscard]] bool speaks_for_its_ports() const { return !is_copier_ || worker_ == layout_.copies.copiers.front(); }
  // The first of a row that a checkpoint has kept, or its ghost.
  [[nodiscard]] network::OwnedTransit restored(ByteView row) const;
  // In true time: when its port must next deal with it.
  [[nodiscard]] Instant turn_of(const network::Transit& packet) const;
  void land(uint32_t local, network::OwnedTransit packet);
  void hand_over(network::OwnedTransit packet);
  [[nodiscard]] bool has_cold_ports(Stage stage) const;
  void set_off();
  void leave_guest(uint32_t uplink, network::OwnedTransit packet, const network::Port::Outcome& outcome);
  void run_due(Stage stage, Instant until, Instant draw_until);
  void draw(Stage stage, Instant until);
  void fetch_ways(Stage stage, std::span<const Event> events) const;
  void travel(const Event& event, Instant until);
  // Passes on a packet whose outcome the port gave at `now`. If it is for another of this worker's ports, that is
  // returned, and the packet is still the caller's.
  std::optional<uint32_t> pass_on(uint32_t local, Instant now, network::OwnedTransit& packet);
  // The part of that which a router does.
  std::optional<uint32_t> turn(uint32_t local, network::Transit& packet);
  void choose_routes(scenario::RouterId router, network::Transit& packet);
  void wait_at(uint32_t local, network::OwnedTransit packet);
  // Returns false if the port holds the packet.
  bool cross(uint32_t local, network::OwnedTransit& packet);
  // Takes the packet, if the outcome is that it is held.
  network::Port::Outcome send_slowly(uint32_t local, network::OwnedTransit& packet);
  // Brings the port up to its next release, and passes on the packets that it need hold no longer.
  void wake(uint32_t local);
  void set_alarm(uint32_t local);
  // For a packet that `joined` the port's queue then.
  void apply(const network::Port::Outcome& outcome, uint32_t local, network::Transit& packet, Instant joined);
  void apply_slowly(const network::Port::Outcome& outcome, uint32_t local, network::Transit& packet, Instant joined);
  // A packet counts when it leaves the queue, however much sooner or later the port gives its outcome.
  void count(uint32_t local, uint32_t size, Instant joined, Instant left, bool is_dropped);
  void touch(LocalPort& port);
  void note_joining(uint32_t local, Instant at);
  void leave_interval(uint32_t local, int64_t next);
  [[nodiscard]] bool has_carried_enough(uint32_t local) const;
  [[nodiscard]] bool has_figures(uint32_t local) const;
  void sample_if_busy(uint32_t local);
  void take_sample(uint32_t local);
  // Its shift counts from interval 0.
  [[nodiscard]] records::PortSample sample_of(uint32_t local) const;

  const scenario::Scenario& scenario_;
  const PlanLayout& layout_;
  WorkerId worker_;
  bool is_copier_;
  size_t packets_at_copies_ = 0;  // Other than ghosts.
  Exits& exits_;
  network::PortNumbering numbering_;
  const network::LinkHistory& history_;
  network::Partitions partitions_;
  network::CuedLinkStates cued_links_;
  ForwardingTable forwarding_table_;
  std::vector<bool> is_own_guest_;
  HotTable<LocalPort> ports_;
  HotTable<Trouble> troubles_;
  HotTable<Instant> last_joined_;             // By port.
  std::vector<network::PortId> touched_;      // Since the last sampling, so that idle ports cost it nothing.
  std::vector<records::PortSample> samples_;  // Taken, and not yet recorded.
  std::vector<Event> launched_;               // At their uplinks.
  std::array<StageQueue, 3> queues_;          // By stage.
  std::array<HeldPackets, 3> held_;           // Likewise.
  std::array<size_t, 3> port_counts_{};
  bool is_outbound_urgent_ = false;
  bool routes_change_;
  Instant foreseen_until_;
  Instant end_ = kNever;
};

}  // namespace simclock::engine
