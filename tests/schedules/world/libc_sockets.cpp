// Sockets, and the calls that any descriptor takes.

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <utility>

#include "schedules/world/interpose.h"

namespace simclock::schedules {
namespace {

class EventCounter final : public Descriptor {
 public:
  long read(std::span<char> into) override {
    std::memcpy(into.data(), &count_, sizeof count_);
    return std::exchange(count_, 0) > 0 ? std::ssize(into) : -EAGAIN;
  }
  long write(std::string_view bytes) override {
    count_ += load<uint64_t>(as_view(bytes).data());
    world().scheduler.wake(static_cast<Descriptor*>(this));
    return std::ssize(bytes);
  }
  [[nodiscard]] short readiness() const override { return count_ > 0 ? POLLIN | POLLOUT : POLLOUT; }

 private:
  uint64_t count_ = 0;
};

struct Resolved {
  addrinfo entry;
  sockaddr_in address;
};

// A machine's address is its number.
sockaddr_in address_of(const Machine& machine, uint16_t port) { return {AF_INET, htons(port), {machine.number}}; }

template <class Kind = Socket, class Use>
long with(int number, Use use) {
  world().scheduler.perhaps_yield();
  Kind* found = world().find<Kind>(number);
  return found != nullptr ? use(*found) : -EBADF;
}

}  // namespace

SIMCLOCK_FAKE_ON_DESCRIPTOR(close, int number) { return world().close(number) ? 0 : -EBADF; }

SIMCLOCK_FAKE_ON_DESCRIPTOR(read, int number, char* into, size_t count) {
  return with<Descriptor>(number, [&](Descriptor& from) { return from.read({into, count}); });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(write, int number, const char* bytes, size_t count) {
  return with<Descriptor>(number, [&](Descriptor& to) { return to.write({bytes, count}); });
}

SIMCLOCK_FAKE(poll, pollfd* wanted, nfds_t count, int milliseconds) {
  Scheduler& scheduler = world().scheduler;
  const WallTime deadline = milliseconds < 0 ? Scheduler::kNoDeadline : scheduler.now + milliseconds * 1ms;
  for (std::vector<Scheduler::Key> keys;; keys.clear()) {
    long ready = 0;
    for (pollfd& each : std::span(wanted, count)) {
      const Descriptor* descriptor = world().find(each.fd);
      each.revents = each.fd < 0 ? 0 : POLLNVAL;
      if (descriptor != nullptr) {
        each.revents = descriptor->readiness() & (each.events | POLLHUP);
        keys.push_back(descriptor);
      }
      ready += each.revents != 0 ? 1 : 0;
    }
    if (ready > 0 || scheduler.now >= deadline) {
      return ready;
    }
    scheduler.wait(keys, deadline);
  }
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(ioctl, int number, unsigned long request, int* value) {
  const Socket* socket = request == SIOCOUTQ ? world().find<Socket>(number) : nullptr;
  return socket != nullptr ? (*value = static_cast<int>(socket->unacknowledged_bytes()), 0) : -EOPNOTSUPP;
}

SIMCLOCK_FAKE(eventfd) { return world().open(std::make_shared<EventCounter>()); }
SIMCLOCK_FAKE_ON_DESCRIPTOR(eventfd_read, int number, char* value) { return std::min(fake_read(number, value, 8), 0L); }
SIMCLOCK_FAKE_ON_DESCRIPTOR(eventfd_write, int number, uint64_t value) {
  return std::min(fake_write(number, as_text(bytes_of(value)).data(), sizeof value), 0L);
}

SIMCLOCK_FAKE(getaddrinfo, const char* name, const char* port, const addrinfo*, addrinfo** found) {
  const auto machine = std::ranges::find(world().machines, name, &Machine::name);
  if (machine == world().machines.end()) {
    return static_cast<unsigned>(EAI_NONAME);
  }
  auto* resolved =
      new Resolved{{.ai_family = AF_INET, .ai_addrlen = sizeof(sockaddr_in)}, address_of(*machine, std::stoi(port))};
  resolved->entry.ai_addr = reinterpret_cast<sockaddr*>(&resolved->address);
  *found = &resolved->entry;
  return 0;
}

SIMCLOCK_FAKE(freeaddrinfo, Resolved* resolved) {
  delete resolved;
  return 0;
}

SIMCLOCK_FAKE(socket, int, int type) {
  const auto socket = std::make_shared<Socket>(world().network, world().scheduler.process());
  socket->blocks = (type & SOCK_NONBLOCK) == 0;
  return world().open(socket);
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(bind, int number, const sockaddr_in* address) {
  return with(number, [&](Socket& socket) { return socket.port = ntohs(address->sin_port), 0; });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(listen, int number) { return with(number, std::mem_fn(&Socket::listen)); }

SIMCLOCK_FAKE_ON_DESCRIPTOR(accept4, int number) {
  return with(number, [](Socket& listener) {
    while (listener.blocks && listener.readiness() == 0) {
      world().scheduler.wait(static_cast<Descriptor*>(&listener));
    }
    const auto accepted = listener.accept();
    return accepted ? world().open(accepted) : -EAGAIN;
  });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(connect, int number, const sockaddr_in* address) {
  return with(number, [&](Socket& socket) {
    socket.connect(world().machines.at(address->sin_addr.s_addr), ntohs(address->sin_port));
    return -EINPROGRESS;
  });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(shutdown, int number) {
  return with(number, [](Socket& socket) { return socket.shut_down(), 0; });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(getsockname, int number, sockaddr_in* address) {
  return with(number, [&](Socket& socket) { return *address = address_of(world().machine(), socket.port), 0; });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(getpeername, int number, sockaddr_in* address) {
  return with(number, [&](Socket& socket) { return *address = address_of(*socket.peer(), 0), 0; });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(setsockopt, int number, int level, int name, const int* value) {
  return with(number, [&](Socket& socket) {
    if (level == SOL_SOCKET && name == SO_KEEPALIVE) {
      socket.keep_alive();
    } else if (level == IPPROTO_TCP && name == TCP_USER_TIMEOUT) {
      socket.give_up_after(*value * 1ms);
    }
    return 0;
  });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(getsockopt, int number, int level, int name, void* value) {
  return with(number, [&](Socket& socket) {
    if (level == SOL_SOCKET && name == SO_ERROR) {
      return *static_cast<int*>(value) = socket.error(), 0;
    }
    return -ENOPROTOOPT;
  });
}

}  // namespace simclock::schedules
