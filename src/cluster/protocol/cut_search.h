#pragma once

#include "cluster/protocol/protocol_io.h"
#include "cluster/protocol/roster.h"

namespace simclock::cluster {

// One cut between two hosts is often the first sign of many. So during the election every host calls both ends, which
// shows each one's side with two calls, however many pairs are cut.
class CutSearch {
 public:
  CutSearch(ProtocolIo& io, Roster& roster, Epoch epoch, Hosts ends, WallTime deadline);

  void on_probed(HostId host, const Probed& answer) { unreached_[host] = answer.unreached; }
  // Returns false while answers are awaited. Otherwise it sets apart all hosts but those of the largest side.
  bool conclude(WallTime now);

 private:
  Roster& roster_;
  Hosts ends_;
  WallTime deadline_;
  Hosts asked_;
  std::map<HostId, Hosts> unreached_;
};

}  // namespace simclock::cluster
