#pragma once

// What the ends of a process's descendants say of it, in both kinds of guest. See
// journal/decisions/verdict/a-servers-children.md.

#include <array>
#include <csignal>
#include <cstdint>
#include <map>
#include <set>

namespace simclock::kernel {

// These ask a process to leave, which may take it any time.
inline constexpr std::array kRequestsToLeave{SIGTERM, SIGINT, SIGQUIT};

// One of those is bound to exit. Its kin are the others that descend from the same process of the scenario.
struct ChildDeath {
  int pid = 0;
  int status = 0;
  uint64_t signals_from_kin = 0;  // Also those that it sent to its group, or passed on for a child, as `timeout` does.
  uint64_t own_signals = 0;  // That it sent to itself alone. SIGPIPE stands for a write to a broken TCP connection.
  int sent_away_by = 0;      // One of kRequestsToLeave that it has felt from outside its kin.
  uint32_t command = 0;      // A sum of the arguments of its last exec, or of an ancestor's.
  bool has_execed = false;
  bool is_orphan = false;
  bool has_listened = false;         // On a TCP port that other guests can reach.
  bool is_below_a_listener = false;  // An ancestor had done that before it forked.
  // Neither of those two holds, and it exits with a status other than 0. One holds for living kin with its command.
  bool is_spare = false;

  [[nodiscard]] bool is_by_own_signal() const;
  // It dies of a signal, and not because its kin wanted that.
  [[nodiscard]] bool is_killed() const;
  [[nodiscard]] bool was_asked_to_leave() const;
  // It exits with a status other than 0, although nobody has asked it to leave.
  [[nodiscard]] bool gives_up() const;
};

// The programs that a server's script starts. One that has failed is down until the same command runs again, or another
// listens on a port of its own.
class ServersPrograms {
 public:
  void on_start();
  void on_command(uint32_t command) { down_.erase(command); }
  void on_listening(uint32_t command, uint16_t port);
  void on_death(const ChildDeath& child, bool has_crashed);

  [[nodiscard]] bool is_one_down() const { return !down_.empty(); }
  [[nodiscard]] bool listens(uint32_t command) const { return listening_.contains(command); }

 private:
  // Those that have listened or failed in any of the server's lives, with their ports.
  std::map<uint32_t, std::set<uint16_t>> known_;
  std::set<uint32_t> down_;
  // These two hold until the program fails or is ended.
  std::set<uint32_t> listening_;
  std::set<uint32_t> detached_;  // One of its processes has exited with 0, so an orphan is its daemon.
};

}  // namespace simclock::kernel
