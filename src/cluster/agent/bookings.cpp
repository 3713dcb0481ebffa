#include "cluster/agent/bookings.h"

#include <algorithm>
#include <map>

#include "base/on_exit.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

// For how long a command that has been cut off keeps its cores.
constexpr Duration kTimeToLapse = 30s;

}  // namespace

void Bookings::serve(Channel& channel, const std::string& run) {
  const auto place = [&] {
    const std::scoped_lock lock(mutex_);
    return entries_.insert(entries_.end(), {run});
  }();
  const OnExit drop([&] {
    const std::scoped_lock lock(mutex_);
    entries_.erase(place);
  });
  break_when_cut_off(channel.descriptor(), kTimeToLapse);
  while (true) {
    say(channel, change(place, hear<BookingRequest>(channel, {}).cores), {kTimeToLapse});
  }
}

// A study books for a run that then books for itself, so a run counts once, with the larger.
BookedByOthers Bookings::change(Place place, uint32_t cores) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(place->cores, cores) == 0) {
    entries_.splice(entries_.end(), entries_, place);
  }
  BookedByOthers others;
  std::map<std::string, uint32_t> counted;
  bool is_earlier = true;
  for (const Entry& entry : entries_) {
    if (entry.run == place->run) {
      is_earlier = is_earlier && entry.cores == 0;
    } else if (uint32_t& most = counted[entry.run]; entry.cores > most) {
      const uint32_t more = entry.cores - std::exchange(most, entry.cores);
      others.all += more;
      others.earlier += is_earlier ? more : 0;
    }
  }
  return others;
}

}  // namespace simclock::cluster
