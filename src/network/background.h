#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/random.h"
#include "network/link_history.h"

namespace simclock::network {

// What a guest's packet remembers of the background traffic that it has met.
struct Trail {
  static constexpr uint32_t kLongestLead = UINT32_MAX;

  uint16_t spacers = 0;  // LinkHistory::mark_of_spacer of the ports that it has joined.
  // At the last of them, the nanoseconds from the last bit of the background packet before it to its own.
  uint32_t lead = kLongestLead;
};

// The background packets at one port, which are full-sized. They are drawn only when a guest's packet comes or the link
// changes, and only as far back as the queue could remember.
class BackgroundSource {
 public:
  // A guest's packet.
  struct Newcomer {
    PortId came_from;
    size_t size;
    Trail trail;
  };
  using Join = std::function<void(Instant)>;

  virtual ~BackgroundSource() = default;

  // It has its own chance, so that it is the same whether or not packets are held.
  static Random random_for(const scenario::Scenario& scenario, PortId port) {
    return {scenario.seed, PortNumbering(scenario).unique_name(port) + " background"};
  }

  // Calls join(instant) for each packet up to `until`, at which the newcomer arrives. The port's own link stays as it
  // is that long, and `busy_until` is the port's, which `join` moves on.
  virtual void draw_until(Instant until, const std::optional<Newcomer>& newcomer, const Instant& busy_until,
                          const scenario::LinkSpec& link, const Join& join) = 0;
};

// How long a port's queue can remember what came to it at this many bits a second.
std::chrono::duration<double, std::nano> memory_of_queue(const scenario::LinkSpec& link, int64_t rate, size_t mtu);
// How many packets may wait for a link that brings background traffic.
double most_waiting_for(const scenario::LinkSpec& feeder, size_t mtu);

// The packets start at random instants. Each then goes through the port's own copies of the links on its way, which
// space it as the real ones did, among all else that they bring to this port. A guest's packet takes its turn on the
// copies of the links that it has crossed, and stays as far behind the packet ahead as it was on the last.
class Background final : public BackgroundSource {
 public:
  struct Packet {
    uint32_t stream = 0;
    uint32_t hop = 0;  // On that stream's way.
    SIMCLOCK_FIELDS(stream, hop)
  };
  struct FeederState {
    Instant free_at;  // It brings no other packet before this.
    std::vector<Packet> waiting;
    bool has_lent = false;
    SIMCLOCK_FIELDS(free_at, waiting, has_lent)
  };
  struct State {
    Instant drawn_until;
    std::array<uint8_t, sizeof(Random)> random{};
    std::vector<FeederState> feeders;
    SIMCLOCK_FIELDS(drawn_until, random, feeders)
  };

  Background(const BackgroundInflows& inflows, size_t mtu, const Random& random, const LinkHistory& history,
             const events::Decisions& decisions);

  void draw_until(Instant until, const std::optional<Newcomer>& newcomer, const Instant& busy_until,
                  const scenario::LinkSpec& link, const Join& join) override;

  [[nodiscard]] State save() const;
  void restore(const State& state);

 private:
  // The copy of a link. It delays no packet that finds it free, since a delay that all share changes no spacing.
  struct Feeder {
    PortId port = 0;
    uint16_t mark = 0;
    const BackgroundInflows* load = nullptr;  // Whatever its destination.
    scenario::LinkSpec link;
    std::unique_ptr<LinkEvents> events;
    Instant free_at;
    std::deque<Packet> waiting;
    bool has_lent = false;             // Its next packet has come early, ahead of a guest's.
    std::set<const Feeder*> siblings;  // Other last links, whose packets have shared an earlier link with its own.

    // In this stretch.
    Duration spacing{};
    size_t most_waiting = 0;
    Instant first_free_at;
    Instant taken_from = kNever;  // It carries the newcomer from then on.

    [[nodiscard]] bool has_carried(const Newcomer& newcomer) const {
      return newcomer.came_from == port || (newcomer.trail.spacers & mark) != 0;
    }
  };
  // The packets that come by one way.
  struct Stream {
    const BackgroundRates* rates = nullptr;
    std::vector<Feeder*> way;  // In the order of travel.
    int64_t rate = 0;          // In this stretch.

    [[nodiscard]] bool comes_by(const Feeder& feeder) const { return !way.empty() && way.back() == &feeder; }
    [[nodiscard]] uint32_t slowest_hop() const;
  };
  struct Arrival {
    Instant at;
    uint32_t stream;
  };

  // A stretch lasts until `latest`, or until a rate or a feeder changes.
  void begin_stretch(Instant latest, const std::optional<Newcomer>& newcomer);
  void skip_the_forgotten(Instant emptied, const scenario::LinkSpec& link);
  // Leaves the last of them in `arrivals_`.
  void draw_stretch(const Join& join);
  Instant draw_start(Instant after);
  // Among those that come by `last`, or among all. Their rates add up to `rate`.
  uint32_t draw_stream(int64_t rate, const Feeder* last = nullptr);
  void advance(Packet packet, Instant now, const Join& join);
  void put_ahead_of(const Newcomer& newcomer, Feeder& last);
  void move_with_siblings(const Feeder& last, Instant seen_at);
  bool move_arrivals(const Feeder& last, Instant latest, bool is_exact);

  size_t mtu_;
  Random random_;
  std::vector<Feeder> feeders_;
  std::vector<Stream> streams_;
  Instant drawn_until_ = kStart;

  // Of this stretch.
  Instant stretch_end_;
  int64_t rate_ = 0;
  std::vector<Arrival> arrivals_;  // That have yet to join the port's queue.
  Instant joined_until_;
};

}  // namespace simclock::network
