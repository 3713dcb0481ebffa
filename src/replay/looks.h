#pragma once

// `simclock at`: a look into one guest at one instant of a recorded run.

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "guest/guest.h"
#include "replay/recording.h"

namespace simclock::replay {

struct Look {
  GuestId guest = 0;
  Instant at;
};

// Both repeat the run as far as they need. They throw InputError if there is nothing to look at then, and
// std::runtime_error if the repeat is another run.

// Hands over what the command prints, and returns its status as wait gives it. Throws std::runtime_error too if it has
// not ended after so much virtual time.
int run_inside(Recording& recording, Look look, const std::vector<std::string>& command, Duration timeout,
               const Stage& stage, const std::function<void(guest::OutputStream, ByteView)>& print);

// Returns a folder for each of the guest's processes, by pid, as `core_at` leaves them.
std::map<int, std::filesystem::path> take_cores(Recording& recording, Look look, const Stage& stage);

}  // namespace simclock::replay
