#pragma once

#include <list>
#include <mutex>
#include <string>

#include "cluster/transport/channel.h"
#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// The cores of this host that runs have said they will use, in the order in which they said so. It forbids nothing: it
// lets commands that know nothing of each other choose different hosts.
class Bookings {
 public:
  // Answers the connection's requests until it ends, and then drops its booking.
  void serve(Channel& channel, const std::string& run);

 private:
  struct Entry {
    std::string run;
    uint32_t cores = 0;
  };
  using Place = std::list<Entry>::iterator;

  BookedByOthers change(Place place, uint32_t cores);

  std::mutex mutex_;
  std::list<Entry> entries_;
};

}  // namespace simclock::cluster
