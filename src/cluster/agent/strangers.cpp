#include "cluster/agent/strangers.h"

#include <fcntl.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/error.h"

namespace simclock::cluster {
namespace {

constexpr long kMostStrangers = 1024;
// Each takes two descriptors, and the runs need the rest.
constexpr long kDescriptorsPerStranger = 4;

std::string address_of_peer(const FileDescriptor& socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  std::array<char, NI_MAXHOST> text{};
  getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size);
  getnameinfo(reinterpret_cast<sockaddr*>(&peer), size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

}  // namespace

Strangers::Visit::Visit(Strangers& strangers, const FileDescriptor& socket) : strangers_(strangers) {
  // A descriptor of its own, since the connection's may be closed and its number used again.
  Entry entry{FileDescriptor(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0)), address_of_peer(socket)};
  if (!entry.socket) {
    throw_errno("cannot take a connection");
  }
  const std::scoped_lock lock(strangers_.mutex_);
  strangers_.make_room();
  entry_ = strangers_.waiting_.insert(strangers_.waiting_.end(), std::move(entry));
}

Strangers::Visit::~Visit() {
  const std::scoped_lock lock(strangers_.mutex_);
  strangers_.waiting_.erase(entry_);
}

// Turns away the oldest connection of the address that has most.
void Strangers::make_room() {
  const auto is_waiting = [](const Entry& entry) { return static_cast<bool>(entry.socket); };
  if (std::ranges::count_if(waiting_, is_waiting) <
      std::clamp(sysconf(_SC_OPEN_MAX) / kDescriptorsPerStranger, 1L, kMostStrangers)) {
    return;
  }
  std::map<std::string_view, size_t> counts;
  for (const Entry& entry : waiting_) {
    counts[entry.address] += is_waiting(entry) ? 1 : 0;
  }
  Entry& oldest = *std::ranges::max_element(
      waiting_, {}, [&](const Entry& entry) { return is_waiting(entry) ? counts[entry.address] : 0; });
  shutdown(oldest.socket.get(), SHUT_RDWR);
  oldest.socket = {};
}

}  // namespace simclock::cluster
