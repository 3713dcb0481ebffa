// delay-line MICROSECONDS PORT TARGET_PORT: passes loopback connections on, with that delay in each direction.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <deque>
#include <map>
#include <string>

namespace {

using Clock = std::chrono::steady_clock;

struct Piece {
  Clock::time_point due;
  int to;
  std::string bytes;  // None for the end.
};

sockaddr_in loopback(const char* port) { return {AF_INET, htons(std::stoi(port)), {htonl(INADDR_LOOPBACK)}}; }

class DelayLine {
 public:
  DelayLine(Clock::duration delay, int listener, sockaddr_in target)
      : delay_(delay), listener_(listener), target_(target) {
    watch(listener);
  }

  [[noreturn]] void run() {
    for (std::array<epoll_event, 16> events{};;) {
      const auto wait = pieces_.empty() ? Clock::duration{} : pieces_.front().due - Clock::now();
      const timespec timeout{0, std::max<int64_t>(wait.count(), 0)};
      const int count =
          epoll_pwait2(epoll_, events.data(), events.size(), pieces_.empty() ? nullptr : &timeout, nullptr);
      for (int at = 0; at < count; ++at) {
        events[at].data.fd == listener_ ? answer() : take_from(events[at].data.fd);
      }
      for (; !pieces_.empty() && pieces_.front().due <= Clock::now(); pieces_.pop_front()) {
        const Piece& piece = pieces_.front();
        if (piece.bytes.empty() || write(piece.to, piece.bytes.data(), piece.bytes.size()) < 0) {
          shutdown(piece.to, SHUT_WR);
        }
      }
    }
  }

 private:
  void watch(int socket) const {
    epoll_event event{EPOLLIN, {.fd = socket}};
    epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event);
  }

  void answer() {
    const int caller = accept(listener_, nullptr, nullptr);
    const int called = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(called, reinterpret_cast<const sockaddr*>(&target_), sizeof target_) != 0) {
      close(caller);
      close(called);
      return;
    }
    for (const int each : {caller, called}) {
      const int on = 1;
      setsockopt(each, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      watch(each);
    }
    other_end_[caller] = called;
    other_end_[called] = caller;
  }

  void take_from(int socket) {
    const ssize_t size = read(socket, room_.data(), room_.size());
    if (size <= 0) {
      epoll_ctl(epoll_, EPOLL_CTL_DEL, socket, nullptr);
    }
    pieces_.push_back({Clock::now() + delay_, other_end_[socket], room_.substr(0, std::max<ssize_t>(size, 0))});
  }

  Clock::duration delay_;
  int listener_;
  sockaddr_in target_;
  int epoll_ = epoll_create1(0);
  std::map<int, int> other_end_;
  std::deque<Piece> pieces_;
  std::string room_ = std::string(1 << 18, 0);
};

}  // namespace

int main(int count, char** words) {
  if (count != 4) {
    std::fputs("usage: delay-line MICROSECONDS PORT TARGET_PORT\n", stderr);
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_TIMERSLACK, 1);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address = loopback(words[2]);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener, SOMAXCONN) != 0) {
    std::perror("cannot listen");
    return 1;
  }
  DelayLine(std::chrono::microseconds(std::stoi(words[1])), listener, loopback(words[3])).run();
}
