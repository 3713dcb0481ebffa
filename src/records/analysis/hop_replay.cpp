#include "records/analysis/hop_replay.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "base/error.h"
#include "base/hash.h"
#include "base/prefetch.h"
#include "network/flow_hash.h"
#include "records/analysis/past_events.h"
#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

using network::PortId;

template <class... Numbers>
uint64_t sum_of(Numbers... numbers) {
  return hash64(bytes_of(std::array{static_cast<uint64_t>(numbers)...}));
}

}  // namespace

PastNetwork::PastNetwork(const SavedRun& run, uint32_t version)
    : scenario(run.scenario),
      end(run.manifest.run_end),
      lacks_turns(version < kVersionWithTurns),
      settles_at_once(version < kVersionWithHeldPackets),
      draws_delays_from_seed(version < kVersionWithTimedDrops),
      has_earlier_background(version < kVersionWithDisks),
      decisions(decisions_of(run)),
      numbering(scenario),
      history(scenario),
      partition_sides(scenario),
      order(network::order_guests(scenario)),
      states(scenario),
      routes(scenario, order, states) {}

Launch::Launch(const PastNetwork& past, const ShownPacket& packet)
    : sent(packet.sent),
      ended(packet.dropped() ? packet.delivered : packet.arrival),
      source(packet.source),
      receiver(packet.destination),
      flow(network::flow_hash(packet.bytes, past.scenario.seed)),
      ports(network::ports_of(packet.bytes)),
      size(packet.size) {
  // Before version 5, a packet that had a route was recorded as having none if its TTL ran out.
  if (packet.fate == Fate::kTtlExpired ||
      (packet.fate == Fate::kNoRoute && past.settles_at_once && !past.lacks_turns)) {
    expires_at = packet.dropped_at;
    expires_as = packet.fate;
  }
}

HopReplay::HopReplay(const PastNetwork& past)
    : past_(past),
      decisions_(past.decisions),
      partitions_(past.partition_sides, decisions_),
      cued_links_(past.scenario.network, decisions_),
      ports_(past.numbering.count()),
      earlier_ports_(past.settles_at_once ? past.numbering.count() : 0) {}

void HopReplay::send(std::span<const Launch> launches) {
  constexpr size_t kBatch = 1 << 13;
  for (; !launches.empty(); launches = launches.subspan(ways_.size())) {
    ways_.resize(std::min(launches.size(), kBatch));
    // While it waits for the last of them, this thread must not begin a whole other replay.
    tbb::this_task_arena::isolate([&] {
      tbb::parallel_for(size_t{0}, ways_.size(), [&](size_t index) { ways_[index] = usual_way_of(launches[index]); });
    });
    for (size_t index = 0; index < ways_.size(); ++index) {
      if (launches[index].turn == 0) {
        run_until(launches[index].sent);
      }
      launch(launches[index], ways_[index]);
    }
  }
}

void HopReplay::run_until(Instant until) {
  for (;;) {
    const Instant next_move = moving_.next_due();
    if (!alarms_.empty() && alarms_.begin()->first <= std::min(until, next_move)) {
      const auto [at, id] = alarms_.extract(alarms_.begin()).value();
      release(id, at);
    } else if (next_move <= until && next_move != kNever) {
      cross(static_cast<Moving&>(*moving_.pop().packet));
    } else {
      return;
    }
  }
}

void HopReplay::give_journeys(const std::function<void(const Journey&)>& take) {
  for (; !followed_.empty() && followed_.front().has_ended; followed_.pop_front()) {
    take(followed_.front().journey);
  }
}

std::optional<uint64_t> HopReplay::mark_seam(Instant at) {
  run_until(at);
  if (past_.has_earlier_background ||
      std::ranges::any_of(held_, [](const auto& each) { return !each.second.empty(); })) {
    return std::nullopt;
  }
  uint64_t sum = 0;
  moving_.for_each([&](const network::PortEvent& event) {
    const auto& packet = static_cast<const Moving&>(*event.packet);
    sum += sum_of(packet.source, to_ns(packet.sent), packet.turn, to_ns(packet.at), packet.came_from,
                  packet.waited.count(), packet.way.next, packet.way.end);
  });
  for (PortId id = 0; id < ports_.size(); ++id) {
    if (const std::optional<network::Port>& port = ports_[id]; port && port->worth_saving(at)) {
      if (past_.history.background(id) != nullptr) {
        return std::nullopt;
      }
      sum += sum_of_port(id, *port, at);
    }
  }
  return sum;
}

uint64_t HopReplay::sum_of_port(PortId id, const network::Port& port, Instant at) const {
  const network::PortState state = port.save(id);
  uint64_t sum = 0;
  // A plain port never reads it.
  const Instant last_arrival = port.plain_latency() == 0ns ? state.last_arrival : at;
  if (std::max(state.busy_until, last_arrival) > at) {
    sum += sum_of(id, to_ns(std::max(state.busy_until, at)), to_ns(std::max(last_arrival, at)));
  }
  for (const auto& [starts, size] : state.waiting) {
    sum += starts > at ? sum_of(id, to_ns(starts), size, 0) : 0;
  }
  if (state.random != network::Port(past_.scenario, past_.history, decisions_, id).save(id).random) {
    sum += hash64(state.random, id);
  }
  return sum;
}

void HopReplay::take_over(const HopReplay& earlier, uint64_t first_own) {
  const uint64_t first = earlier.followed_.empty() ? first_own : earlier.followed_.front().number;
  while (!followed_.empty() && followed_.front().number < first) {
    followed_.pop_front();
  }
  for (size_t index = 0; const Followed& theirs : earlier.followed_) {
    ensure(index < followed_.size() && followed_[index].number == theirs.number, "two replays follow other packets");
    Followed& own = followed_[index++];
    if (theirs.has_ended) {
      own = theirs;
    } else {
      std::vector<Journey::Hop>& hops = own.journey.hops;
      const auto last = std::ranges::find(hops, theirs.journey.hops.back().arrived, &Journey::Hop::arrived);
      ensure(last != hops.end(), "two replays disagree about a packet at their seam");
      hops.insert(hops.erase(hops.begin(), last + 1), theirs.journey.hops.begin(), theirs.journey.hops.end());
    }
  }
}

std::optional<PortId> HopReplay::next_port(PortId came_from, network::StateId state, GuestId receiver,
                                           uint32_t flow) const {
  const scenario::RouterId router = past_.numbering.far_router(came_from);
  if (!past_.states.connects(state, router, past_.scenario.guests[receiver].router)) {
    return std::nullopt;
  }
  const auto choices = past_.routes.choices(router, state, past_.order.ranks[receiver]);
  return choices[network::choose_port(router, flow, choices.size())];
}

HopReplay::Way HopReplay::usual_way_of(const Launch& launch) const {
  Way way{.to = launch.receiver, .flow = launch.flow};
  for (PortId last = past_.numbering.uplink(launch.source);
       way.end < way.ports.size() && !past_.numbering.is_downlink(last);) {
    last = way.ports[way.end++] = next_port(last, network::kAllLinksUp, way.to, way.flow).value();
  }
  return way;
}

network::Port& HopReplay::port(PortId id) {
  if (!ports_[id]) {
    ports_[id].emplace(past_.scenario, past_.history, decisions_, id);
    if (past_.draws_delays_from_seed) {
      ports_[id]->draw_delays_from_seed();
    }
    if (const network::BackgroundInflows* inflows = past_.history.background(id);
        inflows != nullptr && past_.has_earlier_background) {
      ports_[id]->draw_background_from(std::make_unique<earlier::Background>(
          *inflows, past_.scenario.network.mtu, network::Background::random_for(past_.scenario, id), past_.history,
          decisions_));
    }
  }
  return *ports_[id];
}

void HopReplay::launch(const Launch& sent, const Way& way) {
  const PortId id = past_.numbering.uplink(sent.source);
  if (unused_.empty()) {
    unused_.push_back(&packets_.emplace_back());
  }
  Moving& packet = *unused_.back();
  unused_.pop_back();
  packet = {{.at = sent.sent,
             .sent = sent.sent,
             .turn = sent.turn,
             .came_from = id,
             .source = sent.source,
             .size = sent.size},
            sent.chosen ? &followed_.emplace_back(Followed{*sent.chosen, sent.number}) : nullptr,
            sent.receiver,
            sent.expires_at,
            sent.expires_as,
            {},
            sent.ports,
            way};
  join(packet, id);
}

network::StateId HopReplay::routes_for(const Moving& packet) {
  const scenario::Network& network = past_.scenario.network;
  return past_.states.at(past_.settles_at_once ? packet.sent + network.routing_lag() - network.reconverge : packet.at,
                         cued_links_);
}

bool HopReplay::has_route(const Moving& packet) {
  return past_.states.connects(routes_for(packet), past_.numbering.far_router(packet.came_from),
                               past_.scenario.guests[packet.way.to].router);
}

void HopReplay::cross(Moving& packet) {
  Way& way = packet.way;
  const network::StateId state = routes_for(packet);
  if (state != network::kAllLinksUp) {
    way.end = 0;
  }
  const std::optional<PortId> next =
      way.next < way.end ? way.ports[way.next++] : next_port(packet.came_from, state, way.to, way.flow);
  if (!next) {
    return end(packet, {.fate = Fate::kNoRoute});
  }
  const PortId id = *next;
  id == packet.expires_at ? go_on(packet, id, {.fate = packet.expires_as, .left = packet.at}) : join(packet, id);
}

void HopReplay::join(Moving& packet, PortId id) {
  if (past_.settles_at_once) {
    if (!earlier_ports_[id]) {
      earlier_ports_[id] =
          std::make_unique<earlier::Port>(past_.scenario, past_.history, decisions_, id, past_.lacks_turns);
    }
    return go_on(packet, id, earlier_ports_[id]->send(packet.at, packet.sent, packet.size));
  }
  if (!port(id).is_clear_at(packet.at)) {
    release(id, packet.at);
  }
  const network::Port::Outcome outcome = port(id).send(packet.at, std::span(blank_).first(packet.size),
                                                       packet.came_from, past_.history, id, &packet.trail);
  if (outcome.is_held()) {
    held_[id].push_back(&packet);
    alarms_.emplace(port(id).next_release(), id);
  } else {
    go_on(packet, id, outcome);
  }
}

void HopReplay::release(PortId id, Instant now) {
  while (const auto outcome = port(id).release(now, past_.end)) {
    go_on(*held_[id].front(), id, *outcome);
    held_[id].pop_front();
  }
  if (const Instant next = port(id).next_release(); next != kNever) {
    alarms_.emplace(next, id);
  }
}

// With what befalls it at its guests' ports, besides what the port itself does.
Fate HopReplay::fate_at(PortId id, const Moving& packet, Fate fate) {
  const bool is_first = past_.numbering.is_uplink(id) && fate != Fate::kSenderOff;
  const bool is_last = past_.numbering.is_downlink(id) && fate == Fate::kDelivered;
  if (is_first && past_.settles_at_once && !has_route(packet)) {
    return Fate::kNoRoute;
  }
  const Instant judged_at = past_.settles_at_once ? packet.sent : packet.sent + packet.waited;
  return (is_first || is_last) && partitions_.separate(packet.source, packet.receiver, packet.ports, judged_at)
             ? Fate::kPartition
             : fate;
}

void HopReplay::go_on(Moving& packet, PortId id, network::Port::Outcome outcome) {
  packet.waited += outcome.left - packet.at;
  outcome.fate = fate_at(id, packet, outcome.fate);
  const bool arrived = outcome.fate == Fate::kDelivered;
  if (packet.followed != nullptr) {
    packet.followed->journey.hops.push_back(
        {id, packet.at, outcome.left - packet.at, arrived ? outcome.arrival : kNever});
  }
  if (arrived && !past_.numbering.is_downlink(id)) {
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

void HopReplay::end(Moving& packet, const network::Port::Outcome& outcome) {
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

}  // namespace simclock::records
