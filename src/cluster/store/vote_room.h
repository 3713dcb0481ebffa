#pragma once

#include <functional>

#include "base/file_descriptor.h"
#include "cluster/store/file_store.h"

namespace simclock::cluster {

// Room that is held for a host's votes. The account keeps some free for them, but it cannot see a quota, and a host
// that cannot vote can take no part in making room. The file has no name, so it goes with the agent.
class VoteRoom {
 public:
  // If `save` fails for a lack of room, it is called again after `await_removals`, with the room that was held.
  void use_for(const FileStore& store, const std::function<void()>& save, const std::function<void()>& await_removals);
  void give_up() { file_ = {}; }

 private:
  FileDescriptor file_;
};

}  // namespace simclock::cluster
