#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <mutex>

#include "cluster/agent/run_threads.h"
#include "cluster/transport/duplex.h"

namespace simclock::cluster {

// Answers the ReadRequests of any number of callers with a few threads. One waits for all the connections, and the
// others wait only for the disk. Answers take turns, so neither a large one nor a caller that has hung holds up the
// rest.
class FileServer {
 public:
  FileServer();
  ~FileServer();

  // From any thread. `patience` is the caller's.
  void add(std::unique_ptr<Channel> channel, const std::filesystem::path& run_folder, Duration patience);
  [[noreturn]] void serve();

 private:
  struct Call;

  // Returns the poll event that the call waits for; 0 if it is with a reader. Throws once it has ended.
  short tend(Call& call);
  void read_for(Call& call);

  Bell bell_;
  std::mutex mutex_;
  std::list<Call> added_;
  RunThreads readers_;
};

}  // namespace simclock::cluster
