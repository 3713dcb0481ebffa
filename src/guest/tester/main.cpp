// Runs Antithesis's test commands, as programs inside the guests. So all that it does is guests' ordinary state, which
// checkpoints and replays already hold. See journal/decisions/scenario/test-commands.md.
//
//   simclock-tester conduct FOLLOWERS FROM UNTIL END PARALLEL TEMPLATE    in a guest of its own, with nanoseconds
//   simclock-tester follow GUEST ADDRESS                                  in each guest that has commands
//   simclock-tester SECONDS                                               as $ANTITHESIS_STOP_FAULTS

#include <fmt/format.h>

#include <cstdlib>
#include <sstream>
#include <thread>
#include <vector>

#include "guest/tester/conductor.h"
#include "guest/tester/follower.h"
#include "guest/tester/lines.h"
#include "scenario/conductor.h"

namespace simclock::tester {
namespace {

// Faults are all drawn before the run, and so are the spells that have none. So this does not stop them, but returns
// only once they have stopped for that long.
void await_quiet_spell(const std::string& text) {
  char* end = nullptr;
  const double seconds = std::strtod(text.c_str(), &end);
  const char* spells = std::getenv(scenario::kQuietSpellsVariable);
  if (text.empty() || *end != '\0' || !(seconds >= 0) || spells == nullptr) {
    throw std::runtime_error("as $ANTITHESIS_STOP_FAULTS in a guest, this takes a number of seconds");
  }
  std::istringstream words(spells);
  for (int64_t from = 0, until = 0; words >> from >> until;) {
    const Duration begins = std::max(Duration(from), now());
    if (in_seconds(Duration(until) - begins) >= seconds || words.eof()) {
      if (begins > now()) {
        fmt::print(stderr, "simclock-tester: waiting for a quiet spell of {:g} s, which begins at {:g} s\n", seconds,
                   in_seconds(begins));
      }
      return std::this_thread::sleep_for(begins - now());
    }
  }
}

}  // namespace
}  // namespace simclock::tester

int main(int count, char** given) try {
  using namespace simclock;
  const std::vector<std::string> words(given + 1, given + count);
  const auto time_in = [&](size_t word) { return Duration(std::stoll(words[word])); };
  if (words.size() == 3 && words[0] == "follow") {
    tester::follow(words[1], words[2]);
  }
  if (words.size() == 7 && words[0] == "conduct") {
    tester::conduct({std::stoul(words[1]), time_in(2), time_in(3), time_in(4), std::stoul(words[5]), words[6]});
  } else {
    tester::await_quiet_spell(words.size() == 1 ? words[0] : "");
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "simclock-tester: {}\n", error.what());
  return 1;
}
