#include "guest/kernel/files/storage/host_io.h"

#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace simclock::kernel {
namespace {

template <class View, class Move>
bool move_exactly(int descriptor, uint64_t offset, View bytes, Move move) {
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

void host_failed(std::string_view doing, std::string_view path) {
  const char* cause = errno == ENODATA ? "it has shrunk during the run" : strerrordesc_np(errno);
  fatal("this host cannot " + std::string(doing) + " " + std::string(path) + " for a guest: " + cause);
}

bool read_exactly(int descriptor, uint64_t offset, MutableByteView bytes) {
  return move_exactly(descriptor, offset, bytes, pread);
}

bool write_exactly(int descriptor, uint64_t offset, ByteView bytes) {
  return move_exactly(descriptor, offset, bytes, pwrite);
}

}  // namespace simclock::kernel
