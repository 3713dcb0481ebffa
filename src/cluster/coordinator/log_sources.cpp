#include "cluster/coordinator/log_sources.h"

#include "cluster/transport/mailbox.h"

namespace simclock::cluster {

bool LogSources::await(WallTime stuck_since, const std::stop_token& stop) {
  constexpr Duration kRest = 250ms;
  {
    const std::scoped_lock lock(mutex_);
    has_given_up_ |= WallClock::now() - stuck_since >= patience_;
    if (has_given_up_) {
      return false;
    }
  }
  return sleep_for(kRest, stop);
}

}  // namespace simclock::cluster
