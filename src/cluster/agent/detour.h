#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/agent/assignment.h"

namespace simclock::cluster {

// Reads files by way of the coordinator, from hosts that this one may be cut off from. Any thread may call it.
class Detour {
 public:
  explicit Detour(Assignment assignment) : assignment_(std::move(assignment)) {}

  // As RemoteFiles::read.
  bool read(HostId host, const ReadRequest& request, const std::function<void(ByteView)>& on_chunk,
            const std::stop_token& stop);
  void on_answer(FilePart answer);

 private:
  FilePart ask(PartWanted wanted, const std::stop_token& stop);

  Assignment assignment_;
  std::mutex mutex_;
  std::condition_variable_any answered_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, FilePart> answers_;
};

}  // namespace simclock::cluster
