#include "guest/kernel/net/unix/passed_files.h"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <unordered_map>
#include <unordered_set>

#include "guest/kernel/core/kernel.h"

namespace simclock::kernel {
namespace {

// Between searches, or a program that closes many sockets would cost the square of their number.
constexpr Duration kRestForEachSocket = 10us;

UnixSocket* as_unix_socket(const std::shared_ptr<File>& file) { return dynamic_cast<UnixSocket*>(file.get()); }

// Those that something other than a socket's queue holds, and all that could be received by way of them. These tables
// are only looked things up in, so their order does not show.
std::unordered_set<const UnixSocket*> reachable_among(UnixNames::List& sockets) {
  std::unordered_map<const UnixSocket*, long> other_holders;
  for (const UnixSocket& socket : sockets) {
    socket.visit_held_sockets(
        [&](const UnixSocket& held, long holders) { --other_holders.try_emplace(&held, holders).first->second; });
  }
  std::unordered_set<const UnixSocket*> reachable;
  std::vector<const UnixSocket*> unexplored;
  const auto reach = [&](const UnixSocket& socket, long /*holders*/) {
    if (reachable.insert(&socket).second) {
      unexplored.push_back(&socket);
    }
  };
  for (const UnixSocket& socket : sockets) {
    if (const auto held = other_holders.find(&socket); held == other_holders.end() || held->second > 0) {
      reach(socket, 0);
    }
  }
  while (!unexplored.empty()) {
    const UnixSocket* socket = unexplored.back();
    unexplored.pop_back();
    socket->visit_held_sockets(reach);
  }
  return reachable;
}

// Those that hold themselves, directly or by way of others among them.
std::vector<UnixSocket*> in_rings_among(const std::vector<UnixSocket*>& sockets) {
  std::unordered_map<const UnixSocket*, size_t> numbers;
  for (const UnixSocket* socket : sockets) {
    numbers.emplace(socket, numbers.size());
  }
  boost::adjacency_list<> holding(sockets.size());
  for (const UnixSocket* socket : sockets) {
    socket->visit_held_sockets([&](const UnixSocket& held, long /*holders*/) {
      if (numbers.contains(&held)) {
        boost::add_edge(numbers.at(socket), numbers.at(&held), holding);
      }
    });
  }
  std::vector<size_t> ring_of(sockets.size());
  boost::strong_components(holding, ring_of.data());
  std::vector<UnixSocket*> in_rings;
  std::ranges::copy_if(sockets, std::back_inserter(in_rings), [&](const UnixSocket* socket) {
    const auto [first, last] = boost::adjacent_vertices(numbers.at(socket), holding);
    return std::any_of(first, last, [&](size_t held) { return ring_of[held] == ring_of[numbers.at(socket)]; });
  });
  return in_rings;
}

}  // namespace

PassedFiles::PassedFiles(Kernel& kernel, UnixNames::List& sockets)
    : Timer(kernel.timers()), kernel_(kernel), sockets_(sockets) {}

void PassedFiles::note_sent(const FileList& files) {
  sockets_may_be_in_flight_ = sockets_may_be_in_flight_ || std::ranges::any_of(files, as_unix_socket);
}

// The search waits for the present step to end, since the socket's owner may be half destroyed too.
void PassedFiles::note_socket_gone() {
  if (sockets_may_be_in_flight_ && deadline() == kNever) {
    set(next_search_);
  }
}

void PassedFiles::on_expiry() {
  const std::unordered_set<const UnixSocket*> reachable = reachable_among(sockets_);
  std::vector<UnixSocket*> unreachable;
  sockets_may_be_in_flight_ = false;
  next_search_ = kernel_.now();
  for (UnixSocket& socket : sockets_) {
    next_search_ += kRestForEachSocket;
    if (reachable.contains(&socket)) {
      socket.visit_held_sockets([&](const UnixSocket&, long) { sockets_may_be_in_flight_ = true; });
    } else {
      unreachable.push_back(&socket);
    }
  }
  // Linux empties a ring's queues first, so its peers are not told of unread data. What hangs from it closes as usual.
  FileList lost;
  for (UnixSocket* socket : in_rings_among(unreachable)) {
    socket->give_up_files(lost);
    socket->drop_messages();
  }
  close(std::move(lost));
}

void PassedFiles::close(FileList files) {
  std::ranges::move(files, std::back_inserter(to_close_));
  if (!std::exchange(closing_, true)) {
    while (!to_close_.empty()) {
      const FileList batch = std::exchange(to_close_, {});
    }
    closing_ = false;
  }
}

void PassedFiles::close_all() {
  FileList lost;
  for (UnixSocket& socket : sockets_) {
    socket.give_up_files(lost);
  }
  sockets_may_be_in_flight_ = false;
  cancel();
  close(std::move(lost));
}

}  // namespace simclock::kernel
