#pragma once

// The part of a scenario that goes by what happens in the run, and not by the clock.

#include <cstdint>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/packet.h"
#include "base/time.h"

namespace simclock::scenario {

// What happens in one guest is known on every host this much later.
inline constexpr Duration kNewsDelay = 100ms;

using PickId = uint32_t;
using SignId = uint32_t;
using CueId = uint32_t;
inline constexpr PickId kNoPick = ~PickId{0};
inline constexpr CueId kNoCue = ~CueId{0};

// A line that some guests may print.
struct Watch {
  std::string pattern;
  std::vector<GuestId> among;
  SIMCLOCK_FIELDS(pattern, among)
};

// The first time that a guest does something.
struct Sign {
  // kEnded is kCompleted with any status. kChecked is the first of kReady, kEnded and the last of the `retries`.
  enum class Kind : uint8_t { kStarted, kReady, kCompleted, kPrinted, kEnded, kChecked };
  static constexpr uint32_t kNoWatch = ~uint32_t{0};

  Kind kind = Kind::kStarted;
  GuestId guest = 0;          // Unless it is kPrinted, which any guest of the watch may give.
  uint32_t watch = kNoWatch;  // If a line gives it. Otherwise the guest's init does.

  auto operator<=>(const Sign&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(kind, guest, watch)
};

// What a `when` or an `after` waits for. It falls kNewsDelay after the last of its signs, or at the start with none.
struct Cue {
  std::vector<SignId> signs;
  std::string text;  // For people: what it waits for, such as "db to be ready".
  SIMCLOCK_FIELDS(signs, text)
};

// An instant that only the run can tell. It stands beside a fixed instant, which is kNever if there is a cue.
struct Cued {
  CueId cue = kNoCue;
  Duration delay{};

  explicit operator bool() const { return cue != kNoCue; }
  auto operator<=>(const Cued&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(cue, delay)
};

// Picks the guest that last printed a line for the watch, more than kNewsDelay before its instant. The picks of one
// watch have one cue, and come at least kNewsDelay after it.
struct Pick {
  Instant at;
  uint32_t watch = 0;
  Cued cued;
  // An event's picks follow each other, and it happens only if each finds a guest. Up to 0.10.0 each acted alone, and
  // these two are then empty.
  PickId first_of_event = kNoPick;
  std::vector<GuestId> named;  // Of the first: the guests that the event itself names, in order. They hang on it too.
  SIMCLOCK_FIELDS(at, watch, SinceFormat(5, cued), SinceFormat(8, first_of_event), SinceFormat(8, named))
};

inline constexpr uint32_t kNoOccurrence = ~uint32_t{0};

// What a `router` event does, for those who tell of it. The run follows the changes of its links and its guests' links.
struct RouterChange {
  std::vector<uint32_t> routers;
  bool down = true;
  Duration length = kForever;
  SIMCLOCK_FIELDS(routers, down, length)
};

// One copy of an event of the scenario, however many guests or links it names. A run tells of each that it has missed.
struct Occurrence {
  Instant at;
  Cued cued;
  std::string action;  // Its key, such as `kill`. Those of partitions are in the order of Network::partitions.
  std::vector<PickId> picks;
  // Those of its guests that an earlier kill or pause is certain to hold. The two are merged, so they get no event.
  std::vector<GuestId> held_already;
  RouterChange router_change;  // With no routers for any other action.
  SIMCLOCK_FIELDS(at, cued, action, picks, held_already, SinceFormat(10, router_change))
};

// The links that events with a cue change. Which changes overlap depends on when the cues fall, so every state that any
// order leads to is listed, and routes can be found for each before the run.
struct CuedLinks {
  // The instants at which one cue's events change these links. Those of events with no cue count from the start.
  struct Track {
    CueId cue = kNoCue;
    std::vector<Duration> steps;
    SIMCLOCK_FIELDS(cue, steps)
  };
  struct State {
    std::vector<uint32_t> specs;  // Of each of `links`, in Network::specs.
    std::vector<uint32_t> next;   // By track: the state after its next step.
    SIMCLOCK_FIELDS(specs, next)
  };

  std::vector<uint32_t> links;  // Sorted.
  std::vector<Track> tracks;
  std::vector<State> states;  // The run begins in the first.
  SIMCLOCK_FIELDS(links, tracks, states)
};

// How a guest's init tells that it is ready. A line that tells it is a Sign's watch.
struct Readiness {
  uint16_t port = 0;  // A TCP port that it listens on, or 0.
  // For its process of the role kCheck, with the meanings that Docker gives them.
  Duration every = 1s;
  Duration timeout = 30s;
  Duration start_period{};
  Duration start_interval = 1s;
  uint32_t retries = 0;   // 0 is no limit.
  bool is_needed = true;  // So the run fails at that limit.
  SIMCLOCK_FIELDS(port, every, timeout, start_period, start_interval, retries, SinceFormat(7, is_needed))
};

struct Restart {
  enum class Policy : uint8_t { kNever, kOnFailure, kAlways };
  Policy policy = Policy::kNever;
  uint32_t most = 0;  // 0 is no limit.
  SIMCLOCK_FIELDS(policy, most)
};

}  // namespace simclock::scenario
