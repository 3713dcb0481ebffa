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
  return {.port = ports_[local].id,
          .packets = ports_[local].packets,
          .peak_queue_bytes = troubles_[local].peak_queue_bytes,
          .bytes = ports_[local].bytes,
          .shift = records::interval_of(last_joined_[local]),
          .peak_wait = troubles_[local].peak_wait};
}

void Forwarder::count(uint32_t local, uint32_t size, Instant joined, Instant left, bool is_dropped) {
  LocalPort& port = ports_[local];
  const int64_t interval = records::interval_of(left);
  const int64_t waited = interval - records::interval_of(joined);
  const bool is_present = interval == records::interval_of(last_joined_[local]);
  if (is_present && waited == 0 && !is_dropped) {
    ++port.packets;
    port.bytes += size;
    troubles_[local].peak_wait = std::max(troubles_[local].peak_wait, left - joined);
    return;
  }
  troubles_[local].is_sampled = true;  // Or what it has carried so far might be shown after this packet.
  samples_.push_back({.port = port.id,
                      .packets = is_dropped ? 0U : 1U,
                      .drops = is_dropped ? 1U : 0U,
                      .bytes = size,
                      .shift = interval,
                      .intervals_waited = waited,
                      .drop_time = is_dropped ? left - records::start_of(interval) : -1ns,
                      .peak_wait = left - joined});
}

void Forwarder::take_sample(uint32_t local) {
  samples_.push_back(sample_of(local));
  ports_[local].packets = 0;
  ports_[local].bytes = 0;
  troubles_[local] = {.is_sampled = true};
}

bool Forwarder::has_carried_enough(uint32_t local) const {
  const LocalPort& port = ports_[local];
  return port.bytes >= port.port.present_spec(history_, port.id).bandwidth.bits_per_second / 8 /
                           (1s / records::kInterval) / kShareOfAnIntervalWorthASample;
}

// A packet that is held shows in the queue before it is counted.
bool Forwarder::has_figures(uint32_t local) const {
  return ports_[local].packets > 0 || troubles_[local].peak_queue_bytes > 0;
}

// A port's clock is shifted, so its interval can lie across two of the worker's. If one part has a sample, so has the
// rest: then the sums for an interval are the same under any plan.
void Forwarder::sample_if_busy(uint32_t local) {
  const Trouble& trouble = troubles_[local];
  if (has_figures(local) &&
      (trouble.is_sampled || has_carried_enough(local) || trouble.peak_queue_bytes >= kQueueWorthASample)) {
    take_sample(local);
  }
}

// A queue that lasts from one interval into another may give both of them samples of its own.
void Forwarder::leave_interval(uint32_t local, int64_t next) {
  const int64_t busy_in = records::interval_of(ports_[local].port.busy_until());
  if (busy_in > records::interval_of(last_joined_[local]) && has_figures(local)) {
    take_sample(local);
  } else if (ports_[local].is_touched) {
    sample_if_busy(local);
  }
  troubles_[local].is_sampled = busy_in >= next;
}

void Forwarder::sample_all_ports(Instant end) {
  for (uint32_t local = 0; local < ports_.size(); ++local) {
    if (has_figures(local)) {
      last_joined_[local] = std::max(last_joined_[local], end);
      take_sample(local);
    }
  }
}

void Forwarder::sample_busy_ports() {
  for (const network::PortId id : std::exchange(touched_, {})) {
    const uint32_t local = forwarding_table_.index_of(id);
    ports_[local].is_touched = 0;
    sample_if_busy(local);
  }
}

void Forwarder::record_samples(records::Recorder& recorder, Instant interval) {
  if (!speaks_for_its_ports()) {
    samples_.clear();
  }
  std::ranges::stable_sort(samples_, {}, &records::PortSample::port);
  const auto kind_of = [](const records::PortSample& sample) {
    return std::tie(sample.port, sample.shift, sample.intervals_waited, sample.drops);
  };
  for (auto next = samples_.begin(); next != samples_.end();) {
    records::PortSample sample = *next++;
    for (; sample.drops == 0 && next != samples_.end() && kind_of(*next) == kind_of(sample); ++next) {
      sample.packets += next->packets;
      sample.bytes += next->bytes;
      sample.peak_queue_bytes = std::max(sample.peak_queue_bytes, next->peak_queue_bytes);
      sample.peak_wait = std::max(sample.peak_wait, next->peak_wait);
    }
    sample.shift -= records::interval_of(interval);
    recorder.port(sample);
  }
  samples_.clear();
}

}  // namespace simclock::engine
