#pragma once

#include <map>
#include <memory>
#include <span>
#include <unordered_map>
#include <vector>

#include "network/link_events.h"
#include "network/port_id.h"

namespace simclock::network {

// Bits a second of link time, from each instant on.
using BackgroundRates = std::map<Instant, int64_t>;
// BackgroundLoad's `came_from`, and then the earlier ports that space it, from the nearest to the farthest.
using BackgroundWay = std::vector<PortId>;
// Those at one port.
using BackgroundInflows = std::map<BackgroundWay, BackgroundRates>;

// Every state that the scenario's events will ever give each link.
class LinkHistory {
 public:
  explicit LinkHistory(const scenario::Scenario& scenario);

  [[nodiscard]] const PortNumbering& numbering() const { return numbering_; }
  // Guests with the same access link share one copy, so that it stays in the cache.
  [[nodiscard]] const scenario::LinkSpec& first_spec(PortId port) const;
  // In time order.
  [[nodiscard]] std::span<const scenario::LinkChange> changes(PortId port) const;
  // Null if it has none.
  [[nodiscard]] const BackgroundInflows* background(PortId port) const;
  // A bit, if the port spaces background traffic for a distant one, and otherwise 0. A packet gathers these, so that
  // the distant port can tell that it has queued with that traffic already. There are bits for 16 ports.
  [[nodiscard]] uint16_t mark_of_spacer(PortId port) const {
    const auto mark = marks_.find(port);
    return mark == marks_.end() ? 0 : mark->second;
  }
  // Whether an event can reach packets that are in its queue.
  [[nodiscard]] bool has_events(PortId port) const { return first_event(port) != kNever; }
  // The instant of the first such event, or the start if only the run can tell.
  [[nodiscard]] Instant first_event(PortId port) const;
  // Null if it has none.
  [[nodiscard]] std::unique_ptr<LinkEvents> events(PortId port, const events::Decisions& decisions) const;
  // Whether a cue or a pick decides a partition that the guest of this access link may be in.
  [[nodiscard]] bool has_open_partition(PortId port) const { return has_open_partition_[numbering_.guest_of(port)]; }
  // For a link between routers: whether what it does at an instant depends on the cues up to that instant.
  [[nodiscard]] bool hears_cues(PortId port) const;

  // No packet ever gets from this port's queue to the far end sooner. At least 1 ns.
  [[nodiscard]] Duration least_delay(PortId port) const;
  // The least time from when the port gives a packet's outcome until the packet is at the far end. At least 1 ns.
  [[nodiscard]] Duration least_notice(PortId port) const;

 private:
  template <class Measure>
  [[nodiscard]] Duration least_of(PortId port, Measure measure) const;

  const scenario::Scenario& scenario_;
  PortNumbering numbering_;
  std::vector<const scenario::LinkSpec*> access_specs_;
  std::unordered_map<scenario::LinkId, std::vector<scenario::LinkChange>> changes_;
  std::unordered_map<PortId, BackgroundInflows> background_;
  std::map<PortId, uint16_t> marks_;
  std::vector<bool> has_open_partition_;  // By guest.
  std::vector<Instant> first_access_events_;
};

}  // namespace simclock::network
