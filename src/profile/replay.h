#pragma once

#include "replay/recording.h"

namespace simclock::profile {

// Runs the recording again as far as the span's end, and returns the folder of the samples in its results. Throws
// InputError if that cannot be tried, and std::runtime_error if the replay is another run.
std::filesystem::path take_samples(replay::Recording& recording, const scenario::Sampling& span,
                                   const replay::Stage& stage);

}  // namespace simclock::profile
