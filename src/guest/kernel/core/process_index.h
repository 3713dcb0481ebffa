#pragma once

#include <boost/range/adaptor/map.hpp>
#include <climits>
#include <map>
#include <utility>

namespace simclock::kernel {

class Process;

// Processes filed under a number, such as their parent's or their group's. A new host process takes a page fault for
// each page of the arena that it reads, so looking at every process would make each fork and exit cost as many faults.
class ProcessIndex {
 public:
  void add(int number, int pid, Process& process) { filed_.emplace(std::pair{number, pid}, &process); }
  // Returns whether it was there.
  bool remove(int number, int pid) { return filed_.erase({number, pid}) > 0; }

  // In order of pid. A `pid` other than 0 leaves only that one.
  [[nodiscard]] auto under(int number, int pid = 0) const {
    return boost::adaptors::values(boost::make_iterator_range(filed_.lower_bound({number, pid}),
                                                              filed_.upper_bound({number, pid != 0 ? pid : INT_MAX})));
  }

 private:
  std::map<std::pair<int, int>, Process*> filed_;
};

}  // namespace simclock::kernel
