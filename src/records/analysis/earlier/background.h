#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "network/background.h"

namespace simclock::records::earlier {

// Background traffic as 0.13.0 and earlier releases drew it, with at most one link's spacing for each inflow. It must
// stay so, since the hops of their records can be worked out in no other way.
class Background final : public network::BackgroundSource {
 public:
  Background(const network::BackgroundInflows& inflows, size_t mtu, const Random& random,
             const network::LinkHistory& history, const events::Decisions& decisions);

  void draw_until(Instant until, const std::optional<Newcomer>& newcomer, const Instant& busy_until,
                  const scenario::LinkSpec& link, const Join& join) override;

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

 private:
  // How far the packets that come by one link have been drawn.
  struct Progress {
    Instant offered_at;  // When the last was offered to that link.
    Instant free_at;     // The link brings no other before this.
    bool is_on_its_way = false;
  };
  struct Feeder {
    scenario::LinkSpec link;
    std::unique_ptr<network::LinkEvents> events;
    uint16_t mark = 0;  // That a guest's packet must have, besides coming the same last way.
  };
  struct Inflow : Progress {
    // It must have one.
    [[nodiscard]] const Feeder& slowest() const;
    [[nodiscard]] bool may_have_brought(const Newcomer& newcomer) const;
    [[nodiscard]] bool has_queued_with(const Newcomer& newcomer) const;

    std::pair<network::PortId, network::PortId> way;  // BackgroundLoad's `came_from` and `spaced_by`.
    const network::BackgroundRates* rates = nullptr;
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

}  // namespace simclock::records::earlier
