#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "guest/kernel/files/tree/lock_set.h"

namespace simclock::kernel {

// One of inotify's watches. Destroying it takes it off its node.
class NodeWatcher
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // It may destroy itself.
  virtual void on_event(uint32_t event, std::string_view name, uint32_t cookie) = 0;

 protected:
  ~NodeWatcher() = default;
};

struct NodeExtras {
  LockSet record_locks;      // Those of fcntl.
  LockSet whole_file_locks;  // Those of flock. The two kinds do not see each other.
  boost::intrusive::list<NodeWatcher, boost::intrusive::constant_time_size<false>> watchers;
  std::map<std::string, std::string> extended_attributes;
};

}  // namespace simclock::kernel
