#pragma once

#include <poll.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "cluster/transport/channel.h"

namespace simclock::cluster {

// Wakes a thread that polls.
class Bell {
 public:
  Bell();

  [[nodiscard]] pollfd watch() const { return {counter_.get(), POLLIN}; }
  void ring();
  // Before that thread looks for what it was woken for.
  void silence();

 private:
  FileDescriptor counter_;
  std::atomic<bool> is_ringing_ = false;
};

// A channel that one thread listens to, while any thread may send without blocking.
class Duplex {
 public:
  using OnMessage = std::function<void(std::string)>;

  // The bell is the listener's.
  explicit Duplex(std::unique_ptr<Channel> channel, std::shared_ptr<Bell> bell = std::make_shared<Bell>())
      : channel_(std::move(channel)), bell_(std::move(bell)) {}

  void send(ByteView message);
  // The same, but the listener does the work.
  void leave_to_listener(ByteView message);
  // Hands over messages until the channel breaks or is closed, then throws NetworkError.
  [[noreturn]] void listen(const OnMessage& on_message);
  void close();

  // The steps of listening, for a thread that has several. The first returns what to wait for.
  pollfd flush();
  void receive(const OnMessage& on_message);

 private:
  std::mutex mutex_;
  std::unique_ptr<Channel> channel_;
  std::shared_ptr<Bell> bell_;
};

}  // namespace simclock::cluster
