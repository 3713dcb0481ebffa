#include "engine/sync/core_waits.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>

namespace simclock::engine {

FileDescriptor CoreWaits::file_of(int thread) {
  return FileDescriptor(open(fmt::format("/proc/{}/schedstat", thread).c_str(), O_RDONLY | O_CLOEXEC));
}

CoreWaits CoreWaits::read_from(const FileDescriptor& file) {
  std::array<char, 80> text{};
  int64_t running = 0;
  int64_t queued = 0;
  uint64_t turns = 0;
  if (pread(file.get(), text.data(), text.size() - 1, 0) > 0) {
    std::istringstream(text.data()) >> running >> queued >> turns;
  }
  return {Duration(queued), turns};
}

Duration CoreWaits::lost_to_strangers_since(const CoreWaits& before) const {
  // A worker that is woken by its own host process, or by the last holder of its core, waits until that one is asleep.
  constexpr Duration kWaitOfATurn = 5us;
  return std::max(queued - before.queued - static_cast<int64_t>(turns - before.turns) * kWaitOfATurn, 0ns);
}

Duration CoreWaits::strangers_part_of(Duration delay, const CoreWaits& before) const {
  return turns == 0 ? delay : std::min(delay, lost_to_strangers_since(before));
}

}  // namespace simclock::engine
