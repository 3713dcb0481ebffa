#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "cluster/transport/channel.h"

namespace simclock::cluster {

// A channel that one thread listens to, while any thread may send without blocking.
class Duplex {
 public:
  explicit Duplex(std::unique_ptr<Channel> channel);

  void send(ByteView message);
  // Hands over messages until the channel breaks or is closed, then throws NetworkError.
  [[noreturn]] void listen(const std::function<void(std::string)>& on_message);
  void close();

 private:
  std::mutex mutex_;
  std::unique_ptr<Channel> channel_;
  FileDescriptor has_unsent_;  // An eventfd that wakes the listener.
};

}  // namespace simclock::cluster
