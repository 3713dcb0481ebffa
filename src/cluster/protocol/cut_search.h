#pragma once

#include "cluster/protocol/protocol_io.h"
#include "cluster/protocol/roster.h"

namespace simclock::cluster {

// One cut between two hosts is often the first sign of many. So during the election every host calls both ends, which
// shows each one's side with two calls, however many pairs are cut.
class CutSearch {
 public:
  CutSearch(ProtocolIo& io, Roster& roster, Epoch epoch, Hosts ends, WallTime now, Duration host_timeout);

  void on_probed(HostId host, const Probed& answer) { unreached_[host] = answer.unreached; }
  // Returns false while answers are awaited.
  bool advance(WallTime now);
  // After that. It sets apart all hosts but those of the largest side.
  void conclude();

 private:
  [[nodiscard]] bool is_explained() const;
  void ask_more(WallTime now);

  ProtocolIo& io_;
  Roster& roster_;
  Epoch epoch_;
  Hosts ends_;
  Duration host_timeout_;
  WallTime began_;
  WallTime deadline_;
  Hosts unasked_;
  Hosts asked_;  // And have yet to answer.
  std::map<HostId, Hosts> unreached_;
};

}  // namespace simclock::cluster
