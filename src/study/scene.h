#pragma once

#include <span>
#include <string>

#include "replay/recording.h"
#include "study/trials.h"

namespace simclock::study {

// A short stretch of a run.
struct Scene {
  Instant from;
  Instant until;
  std::string caption;  // For its end.
};

// For people: the faults up to the end of each, and the events, lines and packets around it. The scenes are in order.
// It repeats the run that far, since the records may have no payloads.
std::string describe_scenes(replay::Recording& recording, std::span<const Scene> scenes, const Trials::Limits& limits);

}  // namespace simclock::study
