#include "cluster/transport/duplex.h"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/error.h"

namespace simclock::cluster {

Bell::Bell() : counter_(check_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")) {}

void Bell::ring() {
  if (!is_ringing_.exchange(true)) {
    eventfd_write(counter_.get(), 1);
  }
}

void Bell::silence() {
  eventfd_t ignored = 0;
  eventfd_read(counter_.get(), &ignored);
  is_ringing_ = false;
}

void Duplex::send(ByteView message) {
  const std::scoped_lock lock(mutex_);
  channel_->queue(message);
  if (!channel_->flush()) {
    bell_->ring();
  }
}

void Duplex::leave_to_listener(ByteView message) {
  std::unique_lock lock(mutex_);
  channel_->queue(message);
  lock.unlock();
  bell_->ring();
}

pollfd Duplex::flush() {
  const std::scoped_lock lock(mutex_);
  return {channel_->descriptor(), static_cast<short>(channel_->flush() ? POLLIN : POLLIN | POLLOUT)};
}

void Duplex::receive(const OnMessage& on_message) {
  std::vector<std::string> messages;
  std::exception_ptr failure;
  try {
    const std::scoped_lock lock(mutex_);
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
}

void Duplex::listen(const OnMessage& on_message) {
  while (true) {
    receive(on_message);
    std::array wanted{flush(), bell_->watch()};
    poll(wanted.data(), wanted.size(), -1);
    if (wanted[1].revents != 0) {
      bell_->silence();
    }
  }
}

void Duplex::close() {
  flush();
  shutdown(channel_->descriptor(), SHUT_RDWR);
}

}  // namespace simclock::cluster
