#pragma once

#include <array>
#include <compare>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::events {

using scenario::CueId;
using scenario::PickId;

// What news is about: each of the scenario's signs, after those each of its picks, and last those of Presence.
using Topic = uint32_t;

// News on one topic. Of two, the greater wins, so that anyone may pass them on, in any order. Zeros stand for none.
struct Sighting {
  int64_t rank = 0;
  uint64_t guest_plus_one = 0;

  // For a pick the later line wins, and at one instant that of the guest with the higher number.
  static Sighting for_pick(GuestId guest, Instant at) { return {to_ns(at), uint64_t{guest} + 1}; }
  // For a sign the earlier wins.
  static Sighting for_sign(Instant at) { return {(kNever - at).count(), 0}; }
  [[nodiscard]] Instant instant_of_sign() const { return kNever - Duration{rank}; }

  auto operator<=>(const Sighting&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(rank, guest_plus_one)
};

// What a guest's init notes when it gives a sign, in the order of scenario::Sign::Kind.
inline constexpr std::array<std::string_view, 6> kSignNotes = {"started", "ready", "completed",
                                                               "printed", "ended", "checked"};
// It notes a restart as this, and then how the process had ended.
inline constexpr std::string_view kRestartNote = "restart: ";
// Followed by a bit's number in a file, a space and its path.
inline constexpr std::string_view kFlipNote = "flipped: ";
// One of these, and its wildcard, ends each `corrupt`.
inline constexpr std::string_view kHitNote = "corrupted: ";
inline constexpr std::string_view kMissNote = "missed: ";
// The `corrupt` that is under way has done damage, which counts only once a program has read some of it.
inline constexpr std::string_view kDamageNote = "damage";
// One has. The damage's number follows, counted from 0 among the guest's.
inline constexpr std::string_view kDamageReadNote = "damage read: ";

// From a sign to the cue that it completes. With a window, a packet that is due at a worker's very horizon is handed
// over early, and what happens at that instant must be known by then.
inline Duration time_to_fall(const scenario::Scenario& scenario) {
  return scenario::kNewsDelay + (scenario.window > 0ns ? 1ns : 0ns);
}

// How far past its own clock a worker knows which cues have fallen. Without that, a link that a cue changes could not
// run ahead of the guests, and the latency before it would give no lookahead. It is taken from the time that news has.
inline Duration foresight_of(const scenario::Scenario& scenario) {
  return scenario.network.cued_links.links.empty() ? 0ns : (scenario::kNewsDelay - scenario.window) / 2;
}

// What the run decides: when each cue falls, and whom each `last_printed` picks. Workers learn that from the news as
// they go, and readers of the records from the saved output. Threads may share it once every pick has been asked about.
class Decisions {
 public:
  // For a pick, it gives the last line that counts for that pick and for no earlier one.
  using NewsReader = std::function<Sighting(Topic)>;

  Decisions() = default;
  Decisions(const scenario::Scenario& scenario, NewsReader read);

  // Reads the news of signs. Gives the cues whose instants have changed.
  std::vector<CueId> refresh();
  // It changes whenever the instant of a cue does.
  [[nodiscard]] uint32_t version() const { return version_; }

  // These are kNever while nothing is known. An instant that the asker has yet to reach may still move earlier, but
  // never to one that it has passed.
  [[nodiscard]] Instant instant_of_cue(CueId cue) const { return cues_[cue].at; }
  [[nodiscard]] Instant instant_of(Instant fixed, scenario::Cued cued) const {
    return cued ? std::min(cues_[cued.cue].at + cued.delay, kNever) : fixed;
  }
  [[nodiscard]] Instant instant_of_pick(PickId pick) const { return instant_of(picks_[pick].at, picks_[pick].cued); }
  [[nodiscard]] Instant instant_of_sign(scenario::SignId sign) const { return read_(sign).instant_of_sign(); }

  // Ask only about a pick whose instant has come. Empty if no guest had printed a matching line.
  [[nodiscard]] std::optional<GuestId> guest_of(PickId pick) const;
  // Whether its event does nothing, because it or another of that event's picks has found nobody.
  [[nodiscard]] bool is_called_off(PickId pick) const;
  // Whether the guest's events that hang on the pick happen. No event hits a guest twice.
  [[nodiscard]] bool hits(PickId pick, GuestId guest) const;

 private:
  struct CueState {
    std::vector<scenario::SignId> missing;
    Instant last_sign;
    Instant at = kNever;
    bool is_raced_for = false;  // Any of several guests may give its one sign, and news of the first may come last.
  };

  NewsReader read_;
  Duration time_to_fall_{};
  std::vector<CueState> cues_;
  std::vector<CueId> open_cues_;
  uint32_t version_ = 0;
  Topic first_pick_topic_ = 0;
  std::vector<scenario::Pick> picks_;
  std::vector<PickId> earlier_;  // The pick before each that has the same watch.
  mutable std::vector<std::optional<Sighting>> decided_;
};

// The picks of each watch, in time order.
std::vector<std::vector<PickId>> picks_by_watch(const scenario::Scenario& scenario);

}  // namespace simclock::events
