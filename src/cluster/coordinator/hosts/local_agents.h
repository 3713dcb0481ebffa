#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/protocol/ledger.h"
#include "cluster/transport/key.h"
#include "cluster/transport/socket.h"

namespace simclock::cluster {

// Agents on this machine, each a process with its own data folder, listening on loopback for a fresh key.
// They die with the thread that started them, and their workers with them.
class LocalAgents {
 public:
  LocalAgents(const std::filesystem::path& results, uint32_t count);
  LocalAgents(const LocalAgents&) = delete;
  // Returns once they and their workers have gone.
  ~LocalAgents();

  static std::filesystem::path data_folder(const std::filesystem::path& results, HostId host);
  // Of the local agent with that pid, while it lives.
  static std::optional<Key> key_of(pid_t pid);

  [[nodiscard]] Key key() const { return Key(key_text_); }
  [[nodiscard]] const std::vector<HostAddress>& addresses() const { return addresses_; }
  [[nodiscard]] pid_t pid(HostId host) const { return agents_.at(host).pid; }

  // Lets no dead agent or orphaned worker linger as a zombie. Returns whether any process is left.
  bool reap();

 private:
  struct Child {
    pid_t pid = 0;
    bool reaped = false;
  };

  void start(const std::filesystem::path& data_folder);

  std::string key_text_ = generate_key_text();
  std::vector<HostAddress> addresses_;
  std::vector<Child> agents_;
};

}  // namespace simclock::cluster
