#include "guest/kernel/files/storage/host_io.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "guest/world.h"

namespace simclock::kernel {
namespace {

// Leaves in `bytes` what it has not moved.
template <class View, class Move>
bool move_exactly(int descriptor, uint64_t offset, View& bytes, Move move) {
  while (!bytes.empty()) {
    const ssize_t count = move(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count > 0) {
      bytes = bytes.subspan(count);
      offset += count;
    } else if (count == 0) {
      errno = ENODATA;
      return false;
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

void end_worker(std::string_view cause, WorkerExit status) {
  std::fprintf(stderr, "%.*s\n", static_cast<int>(cause.size()), cause.data());
  _exit(static_cast<int>(status));
}

void end_worker_for_changed(const std::string& path) {
  // The scenario's own files are made afresh for the next workers.
  const bool is_scenarios = path.starts_with(guest::world().folders().scratch.parent_path().native());
  end_worker(path + " is not the version that the run has used",
             is_scenarios ? WorkerExit::kHostFailed : WorkerExit::kOtherVersionOfHostsFile);
}

void host_failed(std::string_view doing, std::string_view path) {
  const char* cause = errno == ENODATA ? "it has shrunk during the run" : strerrordesc_np(errno);
  end_worker("this host cannot " + std::string(doing) + " " + std::string(path) + " for a guest: " + cause);
}

bool read_exactly(int descriptor, uint64_t offset, MutableByteView bytes) {
  return move_exactly(descriptor, offset, bytes, pread);
}

bool read_padded(int descriptor, uint64_t offset, MutableByteView bytes) {
  const bool is_read = move_exactly(descriptor, offset, bytes, pread) || errno == ENODATA;
  std::fill(bytes.begin(), bytes.end(), uint8_t{0});
  return is_read;
}

bool write_exactly(int descriptor, uint64_t offset, ByteView bytes) {
  return move_exactly(descriptor, offset, bytes, pwrite);
}

}  // namespace simclock::kernel
