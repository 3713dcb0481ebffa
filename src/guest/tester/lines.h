#pragma once

// The conductor and its followers talk in lines, over TCP:
//
//   from a follower     guest NAME, then has TEMPLATE/COMMAND for each, then ready; later, ended NUMBER STATUS
//   from the conductor  run NUMBER TEMPLATE/COMMAND, kill NUMBER, bye, and empty lines to find a guest that has
//   rebooted

#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace simclock::tester {

inline constexpr uint16_t kPort = 942;

// Since the run began.
Duration now();

// Splits off the first word.
std::string take_word(std::string& line);

class Lines {
 public:
  explicit Lines(FileDescriptor socket);

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // A connection that is lost shows in `receive`.
  void send(const std::string& line) const;
  // Call it once the socket is readable. Returns false if the connection has ended.
  bool receive();
  std::optional<std::string> next();

 private:
  FileDescriptor socket_;
  std::string unread_;
};

}  // namespace simclock::tester
