#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "network/link_history.h"

namespace simclock::network {

// The background packets at one port, which are full-sized. They are drawn only when a guest's packet comes or the link
// changes, and only as far back as the queue could remember.
//
// Those that start at the port's router come at random instants. Those that come by a link have been through its queue:
// they come no faster than it sends, and not while it carries a guest's packet to this port. A faster link keeps
// the spacing that a slower one before it gave them.
class Background {
 public:
  // How far the packets that come by one link have been drawn.
  struct Progress {
    Instant offered_at;  // When the last was offered to that link.
    Instant free_at;     // The link brings no other before this.
    bool is_on_its_way = false;
    SIMCLOCK_FIELDS(offered_at, free_at, is_on_its_way)
  };
  struct State {
    Instant drawn_until;
    std::array<uint8_t, sizeof(Random)> random{};
    std::map<BackgroundWay, Progress> inflows;
    SIMCLOCK_FIELDS(drawn_until, random, inflows)
  };
  // A guest's packet.
  struct Newcomer {
    PortId came_from;
    size_t size;
    uint16_t spacers;  // As in Transit.
  };

  Background(const BackgroundInflows& inflows, size_t mtu, const Random& random, const LinkHistory& history,
             const events::Decisions& decisions);

  // Calls join(instant) for each packet up to `until`, at which the newcomer arrives. The port's own link stays as it
  // is that long, and `busy_until` is the port's, which `join` moves on.
  template <class Join>
  void draw_until(Instant until, const std::optional<Newcomer>& newcomer, const Instant& busy_until,
                  const scenario::LinkSpec& link, Join join) {
    while (drawn_until_ < until) {
      begin_stretch(until, newcomer);
      skip_the_forgotten(std::max(drawn_until_, busy_until), link);
      while (const std::optional<Instant> comes = draw()) {
        join(*comes);
      }
    }
    if (newcomer) {
      make_way(until, *newcomer);
    }
  }

  // The steps of that. A stretch lasts until `latest`, or until a rate or a link that brings packets changes.
  void begin_stretch(Instant latest, const std::optional<Newcomer>& newcomer = {});
  // The link has sent all that it holds now by `emptied`.
  void skip_the_forgotten(Instant emptied, const scenario::LinkSpec& link);
  void skip_to(Instant instant);
  // When the next comes, unless the stretch is over.
  std::optional<Instant> draw();

  [[nodiscard]] Instant drawn_until() const { return drawn_until_; }
  [[nodiscard]] size_t packet_size() const { return mtu_; }
  Random& random() { return random_; }

  [[nodiscard]] State save() const;
  void restore(const State& state);

 private:
  struct Feeder {
    scenario::LinkSpec link;
    std::unique_ptr<LinkEvents> events;
    uint16_t mark = 0;  // That a guest's packet must have, besides coming the same last way.
  };
  struct Inflow : Progress {
    // It must have one.
    [[nodiscard]] const Feeder& slowest() const;
    [[nodiscard]] bool may_have_brought(const Newcomer& newcomer) const;
    [[nodiscard]] bool has_queued_with(const Newcomer& newcomer) const;

    BackgroundWay way;
    const BackgroundRates* rates = nullptr;
    std::vector<Feeder> feeders;  // The links of that way. None for packets that start here.
    // In this stretch.
    int64_t rate = 0;
    Duration spacing{};
    Duration longest_wait{};
    Instant taken_from = kNever;  // The link carries the newcomer from then on.
    bool is_drawn_out = false;
  };

  // kNever if there is none in this stretch.
  Instant next_of(Inflow& inflow);
  void make_way(Instant now, const Newcomer& newcomer);

  size_t mtu_;
  Random random_;
  std::vector<Inflow> inflows_;
  Instant drawn_until_ = kStart;
  Instant stretch_end_;
};

}  // namespace simclock::network
