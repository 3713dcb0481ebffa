#pragma once

#include <functional>
#include <stop_token>

#include "base/content_id.h"
#include "base/time.h"

namespace simclock::cluster {

// Nothing interrupts a call to a mount whose server is gone, so a thread is risked on `read`, which must own all that
// it uses. Its bytes are handed over on the caller's thread. Returns false if it gave none for all of `patience`, or
// on `stop`. If it throws std::runtime_error, it has just given too little.
bool read_at_risk(std::function<void(const OnData&)> read, const OnData& on_data, Duration patience,
                  const std::stop_token& stop);

}  // namespace simclock::cluster
