#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/backlog.h"
#include "base/random.h"
#include "network/cued_links.h"
#include "network/link_history.h"

namespace simclock::network {

// What a checkpoint keeps of a port.
struct PortState {
  PortId id = 0;
  Instant busy_until;
  Instant last_arrival;
  std::vector<std::pair<Instant, uint32_t>> waiting;
  std::array<uint8_t, sizeof(Random)> random{};
  Instant background_until;
  Instant heard_until;
  SIMCLOCK_FIELDS(id, busy_until, last_arrival, waiting, random, background_until, heard_until)
};

// One direction of a link: a drop-tail queue, a transmitter and the wire. The queue is first in, first out, so a
// packet's departure is known as it joins, and a hop is one event.
class Port {
 public:
  struct Outcome {
    Instant arrival;  // At the far end, if it gets there.
    Fate fate = Fate::kDelivered;
    bool arrives_twice = false;
    uint32_t queued_bytes = 0;  // Waiting once it had joined, itself included.
  };

  Port(const scenario::Scenario& scenario, const LinkHistory& history, const events::Decisions& decisions, PortId id);

  // `now` never decreases. Marks the packet if the queue is past its ECN threshold. The port has no room to remember
  // `history` and `id`, which are those that it was made with. The packet left its guest's kernel at `sent`.
  Outcome send(Instant now, const Instant& sent, MutableByteView packet, const LinkHistory& history, PortId id) {
    if (is_clear_at(now)) [[likely]] {
      return {send_at_once(now, packet.size())};
    }
    return send_slowly(now, sent, packet, extras(history, id));
  }
  // The usual case of that, in which nothing can befall the packet. Gives its arrival.
  [[nodiscard]] bool is_clear_at(Instant now) const { return now >= busy_until_ && is_plain(); }
  Instant send_at_once(Instant now, size_t size) {
    busy_until_ = now + link_time({uint64_t{kilobits_a_second_} * 1000}, size);
    return busy_until_ + plain_latency();
  }

  // Only to replay a run of 0.3.0 or earlier: called before each send, it draws the background traffic as they did.
  void draw_background_by_peak_rate(Instant now);

  // When the last bit of the last packet leaves.
  [[nodiscard]] Instant busy_until() const { return busy_until_; }
  // As of the last packet since the port was made or restored.
  [[nodiscard]] const scenario::LinkSpec& present_spec(const LinkHistory& history, PortId id) const {
    return extras_ ? spec() : history.first_spec(id);
  }

  // 0 unless the port is plain.
  [[nodiscard]] Duration plain_latency() const { return Duration{latency_ns_}; }

  // The wire alone, for a guest's uplink, whose queue and transmitter are the guest's. That queue is only measured.
  Outcome carry(Instant sent, Instant departed, size_t size, const LinkHistory& history, PortId id) {
    if (sent >= busy_until_ && is_plain()) [[likely]] {
      busy_until_ = departed;
      return {departed + plain_latency()};
    }
    return carry_slowly(sent, departed, size, extras(history, id));
  }

  // Whether it differs from a new port for packets that come at `earliest` or later.
  [[nodiscard]] bool worth_saving(Instant earliest) const { return !is_plain() || busy_until_ > earliest; }
  [[nodiscard]] PortState save(PortId id) const;
  void restore(const PortState& state, const LinkHistory& history);

 private:
  // Most ports never need any of this.
  struct Extras {
    const scenario::LinkSpec* spec = nullptr;
    Backlog waiting;
    // A plain port reads none of the rest.
    Instant last_arrival;
    Random random;
    std::span<const scenario::LinkChange> changes;  // Still to come.
    const scenario::Network* network = nullptr;
    PortId id = 0;
    std::optional<Background> background;
    std::unique_ptr<AccessLink> access;
    std::unique_ptr<CuedLink> cued;

    void hear_cues(Instant sent);
  };

  // Always up and the same, with no loss, no jitter and no marking of an empty queue; and its figures fit here, so that
  // a packet which need not queue reads nothing else.
  [[nodiscard]] bool is_plain() const { return kilobits_a_second_ != 0; }
  [[nodiscard]] const scenario::LinkSpec& spec() const { return *extras_->spec; }
  Outcome send_slowly(Instant now, Instant sent, MutableByteView packet, Extras& queue);
  // Takes the packet in, unless it gives a fate. `backlog` is then what the ECN threshold counts of those ahead.
  Fate join(Instant now, size_t size, uint64_t& backlog);
  Outcome carry_slowly(Instant sent, Instant departed, size_t size, Extras& queue);
  void draw_background(Instant now, Extras& queue);
  void draw_stretch(Extras& queue);
  Outcome propagate(Instant departed);
  void follow_changes(Instant joined, Instant starts);
  [[nodiscard]] uint64_t backlog_in(const scenario::QueueSize& unit) const;
  Extras& extras(const LinkHistory& history, PortId id);

  Instant busy_until_;
  uint32_t kilobits_a_second_ = 0;
  uint32_t latency_ns_ = 0;
  std::unique_ptr<Extras> extras_;
};

}  // namespace simclock::network
