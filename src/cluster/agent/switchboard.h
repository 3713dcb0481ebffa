#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "cluster/agent/assignment.h"

namespace simclock::cluster {

// Passes requests about a run's hosts to the coordinator that is connected to this agent. Any thread may call it.
class Switchboard {
 public:
  // It must be unplugged before it goes.
  void plug(const Session& session);
  void unplug(const Session& session);
  void on_answer(HostAnswer answer);

  HostAnswer ask(const std::string& run, HostRequest request);
  bool has_session(const std::string& run);

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<const Session*> sessions_;  // The newest first.
  uint64_t last_request_ = 0;
  std::map<uint64_t, std::optional<HostAnswer>> answers_;  // That are awaited.
};

}  // namespace simclock::cluster
