// Forwarder's part that saves and restores its ports and packets.

#include <algorithm>
#include <bit>
#include <utility>

#include "engine/worker/forwarder.h"
#include "network/ghosts.h"

namespace simclock::engine {

ForwarderState Forwarder::save(Instant at, uint8_t mark) {
  ForwarderState state{.foreseen_until = foreseen_until_};
  for (uint32_t local = 0; local < ports_.size() && speaks_for_its_ports(); ++local) {
    if (ports_[local].port.worth_saving(at + ports_[local].offset)) {
      state.ports.push_back(ports_[local].port.save(ports_[local].id));
    }
    if (const records::PortSample sample = sample_of(local);
        has_figures(local) ||
        (troubles_[local].is_sampled && records::start_of(sample.shift + 1) > at + ports_[local].offset)) {
      state.unsampled.push_back(std::bit_cast<decltype(state.unsampled)::value_type>(sample));
    }
  }
  for (const auto& queue : queues_) {
    queue.for_each([&](const Event& event) {
      if (std::exchange(event.packet->checkpoint_mark, 0) != mark && !event.packet->is_ghost()) {
        state.packets += as_text(network::made_whole(*event.packet).with_bytes());
        state.first_packet = std::min(state.first_packet, turn_of(*event.packet));
        // A router has chosen its port by the routes of the instant at which it gets there.
        if (!event.packet->dropped() && !event.packet->is_landing() && !numbering_.is_downlink(event.packet->port)) {
          state.foreseen_until = std::max(state.foreseen_until, event.packet->at - scenario_.network.routing_lag());
        }
      }
    });
  }
  for (const HeldPackets& held : held_) {
    for (const auto& [local, at_port] : held.by_port()) {
      state.first_packet = std::min(state.first_packet, ports_[local].port.next_release());
      for (const network::OwnedTransit& packet : at_port.packets) {
        // The plan of a run without that event would not allow for the port's holding it.
        state.foreseen_until = std::max(state.foreseen_until, history_.first_event(packet->port));
        packet->checkpoint_mark = 0;
        if (!packet->is_ghost()) {
          state.held_packets += as_text(network::made_whole(*packet).with_bytes());
        }
      }
    }
  }
  return state;
}

network::OwnedTransit Forwarder::restored(ByteView row) const {
  return is_copier_ && layout_.worker_for(load<network::Transit>(row.data())) != worker_
             ? network::copy_first_transit(network::ghost_of(row).with_bytes())
             : network::copy_first_transit(row);
}

void Forwarder::restore(const ForwarderState& state) {
  for (const network::PortState& port : state.ports) {
    if (const uint32_t local = forwarding_table_.index_of(port.id); local != ForwardingTable::kElsewhere) {
      ports_[local].port.restore(port, history_);
    }
  }
  for (const auto& bytes : state.unsampled) {
    const auto sample = std::bit_cast<records::PortSample>(bytes);
    if (const uint32_t local = forwarding_table_.index_of(sample.port); local != ForwardingTable::kElsewhere) {
      ports_[local].packets = sample.packets;
      ports_[local].bytes = sample.bytes;
      // A port that has a sample in its present interval has nothing left over.
      troubles_[local] = {sample.peak_queue_bytes, sample.packets == 0 && sample.peak_queue_bytes == 0,
                          sample.peak_wait};
      last_joined_[local] = records::start_of(sample.shift);
    }
  }
  for (ByteView rest = as_view(state.packets); !rest.empty(); rest = rest.subspan(network::first_transit_size(rest))) {
    const auto header = load<network::Transit>(rest.data());
    if (const uint32_t local = forwarding_table_.index_of(header.port); local != ForwardingTable::kElsewhere) {
      ports_[local].table_entry.has_one_feeder = false;  // The checkpoint is a second.
      enqueue(restored(rest));
    }
  }
  for (ByteView rest = as_view(state.held_packets); !rest.empty();
       rest = rest.subspan(network::first_transit_size(rest))) {
    const network::PortId port = load<network::Transit>(rest.data()).port;
    if (const uint32_t local = forwarding_table_.index_of(port); local != ForwardingTable::kElsewhere) {
      network::OwnedTransit packet = restored(rest);
      packets_at_copies_ += is_copier_ && !packet->is_ghost() ? 1 : 0;
      held_in(ports_[local].table_entry.stage).put_back(local, std::move(packet));
      set_alarm(local);
    }
  }
  // Any of them may be for one of this worker's own guests.
  is_outbound_urgent_ = next_in(Stage::kOutbound) != kNever;
  foreseen_until_ = std::max(foreseen_until_, state.foreseen_until);
}

}  // namespace simclock::engine
