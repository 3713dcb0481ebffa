#pragma once

#include <memory>
#include <span>
#include <vector>

#include "events/decisions.h"
#include "network/port_id.h"

namespace simclock::network {

// What the scenario's events do to one port, in order of time. Nothing happens once the `duration` is over.
// `now` never decreases, and whoever asks must know of every cue and pick up to it that bears on the port.
class LinkEvents {
 public:
  struct Change {
    scenario::LinkSpec spec;
    bool loses_power = false;  // The guest whose uplink it is.
  };

  LinkEvents(const LinkEvents&) = delete;
  LinkEvents& operator=(const LinkEvents&) = delete;
  virtual ~LinkEvents() = default;

  // Learns of the cues that have fallen by `now`.
  void hear(Instant now);
  // Of the next change, going by those cues.
  [[nodiscard]] Instant next_at() const { return next_at_; }
  // Moves past all that happens at that instant. `spec` is the port's until then.
  Change take(const scenario::LinkSpec& spec);
  // Hears and takes all up to `now`, for whoever needs only the settings.
  void pass(Instant now, scenario::LinkSpec& spec);

  // Whether a cue has yet to fall, so that a change may come at any instant.
  [[nodiscard]] bool is_open() const { return !open_cues_.empty(); }
  // The first of those, as far as the news has come.
  [[nodiscard]] Instant next_cue() const;

 protected:
  LinkEvents(const scenario::Scenario& scenario, const events::Decisions& decisions)
      : scenario_(scenario), decisions_(decisions) {}

  void wait_for(scenario::CueId cue);
  void look_ahead();
  [[nodiscard]] const scenario::Scenario& scenario() const { return scenario_; }
  [[nodiscard]] const events::Decisions& decisions() const { return decisions_; }

 private:
  virtual void note_cue(scenario::CueId cue, Instant now) = 0;
  [[nodiscard]] virtual Instant find_next() const = 0;
  virtual void take_one(Change& change) = 0;

  const scenario::Scenario& scenario_;
  const events::Decisions& decisions_;
  std::vector<scenario::CueId> open_cues_;
  Instant next_at_ = kNever;
};

// For a link between routers, which has these of the scenario's changes.
std::unique_ptr<LinkEvents> events_of_link(const scenario::Scenario& scenario, const events::Decisions& decisions,
                                           PortId port, std::span<const scenario::LinkChange> changes);
std::unique_ptr<LinkEvents> events_of_access_link(const scenario::Scenario& scenario,
                                                  const events::Decisions& decisions, PortId port);

}  // namespace simclock::network
