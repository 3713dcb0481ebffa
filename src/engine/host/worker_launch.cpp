#include "engine/host/worker_launch.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <stdexcept>

#include "base/error.h"

namespace simclock::engine {
namespace {

constexpr const char* kClosed = "the line between an agent and its worker is closed";
constexpr size_t kBytesOfDescriptors = kPlanDescriptors * sizeof(int);

// One byte, with room for the descriptors.
struct Envelope {
  uint8_t byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(kBytesOfDescriptors)> control{};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

void read_exactly(const FileDescriptor& socket, MutableByteView bytes) {
  if (socket.read_fully(bytes) != bytes.size()) {
    throw std::runtime_error(kClosed);
  }
}

}  // namespace

void send_descriptors(const FileDescriptor& socket, const std::array<int, kPlanDescriptors>& descriptors) {
  Envelope envelope;
  cmsghdr* header = CMSG_FIRSTHDR(&envelope.message);
  *header = {.cmsg_len = CMSG_LEN(kBytesOfDescriptors), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), descriptors.data(), kBytesOfDescriptors);
  check_call(TEMP_FAILURE_RETRY(sendmsg(socket.get(), &envelope.message, MSG_NOSIGNAL)),
             "cannot give a worker its plan");
}

std::array<FileDescriptor, kPlanDescriptors> receive_descriptors(const FileDescriptor& socket) {
  Envelope envelope;
  if (TEMP_FAILURE_RETRY(recvmsg(socket.get(), &envelope.message, MSG_CMSG_CLOEXEC)) != 1) {
    throw std::runtime_error(kClosed);
  }
  const cmsghdr* header = CMSG_FIRSTHDR(&envelope.message);
  if (header == nullptr || header->cmsg_len != CMSG_LEN(kBytesOfDescriptors)) {
    throw std::runtime_error("a worker has too many open files to take a plan");
  }
  std::array<FileDescriptor, kPlanDescriptors> descriptors;
  for (size_t at = 0; at < descriptors.size(); ++at) {
    descriptors[at] = FileDescriptor(load<int>(CMSG_DATA(header) + at * sizeof(int)));
  }
  return descriptors;
}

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
