#pragma once

#include <optional>
#include <vector>

#include "events/timeline.h"
#include "network/port.h"
#include "records/analysis/earlier/background.h"

namespace simclock::records::earlier {

// A port as 0.9.0 and earlier releases ran it: it settles all about a packet as that joins its queue. That is wrong
// where an event comes in between, and must stay so, since the hops of their records can be worked out in no other way.
class Port {
 public:
  using Outcome = network::Port::Outcome;

  // Releases up to 0.3.0 skipped background traffic by its peak rate.
  Port(const scenario::Scenario& scenario, const network::LinkHistory& history, const events::Decisions& decisions,
       network::PortId id, bool skips_by_peak_rate);

  // The packet left its guest's kernel at `sent`.
  Outcome send(Instant now, Instant sent, size_t size);

 private:
  Random& random() { return background_ ? background_->random() : random_; }
  void follow_changes(Instant joined, Instant starts);
  void follow_access_link(Instant joined, Instant starts);
  void draw_background(Instant now, Background& background);
  void skip_by_peak_rate(Instant now, Background& background);
  Fate join(Instant now, size_t size);

  const scenario::Scenario& scenario_;
  const network::LinkHistory& history_;
  const events::Decisions& decisions_;
  network::PortId id_;
  bool is_uplink_;
  std::optional<int64_t> peak_rate_;
  scenario::LinkSpec spec_;
  Random random_;
  std::optional<Background> background_;
  Backlog waiting_;
  Instant busy_until_;
  Instant last_arrival_;
  // Of a link between routers. It heard of cues from the packets that were sent after them.
  std::span<const scenario::LinkChange> changes_;
  std::vector<scenario::LinkChange> cued_changes_;
  std::ptrdiff_t tracks_begun_ = 0;
  // Of an access link. Only its bandwidth was foreseen, and only for events that were certain.
  events::Timeline timeline_;
  events::Timeline ahead_;
  Bandwidth foreseen_;
};

}  // namespace simclock::records::earlier
