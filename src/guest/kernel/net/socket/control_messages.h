#pragma once

#include <sys/socket.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/packet.h"
#include "guest/kernel/files/file.h"

namespace simclock::kernel {

using FileList = std::vector<std::shared_ptr<File>>;

// What sendmsg's control messages ask for.
struct SendControls {
  FileList files;
  std::optional<ucred> credentials;
  // A packet heeds only those of its own IP version.
  struct Header {
    std::optional<uint8_t> ttl;
    std::optional<uint8_t> tos;
  };
  Header ipv4;
  Header ipv6;
  std::optional<Ipv4Address> source;
  int interface = 0;
  std::optional<bool> dont_fragment6;
  std::optional<uint16_t> segment_size;

  static Result<SendControls> read(Thread& thread, int family, UserBytes from, size_t size);
};

// Gathers recvmsg's control messages, within the caller's room.
class ControlWriter {
 public:
  ControlWriter(Thread& thread, size_t room, bool close_on_exec)
      : thread_(thread), room_(room), close_on_exec_(close_on_exec) {}

  void add(int level, int type, ByteView data);
  // Gives the caller a descriptor for each file that fits.
  void add_files(const FileList& files);

  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] bool truncated() const { return truncated_; }

 private:
  Thread& thread_;
  size_t room_;
  bool close_on_exec_;
  bool truncated_ = false;
  Bytes bytes_;
};

}  // namespace simclock::kernel
