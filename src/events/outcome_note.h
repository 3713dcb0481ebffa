#pragma once

// What a guest notes of each of its events. All that a run says of those comes from these notes.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "scenario/scenario.h"

namespace simclock::events {

enum class Outcome : uint8_t {
  kApplied,
  kWasOff,
  kWasPaused,
  kNoProcess,
  kNothingToUndo,
  kBegun,  // A `corrupt` takes time in a VM, and a later note tells whether it found data.
  kNoData,
  kClockWasAhead,  // The event's other settings were applied.
};

// Which of a guest's events. It counts only those before it with the same cue, or with none, so it means the same in
// every run that goes on from one saved state.
struct EventPlace {
  scenario::CueId cue = scenario::kNoCue;
  uint32_t rank = 0;

  // `event` must be the guest's own, and no copy.
  static EventPlace of(const scenario::GuestEvent& event, const scenario::Guest& guest);
  // Null if the guest has none there.
  [[nodiscard]] const scenario::GuestEvent* in(const scenario::Guest& guest) const;
};

struct OutcomeNote {
  EventPlace place;
  Outcome outcome = Outcome::kApplied;

  [[nodiscard]] std::string text() const;
  static std::optional<OutcomeNote> parse(std::string_view note);
};

// The guest has started during a pause.
inline constexpr std::string_view kStillPausedNote = "still paused";
// It follows the outcome of an `exec` whose command has had to wait until now, for the end of a pause.
inline constexpr std::string_view kPutOffNote = "put off";
// One of these follows the outcome of a `set` for each disk that it makes worse, with the name that the disk has in
// `disks`, or none. The second is for a disk that has only become smaller.
inline constexpr std::string_view kDiskFaultNote = "disk fault: ";
inline constexpr std::string_view kLessRoomNote = "less room: ";
// Something has met one of those. Its number follows, counted from 0 among the guest's.
inline constexpr std::string_view kDiskFaultMetNote = "disk fault met: ";

}  // namespace simclock::events
