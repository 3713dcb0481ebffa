#pragma once

#include <map>
#include <memory>

#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// One run's bookings at the hosts' agents. They last as long as this object, or the process.
class Booker {
 public:
  explicit Booker(AddressBook address_book);

  // Books that many cores at each of these hosts, in place of all earlier bookings; 0 only asks. Returns how many cores
  // other runs have a better claim to: all of theirs where it only asks, and else those that they booked first.
  // A host that does not answer soon is left out.
  std::map<HostId, uint32_t> book(const std::map<HostId, uint32_t>& cores);

 private:
  AddressBook address_book_;
  std::vector<std::unique_ptr<Channel>> channels_;
};

}  // namespace simclock::cluster
