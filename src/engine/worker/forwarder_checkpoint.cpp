// Forwarder's part that saves and restores its ports and packets.

#include <algorithm>
#include <bit>
#include <utility>

#include "engine/worker/forwarder.h"

namespace simclock::engine {

ForwarderState Forwarder::save(Instant at, uint8_t mark) {
  ForwarderState state{.foreseen_until = foreseen_until_};
  for (uint32_t local = 0; local < ports_.size(); ++local) {
    if (ports_[local].port.worth_saving(at + ports_[local].offset)) {
      state.ports.push_back(ports_[local].port.save(ports_[local].id));
    }
    if (const records::PortSample sample = sample_of(local);
        sample.packets > 0 ||
        (troubles_[local].is_sampled && records::start_of(sample.shift + 1) > at + ports_[local].offset)) {
      state.unsampled.push_back(std::bit_cast<decltype(state.unsampled)::value_type>(sample));
    }
  }
  for (const auto& queue : queues_) {
    queue.for_each([&](const Event& event) {
      if (std::exchange(event.packet->checkpoint_mark, 0) != mark) {
        state.packets += as_text(network::made_whole(*event.packet).with_bytes());
      }
    });
  }
  return state;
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
      troubles_[local] = {sample.drops, sample.peak_queue_bytes, sample.packets == 0};
      last_joined_[local] = records::start_of(sample.shift);
    }
  }
  for (ByteView rest = as_view(state.packets); !rest.empty(); rest = rest.subspan(network::first_transit_size(rest))) {
    const auto header = load<network::Transit>(rest.data());
    if (const uint32_t local = forwarding_table_.index_of(header.port); local != ForwardingTable::kElsewhere) {
      ports_[local].table_entry.has_one_feeder = false;  // The checkpoint is a second.
      enqueue(network::copy_first_transit(rest));
    }
  }
  // Any of them may be for one of this worker's own guests.
  is_outbound_urgent_ = next_in(Stage::kOutbound) != kNever;
  foreseen_until_ = std::max(foreseen_until_, state.foreseen_until);
}

}  // namespace simclock::engine
