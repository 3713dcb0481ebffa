#include "engine/shard/forwarder.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.h"

namespace simclock::engine {
namespace {

using network::OwnedTransit;
using network::Transit;

constexpr size_t kHopsLookedAhead = 16;
constexpr size_t kTypicalPacketBytes = 3 * kCacheLine;
constexpr uint32_t kQueueWorthASample = 16'000;
constexpr int kShareOfAnIntervalWorthASample = 100;

}  // namespace

Forwarder::Forwarder(const scenario::Scenario& scenario, const Layout& layout, ShardId shard, Exits& exits)
    : scenario_(scenario),
      layout_(layout),
      exits_(exits),
      numbering_(scenario),
      history_(scenario),
      partitions_(scenario),
      signposts_(layout.ports.size()) {
  for (network::PortId id = 0; id < layout.ports.size(); ++id) {
    if (const PortPlace& place = layout.ports[id]; place.shard == shard) {
      signposts_[id] = {static_cast<uint32_t>(ports_.size()), numbering_.far_router(id),
                        static_cast<uint32_t>(place.stage), numbering_.is_downlink(id)};
      port_ids_.push_back(id);
      ports_.push_back({{scenario, history_, id}, place.offset});
    }
  }
  troubles_.resize(ports_.size());
}

Forwarder::~Forwarder() {
  for (const auto& queue : queues_) {
    for (const Event& event : queue) {
      network::FreeTransit{}(event.packet);
    }
  }
}

void Forwarder::launch(GuestId source, GuestId destination, Instant sent, Instant departed, ByteView bytes) {
  const network::PortId uplink = numbering_.uplink(source);
  const Signpost signpost = signposts_[uplink];
  prefetch(ports_[signpost.local]);
  OwnedTransit packet = network::make_transit({.at = sent,
                                               .sent = sent,
                                               .departed = departed,
                                               .port = uplink,
                                               .source = source,
                                               .destination = layout_.order.ranks[destination],
                                               .flow = network::flow_hash(bytes, scenario_.seed),
                                               .table = layout_.routes.table_at(sent)},
                                              bytes);
  apply(ports_[signpost.local].port.propagate(departed), signpost.local, *packet);
  if (packet->table != network::Routes::kAllLinksUp &&
      layout_.routes.tables()[packet->table].choices(signpost.far_router, packet->destination).empty()) {
    packet->table = network::Routes::kAllLinksUp;
    packet->fate = Fate::kNoRoute;
  } else if (partitions_.separate(source, destination, sent)) {
    packet->fate = Fate::kPartition;
  }
  packet->came_from = std::exchange(packet->port, port_after(uplink, *packet));
  enqueue(std::move(packet));
}

bool Forwarder::later(const Event& a, const Event& b) {
  return a.due != b.due ? a.due > b.due : a.packet->tie_order() > b.packet->tie_order();
}

Instant Forwarder::enqueue(OwnedTransit packet) {
  const Signpost signpost = signposts_[packet->port];
  const PortPlace& place = layout_.ports[packet->port];
  const Instant due = packet->at - place.offset;
  if (!signpost.is_here()) {
    exits_.to_shard(place.shard, due, *packet);
    return due;
  }
  auto& queue = queues_[signpost.stage];
  queue.push_back({due, packet.release()});
  std::push_heap(queue.begin(), queue.end(), [](const Event& a, const Event& b) { return later(a, b); });
  return due;
}

void Forwarder::run_due(Stage stage, Instant until) {
  auto& queue = queues_[static_cast<size_t>(stage)];
  while (next_in(stage) < until) {
    std::pop_heap(queue.begin(), queue.end(), [](const Event& a, const Event& b) { return later(a, b); });
    OwnedTransit packet(queue.back().packet);
    queue.pop_back();
    if (!queue.empty()) {
      prefetch(queue.front().packet, kTypicalPacketBytes);
    }
    travel(std::move(packet), std::min(until, next_in(stage)));
  }
}

size_t Forwarder::look_ahead(const Transit& packet, std::span<network::PortId> way) const {
  const uint32_t stage = signposts_[packet.port].stage;
  size_t hops = 0;
  for (way[0] = packet.port; hops + 1 < way.size(); ++hops) {
    const Signpost signpost = signposts_[way[hops]];
    if (!signpost.is_here() || signpost.stage != stage) {
      break;
    }
    __builtin_prefetch(&ports_[signpost.local]);
    if (signpost.is_downlink) {
      exits_.expect(packet.destination);
      return hops + 1;
    }
    way[hops + 1] = port_after(way[hops], packet);
  }
  __builtin_prefetch(&layout_.ports[way[hops]]);
  return hops;
}

// Retiming leaves the hops of one stage only their serialisation apart, so a packet usually crosses them all before any
// other is due, and never meets the heap.
void Forwarder::travel(OwnedTransit packet, Instant until) {
  std::array<network::PortId, kHopsLookedAhead> way;
  const size_t hops = look_ahead(*packet, way);
  for (size_t hop = 0; hop < hops; ++hop) {
    const Signpost signpost = signposts_[way[hop]];
    if (hop > 0 && packet->at - ports_[signpost.local].offset >= until) {
      break;
    }
    cross(signpost.local, *packet);
    if (signpost.is_downlink) {
      exits_.to_guest(*packet);
      return;
    }
    packet->came_from = std::exchange(packet->port, way[hop + 1]);
  }
  enqueue(std::move(packet));
}

void Forwarder::cross(uint32_t local, Transit& packet) {
  if (packet.dropped()) [[unlikely]] {
    packet.at += history_.least_delay(packet.port);
  } else {
    apply(ports_[local].port.send(packet.at, packet.bytes()), local, packet);
  }
}

void Forwarder::apply(const network::Port::Outcome& outcome, uint32_t local, Transit& packet) {
  if (outcome.queued_bytes > 0) {
    troubles_[local].peak_queue_bytes = std::max(troubles_[local].peak_queue_bytes, outcome.queued_bytes);
  }
  if (outcome.fate == Fate::kDelivered) [[likely]] {
    packet.at = outcome.arrival;
    ++ports_[local].packets;
    ports_[local].bytes += packet.size;
    return;
  }
  ++troubles_[local].drops;
  packet.fate = outcome.fate;
  packet.dropped_at = packet.port;
  packet.at += history_.least_delay(packet.port);
}

network::PortId Forwarder::port_after(network::PortId port, const Transit& packet) const {
  return layout_.routes.tables()[packet.table].next_port(signposts_[port].far_router, packet.destination, packet.flow);
}

records::PortSample Forwarder::sample_of(uint32_t local) const {
  return {port_ids_[local], ports_[local].packets, troubles_[local].drops, troubles_[local].peak_queue_bytes,
          ports_[local].bytes};
}

void Forwarder::sample_ports(records::Recorder& recorder, bool all) {
  for (uint32_t local = 0; local < ports_.size(); ++local) {
    const records::PortSample sample = sample_of(local);
    if (sample.packets == 0 && sample.drops == 0) {
      continue;
    }
    const auto busy_bytes = numbering_.spec(sample.port).bandwidth.bits_per_second / 8 / (1s / records::kInterval) /
                            kShareOfAnIntervalWorthASample;
    if (all || sample.drops > 0 || sample.peak_queue_bytes >= kQueueWorthASample || sample.bytes >= busy_bytes) {
      recorder.port(sample);
      ports_[local].packets = 0;
      ports_[local].bytes = 0;
      troubles_[local] = {};
    }
  }
}

ForwarderState Forwarder::save(Instant at) {
  ForwarderState state;
  for (uint32_t local = 0; local < ports_.size(); ++local) {
    if (ports_[local].port.worth_saving(at + ports_[local].offset)) {
      state.ports.push_back(ports_[local].port.save(port_ids_[local]));
    }
    if (const records::PortSample sample = sample_of(local); sample.packets > 0) {
      state.unsampled.push_back(std::bit_cast<decltype(state.unsampled)::value_type>(sample));
    }
  }
  for (const auto& queue : queues_) {
    for (const Event& event : queue) {
      if (!event.packet->overtook_checkpoint) {
        state.packets += as_text(event.packet->with_bytes());
      }
      event.packet->overtook_checkpoint = false;
    }
  }
  return state;
}

Instant Forwarder::restore(const ForwarderState& state) {
  for (const network::PortState& port : state.ports) {
    if (const uint32_t local = signposts_[port.id].local; local != kElsewhere) {
      ports_[local].port.restore(port);
    }
  }
  for (const auto& bytes : state.unsampled) {
    const auto sample = std::bit_cast<records::PortSample>(bytes);
    if (const uint32_t local = signposts_[sample.port].local; local != kElsewhere) {
      ports_[local].packets = sample.packets;
      ports_[local].bytes = sample.bytes;
      troubles_[local] = {sample.drops, sample.peak_queue_bytes};
    }
  }
  Instant first_due = kNever;
  for (ByteView rest = as_view(state.packets); !rest.empty(); rest = rest.subspan(network::first_transit_size(rest))) {
    const auto header = load<Transit>(rest.data());
    first_due = std::min(first_due, header.at - layout_.ports[header.port].offset);
    if (signposts_[header.port].local != kElsewhere) {
      enqueue(network::copy_first_transit(rest));
    }
  }
  return first_due;
}

}  // namespace simclock::engine
