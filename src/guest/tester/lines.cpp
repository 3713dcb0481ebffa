#include "guest/tester/lines.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

#include "base/error.h"
#include "guest/guest.h"

namespace simclock::tester {

Duration now() { return std::chrono::steady_clock::now().time_since_epoch() - guest::kUptimeAtStart; }

std::string take_word(std::string& line) {
  std::string word = line.substr(0, line.find(' '));
  line.erase(0, word.size() + 1);
  return word;
}

Lines::Lines(FileDescriptor socket) : socket_(std::move(socket)) {
  const int on = 1;
  check_call(setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "set a socket's option");
}

void Lines::send(const std::string& line) const {
  std::ignore = ::send(socket_.get(), (line + '\n').data(), line.size() + 1, MSG_NOSIGNAL);
}

bool Lines::receive() {
  std::array<char, 4096> block{};
  const ssize_t size = recv(socket_.get(), block.data(), block.size(), 0);
  unread_.append(block.data(), std::max<ssize_t>(size, 0));
  return size > 0;
}

std::optional<std::string> Lines::next() {
  const size_t end = unread_.find('\n');
  if (end == std::string::npos) {
    return std::nullopt;
  }
  std::string line = unread_.substr(0, end);
  unread_.erase(0, end + 1);
  return line;
}

}  // namespace simclock::tester
