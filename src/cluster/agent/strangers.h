#pragma once

#include <list>
#include <mutex>
#include <string>

#include "base/file_descriptor.h"

namespace simclock::cluster {

// The connections that have yet to show the key. Their number is limited, and it is never the newest that has to go:
// idle ones could then shut out everybody. Any thread may call it.
class Strangers {
  struct Entry {
    FileDescriptor socket;
    std::string address;
  };

 public:
  // Counts a connection for as long as it lives, or until that is broken to make room.
  class Visit {
   public:
    Visit(Strangers& strangers, const FileDescriptor& socket);
    Visit(const Visit&) = delete;
    ~Visit();

   private:
    Strangers& strangers_;
    std::list<Entry>::iterator entry_;
  };

 private:
  void make_room();

  std::mutex mutex_;
  std::list<Entry> waiting_;  // Oldest first. Those that have been turned away have no socket.
};

}  // namespace simclock::cluster
