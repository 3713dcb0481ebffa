#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/random.h"
#include "network/link_history.h"

namespace simclock::network {

// What a checkpoint keeps of a port.
struct PortState {
  PortId id = 0;
  Instant busy_until;
  Instant last_arrival;
  std::vector<std::pair<Instant, uint32_t>> waiting;
  std::array<uint8_t, sizeof(Random)> random{};
  SIMCLOCK_FIELDS(id, busy_until, last_arrival, waiting, random)
};

// One direction of a link: a drop-tail queue, a transmitter and the wire. The queue is first in, first out, so a
// packet's departure is known as it joins, and a hop is one event.
class Port {
 public:
  struct Outcome {
    Instant arrival;  // At the far end, if it gets there.
    Fate fate = Fate::kDelivered;
    uint32_t queued_bytes = 0;  // Waiting once it had joined, itself included.
  };

  Port(const scenario::Scenario& scenario, const LinkHistory& history, PortId id);

  // `now` never decreases. Marks the packet if the queue is past its ECN threshold.
  Outcome send(Instant now, MutableByteView packet) {
    if (now >= busy_until_ && is_plain()) [[likely]] {
      busy_until_ = now + link_time(plain_spec_->bandwidth, packet.size());
      return {busy_until_ + plain_spec_->latency};
    }
    return send_slowly(now, packet);
  }

  void prefetch_spec() const { prefetch(plain_spec_, 1); }

  // The wire alone, for a guest's uplink, whose queue and transmitter are the guest's.
  Outcome propagate(Instant departed);

  // Whether it differs from a new port for packets that come at `earliest` or later.
  [[nodiscard]] bool worth_saving(Instant earliest) const { return !is_plain() || busy_until_ > earliest; }
  [[nodiscard]] PortState save(PortId id) const;
  void restore(const PortState& state);

 private:
  // Most ports never need any of this.
  struct Extras {
    std::deque<std::pair<Instant, uint32_t>> waiting;  // When each starts to be sent, and its size.
    uint64_t waiting_bytes = 0;
    Instant last_arrival;
    Random random;
    const scenario::LinkSpec* spec = nullptr;
    std::span<const scenario::LinkChange> changes;  // Still to come.
    const std::vector<scenario::LinkSpec>* specs = nullptr;
  };

  // Always up and the same, with no loss, no jitter and no marking of an empty queue.
  [[nodiscard]] bool is_plain() const { return plain_spec_ != nullptr; }
  [[nodiscard]] const scenario::LinkSpec& spec() const { return is_plain() ? *plain_spec_ : *extras_->spec; }
  Outcome send_slowly(Instant now, MutableByteView packet);
  void follow_changes(Instant until);
  [[nodiscard]] uint64_t backlog_in(const scenario::QueueSize& unit) const;
  Extras& extras();

  Instant busy_until_;
  const scenario::LinkSpec* plain_spec_ = nullptr;
  std::unique_ptr<Extras> extras_;
};

}  // namespace simclock::network
