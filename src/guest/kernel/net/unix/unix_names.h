#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <variant>

#include "guest/kernel/net/unix/unix_socket.h"

namespace simclock::kernel {

// A guest's Unix sockets, and the names of those that are bound.
class UnixNames {
 public:
  using Key = UnixSocket::Key;

  bool add(const Key& key, UnixSocket& socket) { return sockets_.emplace(key, &socket).second; }
  void remove(const Key& key) { sockets_.erase(key); }

  [[nodiscard]] UnixSocket* find(const Key& key) const {
    const auto found = sockets_.find(key);
    return found == sockets_.end() ? nullptr : found->second;
  }

  using List = boost::intrusive::list<UnixSocket, boost::intrusive::constant_time_size<false>>;
  // In order of creation.
  List& all_sockets() { return all_; }

 private:
  std::map<Key, UnixSocket*> sockets_;
  List all_;
};

}  // namespace simclock::kernel
