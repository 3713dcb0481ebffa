#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/backlog.h"
#include "base/random.h"
#include "network/background.h"
#include "network/link_history.h"

namespace simclock::network {

// A packet that an event may still reach before it has left its port.
struct HeldPacket {
  Instant starts;  // These two hold if no event comes.
  Instant departs;
  uint32_t size = 0;
  Fate fate = Fate::kDelivered;  // Otherwise it has died, and only waits for those before it.
  SIMCLOCK_FIELDS(starts, departs, size, fate)
};

// What a checkpoint keeps of a port.
struct PortState {
  PortId id = 0;
  Instant busy_until;
  Instant last_arrival;
  std::vector<std::pair<Instant, uint32_t>> waiting;
  std::array<uint8_t, sizeof(Random)> random{};
  std::optional<Background::State> background;
  Instant background_departs = Instant::min();
  Instant reached = Instant::min();
  std::vector<HeldPacket> held;
  std::optional<scenario::LinkSpec> begun_under;
  SIMCLOCK_FIELDS(id, busy_until, last_arrival, waiting, random, background, background_departs, reached, held,
                  begun_under)
};

// One direction of a link: a drop-tail queue, a transmitter and the wire. docs/packets.md has the rules.
//
// The queue is first in, first out, so a packet's outcome is usually known as it joins, and a hop is one event. But if
// an event may come before the packet has left, the port *holds* it, and gives its outcome only when that is certain.
class Port {
 public:
  struct Outcome {
    Instant arrival;  // At the far end, if it gets there.
    Fate fate = Fate::kDelivered;
    bool arrives_twice = false;
    uint32_t queued_bytes = 0;  // Waiting once it had joined, itself included. Only send() gives it.
    Instant left;               // When it left the queue, to be sent or dropped.

    [[nodiscard]] bool is_held() const { return fate == Fate::kInFlight; }
  };

  Port(const scenario::Scenario& scenario, const LinkHistory& history, const events::Decisions& decisions, PortId id);

  // Follows the events up to `now`, but stops to give the outcome of each held packet, in the order in which they came.
  // `now` never decreases. `end` is that of the run, if `now` has reached it.
  std::optional<Outcome> release(Instant now, Instant end = kNever) {
    return extras_ && extras_->holding ? release_slowly(now, end, *extras_->holding) : std::nullopt;
  }
  // When that may next give one. It is before the packet's last bit leaves, and news of a cue can bring it forward.
  [[nodiscard]] Instant next_release() const;

  // Call it only once release(now) has nothing to give. Marks the packet if the queue is past its ECN threshold. The
  // port has no room to remember `history` and `id`, which are those that it was made with.
  // A guest limits and marks its own queue, and does not know if its link is down, so an uplink takes every packet.
  // The trail, if it is given, is brought up to date.
  Outcome send(Instant now, MutableByteView packet, PortId came_from, const LinkHistory& history, PortId id,
               Trail* trail = nullptr) {
    if (is_clear_at(now)) [[likely]] {
      return {.arrival = send_at_once(now, packet.size()), .left = now};
    }
    return send_slowly(now, packet, came_from, trail, extras(history, id));
  }
  // The usual case of that, in which nothing can befall the packet. Gives its arrival.
  [[nodiscard]] bool is_clear_at(Instant now) const { return now >= busy_until_ && is_plain(); }
  Instant send_at_once(Instant now, size_t size) {
    busy_until_ = now + link_time({uint64_t{kilobits_a_second_} * 1000}, size);
    return busy_until_ + plain_latency();
  }

  // When the last bit of the last packet leaves, if no event comes.
  [[nodiscard]] Instant busy_until() const { return busy_until_; }
  // As of the last call of release().
  [[nodiscard]] const scenario::LinkSpec& present_spec(const LinkHistory& history, PortId id) const {
    return extras_ ? spec() : history.first_spec(id);
  }

  // To follow the packets of 0.10.0, in which `fault_seed` moved no delay.
  void draw_delays_from_seed() {
    if (extras_ && extras_->holding) {
      extras_->holding->salts_delays = false;
    }
  }

  // To follow those of 0.13.0. It must have background traffic, and cannot be saved afterwards.
  void draw_background_from(std::unique_ptr<BackgroundSource> source) {
    extras_->background->source = std::move(source);
  }

  // 0 unless the port is plain.
  [[nodiscard]] Duration plain_latency() const { return Duration{latency_ns_}; }

  // Whether it differs from a new port for packets that come at `earliest` or later.
  [[nodiscard]] bool worth_saving(Instant earliest) const { return !is_plain() || busy_until_ > earliest; }
  [[nodiscard]] PortState save(PortId id) const;
  // The cues that had fallen by then must be known.
  void restore(const PortState& state, const LinkHistory& history);

 private:
  // Of a port that events can reach.
  struct Holding {
    std::unique_ptr<LinkEvents> events;
    scenario::LinkSpec spec;
    const scenario::LinkSpec* first_spec = nullptr;
    uint64_t fault_salt = 0;  // 0 while `fault_seed` is `seed`.
    bool salts_delays = true;
    Instant reached = Instant::min();
    bool holds_all_that_wait = false;
    std::deque<HeldPacket> packets;
    std::optional<scenario::LinkSpec> begun_under;  // If the settings have changed since the first of them started.
  };

  // Of a port with background traffic.
  struct Loaded {
    std::unique_ptr<BackgroundSource> source;
    size_t packet_size = 0;
    uint16_t mark = 0;
    Instant departs = Instant::min();  // The last bit of the last of its packets.
  };

  // Most ports never need any of this.
  struct Extras {
    const scenario::LinkSpec* spec = nullptr;
    bool is_uplink = false;
    std::unique_ptr<Holding> holding;
    Backlog waiting;
    // A plain port reads none of the rest.
    Instant last_arrival;
    Random random;
    std::unique_ptr<Loaded> background;
  };

  // Always up and the same, with no loss, no jitter and no marking of an empty queue; and its figures fit here, so that
  // a packet which need not queue reads nothing else.
  [[nodiscard]] bool is_plain() const { return kilobits_a_second_ != 0; }
  [[nodiscard]] const scenario::LinkSpec& spec() const { return *extras_->spec; }
  Outcome send_slowly(Instant now, MutableByteView packet, PortId came_from, Trail* trail, Extras& queue);
  // Takes the packet in, unless it gives a fate. `backlog` is then what the ECN threshold counts of those ahead.
  Fate join(Instant now, size_t size, uint64_t& backlog);
  [[nodiscard]] bool must_hold_last(bool waits) const;
  void draw_background(Instant until, const std::optional<Background::Newcomer>& newcomer);
  // A setting that an event has changed is a fault, so `fault_seed` moves what is drawn for it.
  bool strikes(const scenario::LinkSpec& link, double scenario::LinkSpec::*chance);
  Duration draw_delay(const scenario::LinkSpec& link, Duration scenario::LinkSpec::*longest);
  Random dice_of_fault();
  // For a packet that started under `link`.
  Outcome propagate(const scenario::LinkSpec& link, Instant started, Instant departed, size_t size);
  std::optional<Outcome> release_slowly(Instant now, Instant end, Holding& holding);
  void change(Instant at, bool has_run_ended, Holding& holding);
  [[nodiscard]] uint64_t backlog_in(const scenario::QueueSize& unit) const;
  Extras& extras(const LinkHistory& history, PortId id);

  Instant busy_until_;
  uint32_t kilobits_a_second_ = 0;
  uint32_t latency_ns_ = 0;
  std::unique_ptr<Extras> extras_;
};

}  // namespace simclock::network
