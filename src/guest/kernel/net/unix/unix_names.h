#pragma once

#include <boost/range/adaptor/map.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <variant>

namespace simclock::kernel {

class UnixSocket;

// The Unix sockets that are bound.
class UnixNames {
 public:
  // The inode number of a node in the file tree, or a socket type and an abstract name.
  using Key = std::variant<uint64_t, std::pair<int, std::string>>;

  bool add(const Key& key, UnixSocket& socket) { return sockets_.emplace(key, &socket).second; }
  void remove(const Key& key) { sockets_.erase(key); }
  // At power loss. Sockets that were sent over each other and then closed would otherwise keep their names.
  void clear() { sockets_.clear(); }

  [[nodiscard]] UnixSocket* find(const Key& key) const {
    const auto found = sockets_.find(key);
    return found == sockets_.end() ? nullptr : found->second;
  }
  [[nodiscard]] auto sockets() const { return sockets_ | boost::adaptors::map_values; }

 private:
  std::map<Key, UnixSocket*> sockets_;
};

}  // namespace simclock::kernel
