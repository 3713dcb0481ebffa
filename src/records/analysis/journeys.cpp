#include "records/analysis/journeys.h"

#include <netinet/ip.h>

#include <deque>
#include <queue>

#include "network/flow_hash.h"
#include "network/partitions.h"
#include "network/port.h"
#include "network/route_table.h"
#include "records/analysis/doubts.h"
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

// Whether 0.3.0 or an earlier release made the run. Only its segments tell, since `collect` writes all else anew.
bool is_of_earlier_engine(const SavedRun& run) {
  const auto tape = std::ranges::find_if(run.manifest.tapes, [](const auto& each) { return each.second.bytes > 0; });
  return tape != run.manifest.tapes.end() &&
         TapeFile(records_folder(run.folder) / tape->first.file_name()).header_at(0).version < kVersionWithTurns;
}

class Replay {
 public:
  Replay(const SavedRun& run, bool is_of_earlier_engine, const Filter& filter, std::function<void(const Journey&)> take)
      : scenario_(run.scenario),
        is_of_earlier_engine_(is_of_earlier_engine),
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
        uplinks_(scenario_.guests.size()) {}

  void send(std::span<const ShownPacket> packets) {
    std::vector<const ShownPacket*> burst;
    for (size_t next = 0; next < packets.size(); burst.clear()) {
      const ShownPacket& first = packets[next];
      for (; next < packets.size() && packets[next].sent == first.sent && packets[next].source == first.source;
           ++next) {
        require(packets[next].bytes.size() >= kIpHeaderBytes && packets[next].size <= kLargestMtu,
                "a packet has an impossible size");
        burst.push_back(&packets[next]);
      }
      put_in_sending_order(burst);
      run_until(first.sent);
      const bool is_guessed = is_of_earlier_engine_ && !ids_tell_order(burst);
      for (const ShownPacket* packet : burst) {
        launch(*packet, is_guessed);
      }
    }
  }

  void run_until(Instant until) {
    while (!moving_.empty() && moving_.top().at <= until) {
      const Moving packet = moving_.top();
      moving_.pop();
      cross(packet);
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
  struct Moving {
    Instant at;
    PortId came_from;
    GuestId source;
    Instant sent;
    Instant departed;
    GuestId destination;
    uint32_t flow;
    network::StateId state;
    uint16_t size;
    Followed* followed;
    std::optional<PortId> expires_at;
    Fate expires_as = Fate::kTtlExpired;

    // As network::Transit::tie_order.
    bool operator>(const Moving& other) const {
      return std::tie(at, came_from, source, departed) >
             std::tie(other.at, other.came_from, other.source, other.departed);
    }
  };
  struct Uplink {
    Instant idle_at;
    std::unique_ptr<network::AccessLink> changing;
  };

  network::Port& port(PortId id) {
    if (!ports_[id]) {
      ports_[id].emplace(scenario_, history_, decisions_, id);
    }
    return *ports_[id];
  }

  void launch(const ShownPacket& sent, bool turn_is_guessed) {
    const PortId id = numbering_.uplink(sent.source);
    Uplink& uplink = uplinks_[sent.source];
    if (!uplink.changing) {
      uplink.changing = history_.changing_access(id, decisions_);
    }
    const Instant starts = std::max(sent.sent, uplink.idle_at);
    uplink.idle_at =
        starts + link_time((uplink.changing ? uplink.changing->at(sent.sent, starts) : numbering_.spec(id)).bandwidth,
                           sent.size);
    Moving packet{sent.sent,
                  id,
                  sent.source,
                  sent.sent,
                  uplink.idle_at,
                  sent.destination,
                  network::flow_hash(sent.bytes, scenario_.seed),
                  states_.at(sent.sent, cued_links_),
                  sent.size,
                  nullptr};
    // Before version 5, a packet that had a route was recorded as having none if its TTL ran out.
    if (sent.fate == Fate::kTtlExpired || (sent.fate == Fate::kNoRoute && !is_of_earlier_engine_)) {
      packet.expires_at = sent.dropped_at;
      packet.expires_as = sent.fate;
    }
    if (chooses(filter_, sent)) {
      packet.followed = &followed_.emplace_back(Followed{{.packet = sent, .turn_is_guessed = turn_is_guessed}});
      packet.followed->journey.packet.bytes = {};
    }
    network::Port::Outcome outcome = port(id).carry(sent.sent, uplink.idle_at, sent.size, history_, id);
    if (!states_.connects(packet.state, sent.source, sent.destination)) {
      outcome.fate = Fate::kNoRoute;
    } else if (partitions_.separate(sent.source, sent.destination, sent.sent)) {
      outcome.fate = Fate::kPartition;
    }
    go_on(packet, id, starts, outcome);
  }

  void cross(const Moving& packet) {
    const scenario::RouterId router = numbering_.far_router(packet.came_from);
    const auto choices = routes_.choices(router, packet.state, order_.ranks[packet.destination]);
    const PortId id = choices[network::choose_port(router, packet.flow, choices.size())];
    if (id == packet.expires_at) {
      return go_on(packet, id, packet.at, {.fate = packet.expires_as});
    }
    network::Port& next = port(id);
    if (is_of_earlier_engine_) {
      next.draw_background_by_peak_rate(packet.at);
    }
    const network::Port::Outcome outcome =
        next.send(packet.at, packet.sent, std::span(blank_).first(packet.size), history_, id);
    const bool was_sent = outcome.fate == Fate::kDelivered || outcome.fate == Fate::kLoss;
    const scenario::LinkSpec& spec = next.present_spec(history_, id);
    go_on(packet, id, was_sent ? next.busy_until() - link_time(spec.bandwidth, packet.size) : packet.at, outcome);
  }

  void go_on(Moving packet, PortId id, Instant started, const network::Port::Outcome& outcome) {
    const bool arrived = outcome.fate == Fate::kDelivered;
    if (packet.followed != nullptr) {
      packet.followed->journey.hops.push_back({id, packet.at, started - packet.at, arrived ? outcome.arrival : kNever});
    }
    if (arrived && !numbering_.is_downlink(id)) {
      packet.at = outcome.arrival;
      packet.came_from = id;
      moving_.push(packet);
    } else if (packet.followed != nullptr) {
      const ShownPacket& traced = packet.followed->journey.packet;
      const bool end_is_untold = traced.fate == Fate::kInFlight ||
                                 (arrived && (traced.fate == Fate::kGuestOff || traced.fate == Fate::kGuestPaused));
      packet.followed->journey.matches_trace = traced.arrival != kNever ? arrived && traced.arrival == outcome.arrival
                                                                        : end_is_untold || traced.fate == outcome.fate;
      packet.followed->has_ended = true;
    }
  }

  const scenario::Scenario& scenario_;
  bool is_of_earlier_engine_;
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
  std::vector<Uplink> uplinks_;
  std::priority_queue<Moving, std::vector<Moving>, std::greater<>> moving_;
  std::deque<Followed> followed_;
  std::array<uint8_t, kLargestMtu> blank_{};
};

}  // namespace

void for_each_journey(const SavedRun& run, const Filter& filter, const std::function<void(const Journey&)>& take) {
  const bool is_earlier = is_of_earlier_engine(run);
  Doubts doubts(network::PortNumbering(run.scenario), [&](const Journey& journey) {
    if (chooses(filter, journey.packet)) {
      take(journey);
    }
  });
  const Filter all;
  Replay replay(run, is_earlier, is_earlier ? all : filter,
                is_earlier ? [&](const Journey& journey) { doubts.add(journey); } : take);
  // What is sent later can still get ahead of a chosen packet, for as long as any packet travels.
  const Instant until = std::min(start_of(filter.end_interval() + run.manifest.lag + 1), kNever);
  for_each_packet_batch(run, {.filter = {.until = until}, .with_bytes = true},
                        [&](auto packets) { replay.send(packets); });
  replay.run_until(kNever);
  doubts.finish();
}

}  // namespace simclock::records
