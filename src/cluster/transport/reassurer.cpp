#include "cluster/transport/reassurer.h"

#include <algorithm>

#include "cluster/transport/mailbox.h"

namespace simclock::cluster {
namespace {

constexpr int kReassurancesInAPatience = 10;
// An agent may have large files to read. One that takes longer than this has hung in a way that it cannot see.
constexpr Duration kTimeToAnswer = 60s;

}  // namespace

Reassurer::Reassurer(Channel& channel, Duration patience, std::function<bool()> is_well)
    : channel_(channel), thread_([this, patience, is_well = std::move(is_well)](const std::stop_token& stop) {
        while (sleep_for(std::clamp<Duration>(patience / kReassurancesInAPatience, 1ms, 100ms), stop)) {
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

void Reassurer::send_and_wait(ByteView message) {
  const std::scoped_lock lock(mutex_);
  channel_.send_and_wait(message, {});
  sent_at_ = WallClock::now();
}

}  // namespace simclock::cluster
