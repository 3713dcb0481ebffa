#include "cluster/agent/doorman.h"

#include <netdb.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <thread>

#include "cluster/transport/run_id.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

constexpr Duration kTimeToGreet = 30s;
constexpr Duration kLookEvery = 1s;
constexpr long kMostStrangers = 1024;
// The runs need the rest.
constexpr long kDescriptorsPerStranger = 4;

struct Visitor {
  std::string address;
  std::unique_ptr<Channel> channel;
  short awaits = POLLIN;  // For its handshake. 0 once it has shown the key.
  WallTime heard_at = WallClock::now();

  [[nodiscard]] bool is_stranger() const { return awaits != 0; }
};

std::string address_of_peer(const FileDescriptor& socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  std::array<char, NI_MAXHOST> text{};
  getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size);
  getnameinfo(reinterpret_cast<sockaddr*>(&peer), size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

// Turns away the oldest stranger of the address that has most. If the newest had to go, idle ones could shut out
// everybody.
void make_room_among(std::list<Visitor>& visitors) {
  if (std::ranges::count_if(visitors, &Visitor::is_stranger) <
      std::clamp(sysconf(_SC_OPEN_MAX) / kDescriptorsPerStranger, 1L, kMostStrangers)) {
    return;
  }
  std::map<std::string_view, size_t> counts;
  for (const Visitor& visitor : visitors) {
    counts[visitor.address] += visitor.is_stranger() ? 1 : 0;
  }
  visitors.erase(std::ranges::max_element(
      visitors, {}, [&](const Visitor& visitor) { return visitor.is_stranger() ? counts[visitor.address] : 0; }));
}

// Nothing if it has not all come yet.
std::optional<Greeting> greeting_of(Visitor& visitor) {
  visitor.heard_at = WallClock::now();
  if (visitor.is_stranger()) {
    visitor.awaits = visitor.channel->go_on_shaking_hands();
  }
  const auto bytes = visitor.is_stranger() ? std::nullopt : visitor.channel->take_message();
  // The caller can tell from any Facts that the builds differ.
  if (bytes && bytes->size() >= sizeof kWireVersion && load<uint32_t>(bytes->data()) != kWireVersion) {
    visitor.channel->send(as_view(to_wire(Facts{})));
  }
  std::optional<Greeting> greeting = bytes ? std::optional(from_wire<Greeting>(*bytes)) : std::nullopt;
  // Under a second name, the agent would look after one folder twice.
  if (greeting && greeting->run != run_id_in(greeting->run)) {
    throw NetworkError("that is no run's id");
  }
  return greeting;
}

}  // namespace

void keep_the_door(const FileDescriptor& listener, const Key& key,
                   const std::function<void(std::unique_ptr<Channel>, Greeting)>& on_greeted) {
  std::list<Visitor> visitors;  // Oldest first.
  while (true) {
    std::vector<pollfd> wanted{{listener.get(), POLLIN}};
    for (const Visitor& visitor : visitors) {
      wanted.push_back({visitor.channel->descriptor(), visitor.is_stranger() ? visitor.awaits : short{POLLIN}});
    }
    // Not after the look: the agent may be paused in between.
    const WallTime now = WallClock::now();
    poll(wanted.data(), wanted.size(), visitors.empty() ? -1 : kLookEvery / 1ms);
    auto found = wanted.begin();
    visitors.remove_if([&](Visitor& visitor) {
      try {
        if (auto greeting = (++found)->revents != 0 ? greeting_of(visitor) : std::nullopt) {
          on_greeted(std::move(visitor.channel), std::move(*greeting));
          return true;
        }
        return now > visitor.heard_at + kTimeToGreet;
      } catch (const std::exception&) {
        return true;  // The caller sees the connection close, and it is the one with a user to tell.
      }
    });
    try {
      if (wanted.front().revents != 0) {
        FileDescriptor socket = accept_from(listener);
        make_room_among(visitors);
        visitors.push_back({address_of_peer(socket), Channel::begin_answering(std::move(socket), key)});
      }
    } catch (const NetworkError&) {
      // Out of descriptors, until some connection ends.
      std::this_thread::sleep_for(10ms);
    }
  }
}

}  // namespace simclock::cluster
