#include "engine/worker/forwarder.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "network/header_changes.h"

namespace simclock::engine {
namespace {

using network::OwnedTransit;
using network::Transit;

constexpr size_t kBatch = StageQueue::kMostDrawn;
// What an inbound packet touches in its guest takes several grants to fetch.
constexpr size_t kInboundLead = 4;
constexpr size_t kPortsThatStayCached = 128;
constexpr uint32_t kHeadBytes = sizeof(Transit) + kCacheLine;
constexpr Duration kSoon = 200ns;

// At the router that is about to send it by `port`.
void lower_ttl(Transit& packet) {
  if (packet.ttl > 1) [[likely]] {
    --packet.ttl;
  } else if (packet.may_expire != 0) {
    packet.fate = Fate::kTtlExpired;
    packet.dropped_at = packet.port;
  }
}

}  // namespace

Forwarder::Forwarder(const scenario::Scenario& scenario, const HostLayout& layout, WorkerId worker,
                     const events::Decisions& decisions, Exits& exits)
    : scenario_(scenario),
      layout_(layout),
      exits_(exits),
      numbering_(scenario),
      history_(layout.history),
      partitions_(layout.partition_sides, decisions),
      cued_links_(scenario.network, decisions),
      forwarding_table_(scenario, layout, worker),
      is_own_guest_(scenario.guests.size()) {
  const auto entries = forwarding_table_.take_ports();
  ports_.reserve(entries.size());
  for (const auto& [id, table_entry] : entries) {
    ports_.push_back({{scenario, history_, decisions, id}, layout.ports[id].offset, table_entry, id});
    ++port_counts_[static_cast<size_t>(table_entry.stage)];
    if (table_entry.is_downlink) {
      is_own_guest_[numbering_.guest_of(id)] = true;
      if (events::must_land_on_time(scenario, scenario.guests[numbering_.guest_of(id)])) {
        ports_.back().lands_on_time = 1;
        ports_.back().table_entry.has_one_feeder = false;
      }
    }
  }
  troubles_.resize(ports_.size());
  last_joined_.resize(ports_.size());
}

Forwarder::~Forwarder() {
  for (const auto& queue : queues_) {
    queue.for_each([](const Event& event) { network::FreeTransit{}(event.packet); });
  }
}

void Forwarder::launch(GuestId source, GuestId destination, Instant sent, Instant departed, uint32_t turn,
                       ByteView bytes, const HeldBytes* rest) {
  const network::PortId uplink = numbering_.uplink(source);
  const uint32_t local = forwarding_table_.index_of(uplink);
  const Transit header{.at = sent,
                       .sent = sent,
                       .departed = departed,
                       .turn = turn,
                       .ttl = network::ttl_of(bytes),
                       .may_expire = network::ttl_of(bytes) < network::kLeastLastingTtl,
                       .port = uplink,
                       .source = source,
                       .destination = layout_.order.ranks[destination],
                       .flow = network::flow_hash(bytes, scenario_.seed)};
  OwnedTransit packet =
      rest != nullptr ? network::make_transit(header, bytes, *rest) : network::make_transit(header, bytes);
  choose_routes(*packet, destination);
  // A guest whose link changes has looked ahead for its bandwidth.
  if (ports_[local].port.plain_latency() == 0ns && scenario_.guests[source].fastest_access) {
    foreseen_until_ = std::max(foreseen_until_, departed);
  }
  launched_.push_back({sent, packet.release(), local});
  is_outbound_urgent_ = is_outbound_urgent_ || is_own_guest_[destination] || launched_.size() >= 2 * kBatch;
  // The rest of a busy step would push them out of the cache.
  if (launched_.size() >= 4 * kBatch) {
    set_off();
  }
}

void Forwarder::choose_routes(Transit& packet, GuestId destination) {
  const network::StateId state = layout_.link_states.at(packet.sent, cued_links_);
  if (!layout_.link_states.connects(state, packet.source, destination)) {
    packet.fate = Fate::kNoRoute;
    return;
  }
  packet.link_state = state;
  if (partitions_.separate(packet.source, destination, packet.sent)) {
    packet.fate = Fate::kPartition;
  }
}

[[gnu::always_inline]] inline void Forwarder::note_joining(uint32_t local, Instant at) {
  if (records::interval_of(at) != records::interval_of(last_joined_[local])) [[unlikely]] {
    leave_interval(local);
  } else if (ports_[local].port.plain_latency() == 0ns && ports_[local].is_touched) {
    // This packet may bring another bandwidth, and a worker's interval may or may not have ended just before it.
    troubles_[local].is_sampled |= has_carried_enough(local);
  }
  last_joined_[local] = at;
}

void Forwarder::set_off() {
  for (size_t next = 0; next < launched_.size(); ++next) {
    if (next % kBatch == 0 && !queue_of(Stage::kOutbound).is_dense()) {
      fetch_ways(Stage::kOutbound, std::span(launched_).subspan(next, std::min(kBatch, launched_.size() - next)));
    }
    OwnedTransit packet(launched_[next].packet);
    const uint32_t uplink = launched_[next].local;
    note_joining(uplink, packet->sent);
    apply(ports_[uplink].port.carry(packet->sent, packet->departed, packet->size, history_, ports_[uplink].id), uplink,
          *packet);
    if (const auto local = turn(uplink, *packet)) {
      wait_at(*local, std::move(packet));
    }
  }
  launched_.clear();
}

// It may wait long enough to leave the cache, and is often copied out again after its first hop.
Instant Forwarder::enqueue(OwnedTransit packet) {
  const PortPlace& place = layout_.ports[packet->port];
  const Event event{.due = due_of(*packet),
                    .packet = packet.get(),
                    .local = place.index,
                    .came_from = packet->came_from,
                    .bytes_to_fetch = static_cast<uint32_t>(packet.release()->with_bytes().size())};
  queue_of(place.stage).push(event);
  return event.due;
}

void Forwarder::wait_at(uint32_t local, OwnedTransit packet) {
  const Instant due = packet->at - ports_[local].offset;
  const network::PortId came_from = packet->came_from;
  queue_of(ports_[local].table_entry.stage).push({due, packet.release(), local, came_from, kHeadBytes});
}

void Forwarder::land(uint32_t downlink, OwnedTransit packet) {
  packet->came_from = packet->port;
  const Instant due = packet->at;
  queue_of(Stage::kInbound).push({due, packet.release(), downlink, ports_[downlink].id, sizeof(Transit)});
}

void Forwarder::hand_over(OwnedTransit packet) {
  if (!packet->dropped()) {
    foreseen_until_ = std::max(foreseen_until_, packet->at);
  }
  network::set_ttl(packet->bytes(), packet->ttl);
  exits_.to_guest(std::move(packet));
}

bool Forwarder::has_cold_ports(Stage stage) const {
  return port_counts_[static_cast<size_t>(stage)] > kPortsThatStayCached;
}

void Forwarder::run_outbound(Instant until) {
  set_off();
  run_due(Stage::kOutbound, until, Instant::min());  // Their ways were fetched as they set off.
  is_outbound_urgent_ = is_outbound_urgent_ && next_in(Stage::kOutbound) != kNever;
}

void Forwarder::run_due(Stage stage, Instant until, Instant draw_until) {
  StageQueue& queue = queue_of(stage);
  const size_t lead = stage == Stage::kInbound ? kInboundLead : 0;
  for (;;) {
    // A crowd keeps its ports warm, unless it is all the packets in a mesh.
    if (queue.drawn() <= lead && (!queue.is_dense() || (stage == Stage::kShared && has_cold_ports(stage)))) {
      draw(stage, draw_until);
    }
    if (queue.next_due() >= until) {
      return;
    }
    const Event event = queue.pop();
    travel(event, std::min(until, queue.next_due()));
  }
}

void Forwarder::draw(Stage stage, Instant until) {
  const std::span<const Event> events = queue_of(stage).draw(until);
  if (events.empty()) {
    return;
  }
  fetch_ways(stage, events);
  if (stage == Stage::kInbound) {
    for (const Event& event : events) {
      exits_.expect(event.due, *event.packet);
    }
  }
}

void Forwarder::fetch_way(const Transit& packet) const {
  const LocalPort* port = &ports_[forwarding_table_.index_of(packet.port)];
  while (!port->table_entry.is_downlink) {
    port = &ports_[forwarding_table_.next(port->table_entry, packet).index];
  }
  prefetch(*port);
}

// One packet's ports can only be found one after another, so the packets take a step each in turn, and their cache
// misses overlap.
void Forwarder::fetch_ways(Stage stage, std::span<const Event> events) const {
  struct Walker {
    const Transit* packet;
    uint32_t local;
    Instant at;
  };
  std::array<Walker, kBatch> walkers;
  size_t walking = 0;
  for (const Event& event : events) {
    prefetch(ports_[event.local]);
    prefetch(last_joined_[event.local]);
    walkers[walking++] = {event.packet, event.local, event.packet->at};
  }
  // In a mesh a packet waits at most of the shared ports where ways meet, and the rest of its way can wait too.
  const auto stops = [&, soon = events.back().due + kSoon](const Walker& walker) {
    const LocalPort& port = ports_[walker.local];
    return port.table_entry.stage != stage || port.table_entry.is_downlink ||
           (stage == Stage::kShared && !port.table_entry.has_one_feeder && walker.at - port.offset > soon);
  };
  while (walking > 1 && has_cold_ports(stage)) {
    // Only in a mesh do the routers' rules differ too much to stay cached.
    for (const Walker& walker : std::span(walkers).first(stage == Stage::kShared ? walking : 0)) {
      if (!stops(walker)) {
        forwarding_table_.prefetch_rule(ports_[walker.local].table_entry, *walker.packet);
      }
    }
    for (const Walker walker : std::span(walkers).first(std::exchange(walking, 0))) {
      if (stops(walker)) {
        continue;
      }
      const LocalPort& port = ports_[walker.local];
      if (const ForwardingTable::Hop hop = forwarding_table_.next(port.table_entry, *walker.packet); hop.is_exit) {
        prefetch(forwarding_table_.exit(hop));
      } else {
        prefetch(ports_[hop.index]);
        prefetch(last_joined_[hop.index]);
        walkers[walking++] = {walker.packet, hop.index, walker.at + port.port.plain_latency()};
      }
    }
  }
}

// Retiming leaves the hops of one stage only their serialisation apart, so a packet usually crosses them all before any
// other is due, and never meets the heap. Nor need it wait at a port with one feeder, since a link never reorders.
void Forwarder::travel(const Event& event, Instant until) {
  OwnedTransit packet(event.packet);
  if (packet->is_landing()) [[unlikely]] {
    return hand_over(std::move(packet));
  }
  const Stage stage = ports_[event.local].table_entry.stage;
  const auto must_wait = [&](const LocalPort& port) {
    return port.table_entry.stage != stage || (!port.table_entry.has_one_feeder && packet->at - port.offset >= until);
  };
  for (std::optional<uint32_t> local = event.local; local;) {
    cross(*local, *packet);
    if (ports_[*local].table_entry.is_downlink) {
      return ports_[*local].lands_on_time && !packet->dropped() ? land(*local, std::move(packet))
                                                                : hand_over(std::move(packet));
    }
    local = turn(*local, *packet);
    if (local && must_wait(ports_[*local])) {
      wait_at(*local, std::move(packet));
      return;
    }
  }
}

[[gnu::always_inline]] inline std::optional<uint32_t> Forwarder::turn(uint32_t local, Transit& packet) {
  const ForwardingTable::Hop hop = forwarding_table_.next(ports_[local].table_entry, packet);
  packet.came_from = packet.port;
  if (hop.is_exit) {
    const ForwardingTable::Exit& exit = forwarding_table_.exit(hop);
    packet.port = exit.port;
    exits_.to_worker(exit.worker, packet.at - exit.offset, network::made_whole(packet));
    return std::nullopt;
  }
  packet.port = ports_[hop.index].id;
  return uint32_t{hop.index};
}

[[gnu::always_inline]] inline void Forwarder::cross(uint32_t local, Transit& packet) {
  if (!packet.dropped()) [[likely]] {
    lower_ttl(packet);
  }
  if (packet.dropped()) [[unlikely]] {
    packet.at += history_.least_delay(packet.port);
  } else {
    ensure(last_joined_[local] <= packet.at, "time went back at a port");
    note_joining(local, packet.at);
    network::Port& port = ports_[local].port;
    const Instant joined = packet.at;
    // Apart, or the compiler builds each outcome in memory, and stalls on reading it back.
    if (port.is_clear_at(joined)) [[likely]] {
      apply({port.send_at_once(joined, packet.size)}, local, packet);
    } else {
      apply(port.send(joined, packet.sent, packet.bytes(), history_, ports_[local].id), local, packet);
    }
    foreseen_until_ = std::max({foreseen_until_, joined, port.busy_until()});
  }
}

[[gnu::always_inline]] inline void Forwarder::apply(const network::Port::Outcome& outcome, uint32_t local,
                                                    Transit& packet) {
  LocalPort& port = ports_[local];
  if (!port.is_touched) [[unlikely]] {
    touch(port);
  }
  if (outcome.queued_bytes > 0 || outcome.fate != Fate::kDelivered) [[unlikely]] {
    note_trouble(outcome, local, packet);
  }
  if (outcome.fate == Fate::kDelivered) [[likely]] {
    packet.at = outcome.arrival;
    if (outcome.arrives_twice) [[unlikely]] {
      packet.arrives_twice = 1;
    }
    ++port.packets;
    port.bytes += packet.size;
  }
}

void Forwarder::note_trouble(network::Port::Outcome outcome, uint32_t local, Transit& packet) {
  if (outcome.queued_bytes > 0) {
    troubles_[local].peak_queue_bytes = std::max(troubles_[local].peak_queue_bytes, outcome.queued_bytes);
  }
  if (outcome.fate != Fate::kDelivered) {
    // Having no way to go counts before being lost on the uplink, in the link's figures as in the trace.
    if (packet.dropped()) {
      ++ports_[local].packets;
      ports_[local].bytes += packet.size;
    } else {
      ++troubles_[local].drops;
      packet.fate = outcome.fate;
    }
    packet.dropped_at = packet.port;
    packet.at += history_.least_delay(packet.port);
  }
}

}  // namespace simclock::engine
