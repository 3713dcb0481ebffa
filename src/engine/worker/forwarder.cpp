#include "engine/worker/forwarder.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "events/timeline.h"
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
void lower_ttl(Transit& packet, const scenario::Scenario& scenario) {
  if (packet.ttl > 1) [[likely]] {
    --packet.ttl;
  } else if (!scenario.network.long_paths || network::ttl_of(packet.bytes()) < network::kLeastLastingTtl) {
    packet.drop(Fate::kTtlExpired, packet.at);
    packet.dropped_at = packet.port;
  }
}

}  // namespace

Forwarder::Forwarder(const scenario::Scenario& scenario, const HostLayout& layout, WorkerId worker,
                     const events::Decisions& decisions, Exits& exits)
    : scenario_(scenario),
      layout_(layout),
      worker_(worker),
      is_copier_(layout.copies.is_copier(worker)),
      exits_(exits),
      numbering_(scenario),
      history_(layout.history),
      partitions_(layout.partition_sides, decisions),
      cued_links_(scenario.network, decisions),
      forwarding_table_(scenario, layout, worker),
      is_own_guest_(scenario.guests.size()),
      routes_change_(layout.link_states.count() > 1) {
  const auto entries = forwarding_table_.take_ports();
  ports_.reserve(entries.size());
  for (const auto& [id, table_entry] : entries) {
    ports_.push_back({{scenario, history_, decisions, id}, layout.ports[id].offset, table_entry, id});
    ++port_counts_[static_cast<size_t>(table_entry.stage)];
    // A checkpoint must find each packet at the same port in every copy, so none may run ahead.
    ports_.back().table_entry.has_one_feeder &= !is_copier_;
    if (table_entry.is_downlink) {
      is_own_guest_[numbering_.guest_of(id)] = true;
      if (events::must_land_on_time(scenario, scenario.guests[numbering_.guest_of(id)]) ||
          history_.has_open_partition(id)) {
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

void Forwarder::launch(GuestId source, GuestId destination, Instant sent, uint32_t turn, ByteView bytes,
                       const HeldBytes* rest) {
  const network::PortId uplink = numbering_.uplink(source);
  const uint32_t local = forwarding_table_.index_of(uplink);
  const Transit header{.at = sent,
                       .sent = sent,
                       .turn = turn,
                       .ttl = network::ttl_of(bytes),
                       .port = uplink,
                       .source = source,
                       .destination = layout_.order.ranks[destination],
                       .flow = network::flow_hash(bytes, scenario_.seed)};
  OwnedTransit packet =
      rest != nullptr ? network::make_transit(header, bytes, *rest) : network::make_transit(header, bytes);
  launched_.push_back({sent, packet.release(), local});
  is_outbound_urgent_ = is_outbound_urgent_ || is_own_guest_[destination] || launched_.size() >= 2 * kBatch;
  // The rest of a busy step would push them out of the cache.
  if (launched_.size() >= 4 * kBatch) {
    set_off();
  }
}

void Forwarder::choose_routes(scenario::RouterId router, Transit& packet) {
  if (!packet.dropped()) {
    packet.link_state = layout_.link_states.at(packet.at, cued_links_);
    const GuestId destination = layout_.order.guests[packet.destination];
    if (packet.link_state == network::kAllLinksUp ||
        layout_.link_states.connects(packet.link_state, router, scenario_.guests[destination].router)) {
      return;
    }
    packet.drop(Fate::kNoRoute, packet.at);
    foreseen_until_ = std::max(foreseen_until_, packet.at);
  }
  packet.link_state = network::kAllLinksUp;
}

[[gnu::always_inline]] inline void Forwarder::note_joining(uint32_t local, Instant at) {
  if (records::interval_of(at) != records::interval_of(last_joined_[local])) [[unlikely]] {
    leave_interval(local, records::interval_of(at));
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
    // The guests have run ahead of this stage.
    while (held_in(Stage::kOutbound).next_due() != kNever && ports_[uplink].port.next_release() <= packet->sent) {
      wake(uplink);
    }
    note_joining(uplink, packet->sent);
    if (network::Port& port = ports_[uplink].port; port.is_clear_at(packet->sent)) [[likely]] {
      const network::Port::Outcome outcome{.arrival = port.send_at_once(packet->sent, packet->size),
                                           .left = packet->sent};
      foreseen_until_ = std::max(foreseen_until_, port.busy_until());
      leave_guest(uplink, std::move(packet), outcome);
    } else if (const network::Port::Outcome outcome = send_slowly(uplink, packet); !outcome.is_held()) {
      leave_guest(uplink, std::move(packet), outcome);
    }
  }
  launched_.clear();
}

[[gnu::always_inline]] inline void Forwarder::leave_guest(uint32_t uplink, OwnedTransit packet,
                                                          const network::Port::Outcome& outcome) {
  if (!partitions_.empty() && outcome.fate != Fate::kSenderOff &&
      partitions_.separate(packet->source, layout_.order.guests[packet->destination],
                           network::ports_of(packet->bytes()), outcome.left)) {
    packet->drop(Fate::kPartition, outcome.left);
  }
  const Instant now = packet->at;
  apply(outcome, uplink, *packet, packet->sent);
  if (const auto local = pass_on(uplink, now, packet)) {
    wait_at(*local, std::move(packet));
  }
}

network::Port::Outcome Forwarder::send_slowly(uint32_t local, OwnedTransit& packet) {
  network::Port& port = ports_[local].port;
  ensure(!port.release(packet->at, end_), "a port held a packet for too long");
  network::Trail trail{packet->spacers, packet->lead};
  const network::Port::Outcome outcome =
      port.send(packet->at, packet->bytes(), packet->came_from, history_, ports_[local].id, &trail);
  packet->spacers = trail.spacers;
  packet->lead = trail.lead;
  foreseen_until_ = std::max(foreseen_until_, packet->at);
  if (outcome.is_held()) [[unlikely]] {
    touch(ports_[local]);
    troubles_[local].peak_queue_bytes = std::max(troubles_[local].peak_queue_bytes, outcome.queued_bytes);
    held_in(ports_[local].table_entry.stage).add(local, std::move(packet));
    set_alarm(local);
  } else if (outcome.fate != Fate::kQueueFull) {
    foreseen_until_ = std::max(foreseen_until_, port.busy_until());
    packet->waited += outcome.left - packet->at;
  }
  return outcome;
}

void Forwarder::set_alarm(uint32_t local) {
  const Instant at = ports_[local].port.next_release();
  held_in(ports_[local].table_entry.stage).set_due(local, at == kNever ? kNever : at - ports_[local].offset);
}

void Forwarder::hear_cues() {
  for (const HeldPackets& held : held_) {
    for (const auto& [local, at_port] : held.by_port()) {
      set_alarm(local);
    }
  }
}

void Forwarder::wake(uint32_t local) {
  LocalPort& port = ports_[local];
  const Instant now = port.port.next_release();
  note_joining(local, now);
  touch(port);
  foreseen_until_ = std::max(foreseen_until_, now);
  while (const auto outcome = port.port.release(now, end_)) {
    OwnedTransit packet = held_in(port.table_entry.stage).take_first(local);
    const Instant joined = std::exchange(packet->at, now);
    packet->waited += outcome->left - joined;
    if (numbering_.is_uplink(port.id)) {
      leave_guest(local, std::move(packet), *outcome);
      continue;
    }
    apply(*outcome, local, *packet, joined);
    if (const auto next = pass_on(local, now, packet)) {
      wait_at(*next, std::move(packet));
    }
  }
  set_alarm(local);
}

Instant Forwarder::turn_of(const Transit& packet) const {
  if (!packet.is_landing()) [[likely]] {
    return packet.at;
  }
  return numbering_.is_downlink(packet.port) ? packet.at + layout_.ports[packet.port].offset
                                             : packet.at - history_.least_notice(packet.port);
}

// It may wait long enough to leave the cache, and is often copied out again after its first hop.
Instant Forwarder::enqueue(OwnedTransit packet) {
  const PortPlace& place = layout_.ports[packet->port];
  packets_at_copies_ += is_copier_ && !packet->is_ghost() ? 1 : 0;
  const Event event{.due = turn_of(*packet) - place.offset,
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

void Forwarder::land(uint32_t local, OwnedTransit packet) {
  packet->came_from = packet->port;
  const Instant due = turn_of(*packet) - ports_[local].offset;
  queue_of(ports_[local].table_entry.stage).push({due, packet.release(), local, ports_[local].id, sizeof(Transit)});
}

void Forwarder::hand_over(OwnedTransit packet) {
  if (!packet->dropped()) {
    foreseen_until_ = std::max(foreseen_until_, packet->at);
    // Only the guests' own ports wait for the news of partitions, so all the waits on the way are judged here.
    if (!partitions_.empty() && packet->waited > 0ns &&
        partitions_.separate(packet->source, layout_.order.guests[packet->destination],
                             network::ports_of(packet->bytes()), packet->sent + packet->waited)) {
      packet->drop(Fate::kPartition, packet->at);
    }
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
  const HeldPackets& held = held_in(stage);
  const size_t lead = stage == Stage::kInbound ? kInboundLead : 0;
  for (;;) {
    // A crowd keeps its ports warm, unless it is all the packets in a mesh.
    if (queue.drawn() <= lead && (!queue.is_dense() || (stage == Stage::kShared && has_cold_ports(stage)))) {
      draw(stage, draw_until);
    }
    if (held.next_due() < until && held.next_due() <= queue.next_due()) [[unlikely]] {
      wake(held.next_port());
      continue;
    }
    if (queue.next_due() >= until) {
      return;
    }
    const Event event = queue.pop();
    travel(event, std::min({until, queue.next_due(), held.next_due()}));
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
    if (ports_[event.local].table_entry.is_downlink) {
      hand_over(std::move(packet));
    } else if (const auto next = turn(event.local, *packet)) {
      wait_at(*next, std::move(packet));
    }
    return;
  }
  const Stage stage = ports_[event.local].table_entry.stage;
  const auto must_wait = [&](const LocalPort& port) {
    return port.table_entry.stage != stage || (!port.table_entry.has_one_feeder && packet->at - port.offset >= until);
  };
  for (std::optional<uint32_t> local = event.local; local;) {
    const Instant now = packet->at;
    local = cross(*local, packet) ? pass_on(*local, now, packet) : std::nullopt;
    if (local && must_wait(ports_[*local])) {
      wait_at(*local, std::move(packet));
      return;
    }
  }
}

[[gnu::always_inline]] inline std::optional<uint32_t> Forwarder::pass_on(uint32_t local, Instant now,
                                                                         OwnedTransit& packet) {
  const LocalPort& port = ports_[local];
  if (port.table_entry.is_downlink) {
    port.lands_on_time && !packet->dropped() ? land(local, std::move(packet)) : hand_over(std::move(packet));
    return std::nullopt;
  }
  // An uplink takes its packets at the guests' time, whatever its offset.
  if (routes_change_ && layout_.link_states.has_cues() && !packet->dropped() &&
      packet->at - scenario_.network.routing_lag() > now - std::max(port.offset, 0ns)) [[unlikely]] {
    land(local, std::move(packet));
    return std::nullopt;
  }
  return turn(local, *packet);
}

[[gnu::always_inline]] inline std::optional<uint32_t> Forwarder::turn(uint32_t local, Transit& packet) {
  if (routes_change_) [[unlikely]] {
    choose_routes(ports_[local].table_entry.router, packet);
  }
  const ForwardingTable::Hop hop = forwarding_table_.next(ports_[local].table_entry, packet);
  packet.came_from = packet.port;
  if (hop.is_exit) {
    if (packet.is_ghost()) {
      return std::nullopt;
    }
    packets_at_copies_ -= is_copier_ ? 1 : 0;
    const ForwardingTable::Exit& exit = forwarding_table_.exit(hop);
    packet.port = exit.port;
    exits_.to_worker(exit.worker, packet.at - exit.offset, network::made_whole(packet));
    return std::nullopt;
  }
  packet.port = ports_[hop.index].id;
  return uint32_t{hop.index};
}

[[gnu::always_inline]] inline bool Forwarder::cross(uint32_t local, OwnedTransit& owned) {
  Transit& packet = *owned;
  if (!packet.dropped()) [[likely]] {
    foreseen_until_ = std::max(foreseen_until_, packet.at);
    lower_ttl(packet, scenario_);
  }
  if (packet.dropped()) [[unlikely]] {
    packet.at += history_.least_delay(packet.port);
    return true;
  }
  ensure(last_joined_[local] <= packet.at, "time went back at a port");
  note_joining(local, packet.at);
  // Apart, or the compiler builds each outcome in memory, and stalls on reading it back.
  if (network::Port& port = ports_[local].port; port.is_clear_at(packet.at)) [[likely]] {
    apply({.arrival = port.send_at_once(packet.at, packet.size), .left = packet.at}, local, packet, packet.at);
    foreseen_until_ = std::max(foreseen_until_, port.busy_until());
    return true;
  }
  const network::Port::Outcome outcome = send_slowly(local, owned);
  if (!outcome.is_held()) {
    apply(outcome, local, packet, packet.at);
  }
  return !outcome.is_held();
}

[[gnu::always_inline]] inline void Forwarder::apply(const network::Port::Outcome& outcome, uint32_t local,
                                                    Transit& packet, Instant joined) {
  LocalPort& port = ports_[local];
  if (!port.is_touched) [[unlikely]] {
    touch(port);
  }
  if (outcome.fate != Fate::kDelivered || outcome.left != joined || packet.at != joined) [[unlikely]] {
    return apply_slowly(outcome, local, packet, joined);
  }
  packet.at = outcome.arrival;
  if (outcome.arrives_twice) [[unlikely]] {
    packet.arrives_twice = 1;
  }
  ++port.packets;
  port.bytes += packet.size;
}

void Forwarder::apply_slowly(const network::Port::Outcome& outcome, uint32_t local, Transit& packet, Instant joined) {
  troubles_[local].peak_queue_bytes = std::max(troubles_[local].peak_queue_bytes, outcome.queued_bytes);
  // Having no way to go counts before being lost on the uplink, in the link's figures as in the trace.
  const bool is_dropped_here = outcome.fate != Fate::kDelivered && !packet.dropped();
  count(local, packet.size, joined, outcome.left, is_dropped_here);
  if (is_dropped_here) {
    packet.drop(outcome.fate, outcome.left);
  }
  if (outcome.fate == Fate::kDelivered) {
    packet.at = outcome.arrival;
    packet.arrives_twice |= outcome.arrives_twice ? 1 : 0;
  } else {
    packet.dropped_at = packet.port;
    packet.at += history_.least_delay(packet.port);
  }
}

}  // namespace simclock::engine
