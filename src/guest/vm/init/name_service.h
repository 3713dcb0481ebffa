#pragma once

#include <netinet/in.h>

#include <map>

#include "base/file_descriptor.h"
#include "guest/vm/init/protocol.h"

namespace simclock::vm {

// The name server of a VM whose names may fail or change. Any other has them all in /etc/hosts. A query raises SIGIO.
class NameService {
 public:
  explicit NameService(const ServedNames& names);

  void obey(const Order& order);
  // Takes the queries that have come, and sends the answers that are due. Returns when the next is.
  Instant serve(Instant now);

 private:
  guest::NameBook book_;
  GuestId own_;
  kernel::NameServer server_;
  uint64_t fault_seed_;
  FileDescriptor socket_;
  std::multimap<Instant, std::pair<sockaddr_in, Bytes>> answers_;
};

}  // namespace simclock::vm
