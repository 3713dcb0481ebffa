#include "scenario/events/quiet_spells.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr const char* kOrTurnOff = ", or write `test_commands: none`";

// Nothing undoes the others, or `restart` does.
bool needs_undoing(const Field& event, const std::string& verb) {
  const auto clock = verb == "guest" ? event.require("set").find("clock") : std::nullopt;
  return verb != "crash" && verb != "signal" && verb != "corrupt" && verb != "hold" &&
         !(clock && clock->find("offset"));
}

}  // namespace

std::optional<Duration> QuietSpells::room_for(const Field& event, const Field& action, Moment from) {
  constexpr std::array kNoFaults{"exec", "start", "resume", "reseed"};
  if (stormy_.empty() || std::ranges::count(kNoFaults, action.key()) > 0) {
    return kForever;
  }
  if (from.cue != kNoCue) {
    event.fail(fmt::format("with a 'when', this could fall in a quiet spell of the test commands; give it an 'at'{}",
                           kOrTurnOff));
  }
  if (!event.find("for") && needs_undoing(event, action.key())) {
    event.fail(fmt::format("this would last into a quiet spell of the test commands; give it a 'for'{}", kOrTurnOff));
  }
  const auto spell = std::ranges::upper_bound(stormy_, from.offset, {}, &FaultPlan::Spell::until);
  if (spell == stormy_.end() || from.offset < spell->from) {
    ++left_out_;
    return std::nullopt;
  }
  return spell->until - from.offset;
}

Duration QuietSpells::fit(Duration length, Duration room) {
  cut_short_ += length > room ? 1 : 0;
  return std::min(length, room);
}

void QuietSpells::require_room(const Field& upon, const Aim& aim, Duration room) {
  if (room != kForever && aim.within > room - aim.delay - (aim.length == kForever ? 0ns : aim.length)) {
    upon.fail(
        fmt::format("this could fall in a quiet spell of the test commands, which begins {} later; give it a "
                    "'within' that leaves time for its 'for'{}",
                    format_duration(room), kOrTurnOff));
  }
}

void QuietSpells::add_warning(std::vector<std::string>& warnings) const {
  if (left_out_ + cut_short_ == 0) {
    return;
  }
  std::vector<std::string> spells;
  for (const auto& [from, until] : stormy_) {
    spells.push_back(fmt::format("{} to {}", format_exactly(from), format_exactly(until)));
  }
  warnings.push_back(fmt::format(
      "the test commands' quiet spells leave out {} of the faults, and cut {} short; faults may hold only from {}",
      left_out_, cut_short_, fmt::join(spells, ", ")));
}

}  // namespace simclock::scenario
