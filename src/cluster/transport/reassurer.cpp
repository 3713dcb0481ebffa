#include "cluster/transport/reassurer.h"

#include "cluster/transport/mailbox.h"

namespace simclock::cluster {

Reassurer::Reassurer(Channel& channel, Duration patience, std::function<bool()> is_well)
    : thread_([this, &channel, patience, is_well = std::move(is_well)](const std::stop_token& stop) {
        while (sleep_for(time_between_reassurances(patience), stop)) {
          if (is_well() && WallClock::now() < progressed_at_.load() + kTimeToAnswer) {
            channel.reassure();
          }
        }
      }) {}

}  // namespace simclock::cluster
