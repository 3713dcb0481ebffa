#include "cluster/transport/duplex.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/error.h"

namespace simclock::cluster {

Duplex::Duplex(std::unique_ptr<Channel> channel)
    : channel_(std::move(channel)), has_unsent_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!has_unsent_) {
    throw_errno("cannot make an eventfd");
  }
}

void Duplex::send(ByteView message) {
  const std::scoped_lock lock(mutex_);
  channel_->send(message);
  if (!channel_->flush()) {
    eventfd_write(has_unsent_.get(), 1);
  }
}

void Duplex::listen(const std::function<void(std::string)>& on_message) {
  while (true) {
    std::array<pollfd, 2> wanted{{{channel_->descriptor(), POLLIN}, {has_unsent_.get(), POLLIN}}};
    std::vector<std::string> messages;
    std::exception_ptr failure;
    try {
      const std::scoped_lock lock(mutex_);
      wanted[0].events |= channel_->flush() ? 0 : POLLOUT;
      channel_->receive([&](ByteView message) { messages.emplace_back(as_text(message)); });
    } catch (const NetworkError&) {
      failure = std::current_exception();
    }
    // Outside the lock, since a handler may send; and before the failure, since last words often explain it.
    for (std::string& message : messages) {
      on_message(std::move(message));
    }
    if (failure) {
      std::rethrow_exception(failure);
    }
    poll(wanted.data(), wanted.size(), -1);
    if (wanted[1].revents != 0) {
      eventfd_t ignored = 0;
      eventfd_read(has_unsent_.get(), &ignored);
    }
  }
}

void Duplex::close() { shutdown(channel_->descriptor(), SHUT_RDWR); }

}  // namespace simclock::cluster
