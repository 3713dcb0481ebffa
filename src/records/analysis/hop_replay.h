#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "network/event_queue.h"
#include "network/partitions.h"
#include "network/port.h"
#include "network/route_table.h"
#include "records/analysis/earlier/port.h"
#include "records/analysis/journeys.h"

namespace simclock::records {

// A run's network, as the release with that version of segments made it. Threads may share it.
struct PastNetwork {
  PastNetwork(const SavedRun& run, uint32_t version);

  const scenario::Scenario& scenario;
  Instant end;
  bool lacks_turns;      // 0.3.0 or an earlier release made the run.
  bool settles_at_once;  // 0.9.0 or an earlier one did, which fixed a packet's routes and partitions as it was sent.
  bool draws_delays_from_seed;
  bool has_earlier_background;  // 0.13.0 or an earlier one did.
  events::Decisions decisions;
  network::PortNumbering numbering;
  network::LinkHistory history;
  network::PartitionSides partition_sides;
  network::GuestOrder order;
  network::LinkStates states;
  network::RouteTable routes;
};

// A traced packet, as the network was given it.
struct Launch {
  Launch() = default;
  Launch(const PastNetwork& past, const ShownPacket& packet);

  Instant sent;
  Instant ended;                    // By the trace.
  uint64_t number = 0;              // Among all, in the order in which they were sent.
  std::unique_ptr<Journey> chosen;  // With no hops. Null unless they are wanted.
  GuestId source = 0;
  GuestId receiver = 0;
  uint32_t flow = 0;
  uint32_t turn = 0;
  std::optional<network::PortId> expires_at;
  std::optional<network::PacketPorts> ports;
  uint16_t size = 0;
  Fate expires_as = Fate::kTtlExpired;
};

// Sends packets through a network that starts empty.
class HopReplay {
 public:
  explicit HopReplay(const PastNetwork& past);

  void send(std::span<const Launch> launches);
  void run_until(Instant until);
  // The chosen packets' journeys, in order, up to the first that has not ended.
  void give_journeys(const std::function<void(const Journey&)>& take);

  // Runs until then, and sums up all that bears on what comes later. Nothing if it cannot tell that.
  std::optional<uint64_t> mark_seam(Instant at);
  // For one that began in mid-run, and whose first seam was the same as the other's last. It goes on with that one's
  // journeys, and forgets its own from before them. Its first packet after the seam had that number.
  void take_over(const HopReplay& earlier, uint64_t first_own);

 private:
  using PortId = network::PortId;

  struct Followed {
    Journey journey;
    uint64_t number = 0;
    bool has_ended = false;
  };
  // A packet's first ports after its uplink, while all links are up. Finding them is much of the work, and needs no
  // order.
  struct Way {
    GuestId to = 0;
    uint32_t flow = 0;
    uint8_t next = 0;
    uint8_t end = 0;
    std::array<PortId, 22> ports{};
  };
  struct Moving : network::Transit {
    Followed* followed = nullptr;
    GuestId receiver = 0;
    std::optional<PortId> expires_at;
    Fate expires_as = Fate::kTtlExpired;
    network::Trail trail;
    std::optional<network::PacketPorts> ports;
    Way way;
  };

  // Nothing if the router has no route in that state.
  [[nodiscard]] std::optional<PortId> next_port(PortId came_from, network::StateId state, GuestId receiver,
                                                uint32_t flow) const;
  [[nodiscard]] Way usual_way_of(const Launch& launch) const;
  network::Port& port(PortId id);
  // 0 if it would treat all packets after `at` as a new one would.
  [[nodiscard]] uint64_t sum_of_port(PortId id, const network::Port& port, Instant at) const;
  void launch(const Launch& sent, const Way& way);
  [[nodiscard]] network::StateId routes_for(const Moving& packet);
  [[nodiscard]] bool has_route(const Moving& packet);
  void cross(Moving& packet);
  void join(Moving& packet, PortId id);
  void release(PortId id, Instant now);
  Fate fate_at(PortId id, const Moving& packet, Fate fate);
  void go_on(Moving& packet, PortId id, network::Port::Outcome outcome);
  void end(Moving& packet, const network::Port::Outcome& outcome);

  const PastNetwork& past_;
  events::Decisions decisions_;
  network::Partitions partitions_;
  network::CuedLinkStates cued_links_;
  std::vector<std::optional<network::Port>> ports_;
  std::vector<std::unique_ptr<earlier::Port>> earlier_ports_;
  std::map<PortId, std::deque<Moving*>> held_;
  std::set<std::pair<Instant, PortId>> alarms_;
  std::vector<Way> ways_;  // Of the batch that is being sent.
  std::deque<Moving> packets_;
  std::vector<Moving*> unused_;
  network::EventQueue moving_;
  std::deque<Followed> followed_;
  std::array<uint8_t, kLargestMtu> blank_{};
};

}  // namespace simclock::records
