#include "cluster/transport/reassurer.h"

#include <algorithm>

#include "cluster/transport/mailbox.h"

namespace simclock::cluster {

Duration time_between_reassurances(Duration patience) {
  constexpr int kReassurancesInAPatience = 10;
  return std::clamp<Duration>(patience / kReassurancesInAPatience, 1ms, 100ms);
}

Reassurer::Reassurer(Channel& channel, Duration patience, std::function<bool()> is_well)
    : channel_(channel), thread_([this, patience, is_well = std::move(is_well)](const std::stop_token& stop) {
        while (sleep_for(time_between_reassurances(patience), stop)) {
          const std::scoped_lock lock(mutex_);
          if (is_well() && WallClock::now() < sent_at_ + kTimeToAnswer) {
            channel_.reassure();
          }
        }
      }) {}

void Reassurer::note_progress() {
  const std::scoped_lock lock(mutex_);
  sent_at_ = WallClock::now();
}

}  // namespace simclock::cluster
