// Forwarder's part that reports what its ports have carried.

#include <algorithm>

#include "engine/worker/forwarder.h"

namespace simclock::engine {
namespace {

constexpr uint32_t kQueueWorthASample = 16'000;
constexpr int kShareOfAnIntervalWorthASample = 100;

}  // namespace

void Forwarder::touch(LocalPort& port) {
  if (!port.is_touched) {
    port.is_touched = 1;
    touched_.push_back(port.id);
  }
}

records::PortSample Forwarder::sample_of(uint32_t local) const {
  return {ports_[local].id, ports_[local].packets, troubles_[local].drops, troubles_[local].peak_queue_bytes,
          ports_[local].bytes};
}

void Forwarder::sample_ports(records::Recorder& recorder, bool all) {
  for (uint32_t local = 0; all && local < ports_.size(); ++local) {
    if (ports_[local].packets > 0) {
      touch(ports_[local]);
    }
  }
  std::ranges::sort(touched_);
  for (const network::PortId id : touched_) {
    const uint32_t local = forwarding_table_.index_of(id);
    ports_[local].is_touched = 0;
    const records::PortSample sample = sample_of(local);
    const auto busy_bytes = ports_[local].port.present_spec(history_, id).bandwidth.bits_per_second / 8 /
                            (1s / records::kInterval) / kShareOfAnIntervalWorthASample;
    if (all || sample.drops > 0 || sample.peak_queue_bytes >= kQueueWorthASample || sample.bytes >= busy_bytes) {
      recorder.port(sample);
      ports_[local].packets = 0;
      ports_[local].bytes = 0;
      troubles_[local] = {};
    }
  }
  touched_.clear();
}

}  // namespace simclock::engine
