#include "engine/shard/forwarder.h"

#include <algorithm>
#include <bit>

namespace simclock::engine {
namespace {

using network::OwnedTransit;
using network::Transit;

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
      local_by_port_(layout.ports.size(), kElsewhere) {
  for (network::PortId id = 0; id < layout.ports.size(); ++id) {
    if (const PortPlace& place = layout.ports[id]; place.shard == shard) {
      local_by_port_[id] = ports_.size();
      port_ids_.push_back(id);
      ports_.push_back({.port = {scenario, history_, id},
                        .offset = place.offset,
                        .far_router = numbering_.far_router(id),
                        .stage = place.stage,
                        .is_downlink = numbering_.is_downlink(id)});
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
  OwnedTransit packet =
      network::make_transit({.at = departed - link_time(scenario_.guests[source].uplink().bandwidth, bytes.size()),
                             .sent = sent,
                             .departed = departed,
                             .port = numbering_.uplink(source),
                             .source = source,
                             .destination = layout_.order.ranks[destination],
                             .flow = network::flow_hash(bytes, scenario_.seed),
                             .table = layout_.routes.table_at(sent)},
                            bytes);
  const uint32_t local = local_by_port_[packet->port];
  apply(ports_[local].port.propagate(departed), local, *packet);
  if (packet->table != network::Routes::kAllLinksUp &&
      layout_.routes.tables()[packet->table].choices(ports_[local].far_router, packet->destination).empty()) {
    packet->table = network::Routes::kAllLinksUp;
    packet->fate = Fate::kNoRoute;
  } else if (partitions_.separate(source, destination, sent)) {
    packet->fate = Fate::kPartition;
  }
  choose_next_port(ports_[local], *packet);
  enqueue(std::move(packet));
}

Instant Forwarder::accept(OwnedTransit packet) {
  const Instant due = packet->at - ports_[local_by_port_[packet->port]].offset;
  enqueue(std::move(packet));
  return due;
}

bool Forwarder::later(const Event& a, const Event& b) {
  return a.due != b.due ? a.due > b.due : a.packet->tie_order() > b.packet->tie_order();
}

void Forwarder::enqueue(OwnedTransit packet) {
  const uint32_t local = local_by_port_[packet->port];
  if (local == kElsewhere) {
    const PortPlace& place = layout_.ports[packet->port];
    exits_.to_shard(place.shard, packet->at - place.offset, *packet);
    return;
  }
  auto& queue = queues_[static_cast<size_t>(ports_[local].stage)];
  const Instant due = packet->at - ports_[local].offset;
  queue.push_back({due, packet.release()});
  std::push_heap(queue.begin(), queue.end(), [](const Event& a, const Event& b) { return later(a, b); });
}

void Forwarder::run_due(Stage stage, Instant until) {
  auto& queue = queues_[static_cast<size_t>(stage)];
  while (next_in(stage) < until) {
    std::pop_heap(queue.begin(), queue.end(), [](const Event& a, const Event& b) { return later(a, b); });
    OwnedTransit packet(queue.back().packet);
    queue.pop_back();
    travel(std::move(packet), stage, std::min(until, next_in(stage)));
  }
}

// Retiming leaves the hops of one stage only their serialisation apart, so a packet usually crosses them all before any
// other is due, and never meets the heap.
void Forwarder::travel(OwnedTransit packet, Stage stage, Instant until) {
  uint32_t local = local_by_port_[packet->port];
  do {
    cross(local, *packet);
    if (ports_[local].is_downlink) {
      exits_.to_guest(*packet);
      return;
    }
    choose_next_port(ports_[local], *packet);
    local = local_by_port_[packet->port];
  } while (local != kElsewhere && ports_[local].stage == stage && packet->at - ports_[local].offset < until);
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

void Forwarder::choose_next_port(const LocalPort& from, Transit& packet) const {
  packet.came_from = packet.port;
  packet.port = layout_.routes.tables()[packet.table].next_port(from.far_router, packet.destination, packet.flow);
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
    if (const uint32_t local = local_by_port_[port.id]; local != kElsewhere) {
      ports_[local].port.restore(port);
    }
  }
  for (const auto& bytes : state.unsampled) {
    const auto sample = std::bit_cast<records::PortSample>(bytes);
    if (const uint32_t local = local_by_port_[sample.port]; local != kElsewhere) {
      ports_[local].packets = sample.packets;
      ports_[local].bytes = sample.bytes;
      troubles_[local] = {sample.drops, sample.peak_queue_bytes};
    }
  }
  Instant first_due = kNever;
  for (ByteView rest = as_view(state.packets); !rest.empty(); rest = rest.subspan(network::first_transit_size(rest))) {
    const auto header = load<Transit>(rest.data());
    first_due = std::min(first_due, header.at - layout_.ports[header.port].offset);
    if (local_by_port_[header.port] != kElsewhere) {
      enqueue(network::copy_first_transit(rest));
    }
  }
  return first_due;
}

}  // namespace simclock::engine
