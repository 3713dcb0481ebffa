#include "engine/host/worker_launch.h"

#include <stdexcept>

namespace simclock::engine {
namespace {

void read_exactly(const FileDescriptor& socket, MutableByteView bytes) {
  if (socket.read_fully(bytes) != bytes.size()) {
    throw std::runtime_error("the line between an agent and its worker is closed");
  }
}

}  // namespace

void write_frame(const FileDescriptor& socket, const std::string& frame) {
  socket.write_all(bytes_of(frame.size()));
  socket.write_all(as_view(frame));
}

std::string read_frame(const FileDescriptor& socket) {
  size_t size = 0;
  read_exactly(socket, mutable_bytes_of(size));
  std::string frame(size, '\0');
  read_exactly(socket, {reinterpret_cast<uint8_t*>(frame.data()), size});
  return frame;
}

}  // namespace simclock::engine
