#include "records/analysis/journeys.h"

#include <netinet/ip.h>
#include <tbb/parallel_for.h>

#include <deque>
#include <set>

#include "base/prefetch.h"
#include "network/event_queue.h"
#include "network/flow_hash.h"
#include "network/partitions.h"
#include "network/port.h"
#include "network/route_table.h"
#include "records/analysis/doubts.h"
#include "records/analysis/earlier/port.h"
#include "records/analysis/past_events.h"
#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

using network::PortId;

// Those that a guest sent at one instant. In records without turns, their IP ids tell the order within a connection.
void put_in_sending_order(std::vector<const ShownPacket*>& burst) {
  const uint16_t first = ntohs(load<iphdr>(burst.front()->bytes.data()).id);
  std::ranges::stable_sort(burst, {}, [&](const ShownPacket* packet) {
    const auto header = load<iphdr>(packet->bytes.data());
    return std::tuple(packet->turn, static_cast<int16_t>(ntohs(header.id) - first),
                      ntohs(header.frag_off) & IP_OFFMASK);
  });
}

// Each TCP connection counts its IP ids for itself.
bool ids_tell_order(const std::vector<const ShownPacket*>& burst) {
  const auto is_tcp = [](const ShownPacket* packet) {
    return load<iphdr>(packet->bytes.data()).protocol == IPPROTO_TCP;
  };
  const auto is_of_first_flow = [&](const ShownPacket* packet) {
    return network::flow_hash(packet->bytes, 0) == network::flow_hash(burst.front()->bytes, 0);
  };
  return std::ranges::none_of(burst, is_tcp) || std::ranges::all_of(burst, is_of_first_flow);
}

// Only its segments tell which release made a run, since `collect` writes all else anew.
uint32_t engine_version(const SavedRun& run) {
  const auto tape = std::ranges::find_if(run.manifest.tapes, [](const auto& each) { return each.second.bytes > 0; });
  return tape == run.manifest.tapes.end()
             ? kSegmentVersion
             : TapeFile(records_folder(run.folder) / tape->first.file_name()).header_at(0).version;
}

class Replay {
 public:
  Replay(const SavedRun& run, uint32_t version, const Filter& filter, std::function<void(const Journey&)> take)
      : scenario_(run.scenario),
        end_(run.manifest.run_end),
        lacks_turns_(version < kVersionWithTurns),
        settles_at_once_(version < kVersionWithHeldPackets),
        draws_delays_from_seed_(version < kVersionWithTimedDrops),
        has_earlier_background_(version < kVersionWithDisks),
        filter_(filter),
        take_(std::move(take)),
        decisions_(decisions_of(run)),
        numbering_(scenario_),
        history_(scenario_),
        partition_sides_(scenario_),
        partitions_(partition_sides_, decisions_),
        order_(network::order_guests(scenario_)),
        states_(scenario_),
        cued_links_(scenario_.network, decisions_),
        routes_(scenario_, order_, states_),
        ports_(numbering_.count()),
        earlier_ports_(settles_at_once_ ? numbering_.count() : 0) {}

  void send(std::span<const ShownPacket> packets) {
    ways_.resize(packets.size());
    tbb::parallel_for(size_t{0}, packets.size(), [&](size_t index) { ways_[index] = usual_way_of(packets[index]); });
    std::vector<const ShownPacket*> burst;
    for (size_t next = 0; next < packets.size(); burst.clear()) {
      const ShownPacket& first = packets[next];
      for (; next < packets.size() && packets[next].sent == first.sent && packets[next].source == first.source;
           ++next) {
        burst.push_back(&packets[next]);
      }
      put_in_sending_order(burst);
      run_until(first.sent);
      const bool is_guessed = lacks_turns_ && !ids_tell_order(burst);
      for (uint32_t turn = 0; const ShownPacket* packet : burst) {
        launch(*packet, ways_[packet - packets.data()], turn++, is_guessed);
      }
    }
  }

  void run_until(Instant until) {
    for (;;) {
      const Instant next_move = moving_.next_due();
      if (!alarms_.empty() && alarms_.begin()->first <= std::min(until, next_move)) {
        const auto [at, id] = alarms_.extract(alarms_.begin()).value();
        release(id, at);
      } else if (next_move <= until && next_move != kNever) {
        cross(static_cast<Moving&>(*moving_.pop().packet));
      } else {
        break;
      }
    }
    for (; !followed_.empty() && followed_.front().has_ended; followed_.pop_front()) {
      take_(followed_.front().journey);
    }
  }

 private:
  struct Followed {
    Journey journey;
    bool has_ended = false;
  };
  // A packet's first ports after its uplink, while all links are up. Finding them is much of the work, and needs no
  // order.
  struct Way {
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
                                                uint32_t flow) const {
    const scenario::RouterId router = numbering_.far_router(came_from);
    if (!states_.connects(state, router, scenario_.guests[receiver].router)) {
      return std::nullopt;
    }
    const auto choices = routes_.choices(router, state, order_.ranks[receiver]);
    return choices[network::choose_port(router, flow, choices.size())];
  }

  [[nodiscard]] Way usual_way_of(const ShownPacket& packet) const {
    require(packet.bytes.size() >= kIpHeaderBytes && packet.size <= kLargestMtu, "a packet has an impossible size");
    Way way{.flow = network::flow_hash(packet.bytes, scenario_.seed)};
    for (PortId last = numbering_.uplink(packet.source); way.end < way.ports.size() && !numbering_.is_downlink(last);) {
      last = way.ports[way.end++] = next_port(last, network::kAllLinksUp, packet.destination, way.flow).value();
    }
    return way;
  }

  network::Port& port(PortId id) {
    if (!ports_[id]) {
      ports_[id].emplace(scenario_, history_, decisions_, id);
      if (draws_delays_from_seed_) {
        ports_[id]->draw_delays_from_seed();
      }
      if (const network::BackgroundInflows* inflows = history_.background(id);
          inflows != nullptr && has_earlier_background_) {
        ports_[id]->draw_background_from(std::make_unique<earlier::Background>(
            *inflows, scenario_.network.mtu, network::Background::random_for(scenario_, id), history_, decisions_));
      }
    }
    return *ports_[id];
  }

  void launch(const ShownPacket& sent, const Way& way, uint32_t turn, bool turn_is_guessed) {
    const PortId id = numbering_.uplink(sent.source);
    if (unused_.empty()) {
      unused_.push_back(&packets_.emplace_back());
    }
    Moving& packet = *unused_.back();
    unused_.pop_back();
    packet = {
        {.at = sent.sent, .sent = sent.sent, .turn = turn, .came_from = id, .source = sent.source, .size = sent.size}};
    packet.receiver = sent.destination;
    packet.way = way;
    packet.ports = network::ports_of(sent.bytes);
    // Before version 5, a packet that had a route was recorded as having none if its TTL ran out.
    if (sent.fate == Fate::kTtlExpired || (sent.fate == Fate::kNoRoute && settles_at_once_ && !lacks_turns_)) {
      packet.expires_at = sent.dropped_at;
      packet.expires_as = sent.fate;
    }
    if (chooses(filter_, sent)) {
      packet.followed = &followed_.emplace_back(Followed{{.packet = sent, .turn_is_guessed = turn_is_guessed}});
      packet.followed->journey.packet.bytes = {};
    }
    join(packet, id);
  }

  [[nodiscard]] network::StateId routes_for(const Moving& packet) {
    const scenario::Network& network = scenario_.network;
    return states_.at(settles_at_once_ ? packet.sent + network.routing_lag() - network.reconverge : packet.at,
                      cued_links_);
  }

  [[nodiscard]] bool has_route(const Moving& packet) {
    return states_.connects(routes_for(packet), numbering_.far_router(packet.came_from),
                            scenario_.guests[packet.receiver].router);
  }

  void cross(Moving& packet) {
    Way& way = packet.way;
    const network::StateId state = routes_for(packet);
    if (state != network::kAllLinksUp) {
      way.end = 0;
    }
    const std::optional<PortId> next =
        way.next < way.end ? way.ports[way.next++] : next_port(packet.came_from, state, packet.receiver, way.flow);
    if (!next) {
      return end(packet, {.fate = Fate::kNoRoute});
    }
    const PortId id = *next;
    id == packet.expires_at ? go_on(packet, id, {.fate = packet.expires_as, .left = packet.at}) : join(packet, id);
  }

  void join(Moving& packet, PortId id) {
    if (settles_at_once_) {
      if (!earlier_ports_[id]) {
        earlier_ports_[id] = std::make_unique<earlier::Port>(scenario_, history_, decisions_, id, lacks_turns_);
      }
      return go_on(packet, id, earlier_ports_[id]->send(packet.at, packet.sent, packet.size));
    }
    if (!port(id).is_clear_at(packet.at)) {
      release(id, packet.at);
    }
    const network::Port::Outcome outcome =
        port(id).send(packet.at, std::span(blank_).first(packet.size), packet.came_from, history_, id, &packet.trail);
    if (outcome.is_held()) {
      held_[id].push_back(&packet);
      alarms_.emplace(port(id).next_release(), id);
    } else {
      go_on(packet, id, outcome);
    }
  }

  void release(PortId id, Instant now) {
    while (const auto outcome = port(id).release(now, end_)) {
      go_on(*held_[id].front(), id, *outcome);
      held_[id].pop_front();
    }
    if (const Instant next = port(id).next_release(); next != kNever) {
      alarms_.emplace(next, id);
    }
  }

  // With what befalls it at its guests' ports, besides what the port itself does.
  Fate fate_at(PortId id, const Moving& packet, Fate fate) {
    const bool is_first = numbering_.is_uplink(id) && fate != Fate::kSenderOff;
    const bool is_last = numbering_.is_downlink(id) && fate == Fate::kDelivered;
    if (is_first && settles_at_once_ && !has_route(packet)) {
      return Fate::kNoRoute;
    }
    const Instant judged_at = settles_at_once_ ? packet.sent : packet.sent + packet.waited;
    return (is_first || is_last) && partitions_.separate(packet.source, packet.receiver, packet.ports, judged_at)
               ? Fate::kPartition
               : fate;
  }

  void go_on(Moving& packet, PortId id, network::Port::Outcome outcome) {
    packet.waited += outcome.left - packet.at;
    outcome.fate = fate_at(id, packet, outcome.fate);
    const bool arrived = outcome.fate == Fate::kDelivered;
    if (packet.followed != nullptr) {
      packet.followed->journey.hops.push_back(
          {id, packet.at, outcome.left - packet.at, arrived ? outcome.arrival : kNever});
    }
    if (arrived && !numbering_.is_downlink(id)) {
      packet.at = outcome.arrival;
      packet.came_from = id;
      moving_.push({.due = packet.at, .packet = &packet, .came_from = id, .bytes_to_fetch = sizeof packet});
      if (packet.way.next < packet.way.end) {
        prefetch(ports_[packet.way.ports[packet.way.next]]);
      }
    } else {
      end(packet, outcome);
    }
  }

  void end(Moving& packet, const network::Port::Outcome& outcome) {
    const bool arrived = outcome.fate == Fate::kDelivered;
    if (packet.followed != nullptr) {
      const ShownPacket& traced = packet.followed->journey.packet;
      const bool end_is_untold = traced.fate == Fate::kInFlight ||
                                 (arrived && (traced.fate == Fate::kGuestOff || traced.fate == Fate::kGuestPaused));
      packet.followed->journey.matches_trace = traced.arrival != kNever ? arrived && traced.arrival == outcome.arrival
                                                                        : end_is_untold || traced.fate == outcome.fate;
      packet.followed->has_ended = true;
    }
    unused_.push_back(&packet);
  }

  const scenario::Scenario& scenario_;
  Instant end_;
  bool lacks_turns_;      // 0.3.0 or an earlier release made the run.
  bool settles_at_once_;  // 0.9.0 or an earlier one did, which fixed a packet's routes and partitions as it was sent.
  bool draws_delays_from_seed_;
  bool has_earlier_background_;  // 0.13.0 or an earlier one did.
  const Filter& filter_;
  std::function<void(const Journey&)> take_;
  events::Decisions decisions_;
  network::PortNumbering numbering_;
  network::LinkHistory history_;
  network::PartitionSides partition_sides_;
  network::Partitions partitions_;
  network::GuestOrder order_;
  network::LinkStates states_;
  network::CuedLinkStates cued_links_;
  network::RouteTable routes_;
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

}  // namespace

void for_each_journey(const SavedRun& run, const Filter& filter, const std::function<void(const Journey&)>& take) {
  const uint32_t version = engine_version(run);
  const bool is_earlier = version < kVersionWithTurns;
  Doubts doubts(network::PortNumbering(run.scenario), [&](const Journey& journey) {
    if (chooses(filter, journey.packet)) {
      take(journey);
    }
  });
  const Filter all;
  Replay replay(run, version, is_earlier ? all : filter,
                is_earlier ? [&](const Journey& journey) { doubts.add(journey); } : take);
  // What is sent later can still get ahead of a chosen packet, for as long as any packet travels.
  const Instant until = std::min(start_of(filter.end_interval() + run.manifest.lag + 1), kNever);
  for_each_packet_batch(run, {.filter = {.until = until}, .with_bytes = true},
                        [&](auto packets) { replay.send(packets); });
  replay.run_until(kNever);
  doubts.finish();
}

}  // namespace simclock::records
