#include "guest/machine/processes/shutters.h"

#include <sys/mman.h>

#include <fstream>
#include <limits>
#include <string>
#include <vector>

#include "base/task.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine::shutters {
namespace {

struct Shutter {
  Range range;
  bool is_open = true;
};

// A fork inherits these together with their mappings.
std::vector<Shutter> shutters;

// The host is asked, so that no part of simclock can forget to say what it shares.
void find_shared_memory() {
  const Machine::WorkerScope scope;
  std::ifstream maps("/proc/self/maps");
  Range range;
  char dash = 0;
  for (std::string rights; maps >> std::hex >> range.start >> dash >> range.end >> rights;) {
    // The task changes at every stop, and no result depends on it.
    if (rights == "rw-s" && !range.contains(reinterpret_cast<uint64_t>(current_task)) &&
        !kLowMemory.contains(range.start) && !kGuestsHighAddresses.contains(range.start)) {
      shutters.push_back({range});
    }
    maps.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  if (shutters.empty()) {
    fail_on_host("list the mappings of a guest's process");
  }
}

}  // namespace

void shut() {
  if (shutters.empty()) {
    find_shared_memory();
  }
  for (Shutter& shutter : shutters) {
    if (std::exchange(shutter.is_open, false)) {
      host_memory::protect(shutter.range, PROT_READ);
    }
  }
}

bool open(uint64_t address) {
  for (Shutter& shutter : shutters) {
    if (shutter.range.contains(address) && !std::exchange(shutter.is_open, true)) {
      host_memory::protect(shutter.range, PROT_READ | PROT_WRITE);
      return true;
    }
  }
  return false;
}

}  // namespace simclock::machine::shutters
