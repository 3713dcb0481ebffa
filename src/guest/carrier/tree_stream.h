#pragma once

// A folder as a stream of bytes, with its owners, modes, times, links and holes. Both ends pass over mounts inside it.

#include <cstdio>
#include <filesystem>
#include <memory>
#include <set>
#include <stdexcept>
#include <string>

#include "base/bytes.h"

namespace simclock::carrier {

// Unlike a failure of the disk, this is worth another try.
struct ConnectionLost : std::runtime_error {
  ConnectionLost() : std::runtime_error("the connection was lost") {}
};

// One direction of a socket, with a buffer.
class Stream {
 public:
  Stream(int socket, const char* mode);

  void write(ByteView bytes);
  void read(MutableByteView bytes);
  void flush();
  void write_text(std::string_view text);
  std::string read_text();

  template <class T>
  T read() {
    T value;
    read({reinterpret_cast<uint8_t*>(&value), sizeof value});
    return value;
  }

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
};

void send_tree(const std::filesystem::path& folder, Stream& out);
using Names = std::set<std::string>;
Names names_in(const std::filesystem::path& folder);
// It removes all else from the folder, but for `spared` and what a mount hides from the sender.
void receive_tree(Stream& in, const std::filesystem::path& folder, Names spared);

}  // namespace simclock::carrier
