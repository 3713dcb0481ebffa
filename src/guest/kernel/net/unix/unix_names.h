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
  // At power loss. Sockets that were sent over each other and then closed would otherwise keep their names.
  void clear() { sockets_.clear(); }

  [[nodiscard]] UnixSocket* find(const Key& key) const {
    const auto found = sockets_.find(key);
    return found == sockets_.end() ? nullptr : found->second;
  }

  using List = boost::intrusive::list<UnixSocket, boost::intrusive::constant_time_size<false>>;
  // In order of creation.
  List& all_sockets() { return all_; }

  // Lets go of files that were sent and never received. Among them may be sockets that hold more, to any depth.
  void close_unreceived(FileList files) {
    std::ranges::move(files, std::back_inserter(unreceived_));
    if (!std::exchange(closing_, true)) {
      while (!unreceived_.empty()) {
        const FileList batch = std::exchange(unreceived_, {});
      }
      closing_ = false;
    }
  }

 private:
  std::map<Key, UnixSocket*> sockets_;
  List all_;
  FileList unreceived_;
  bool closing_ = false;
};

}  // namespace simclock::kernel
