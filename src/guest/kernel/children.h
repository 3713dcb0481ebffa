#pragma once

// What the ends of a process's descendants say of it, in both kinds of guest. See
// journal/decisions/verdict/a-servers-children.md.

#include <array>
#include <csignal>
#include <cstdint>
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

  [[nodiscard]] bool is_by_own_signal() const;
  // It dies of a signal, and not because its kin wanted that.
  [[nodiscard]] bool is_killed() const;
  // It exits with a status other than 0, although nobody has asked it to leave.
  [[nodiscard]] bool gives_up() const;
};

// The programs that a server's script starts. One that has failed is down until the same command runs again.
class ServersPrograms {
 public:
  void on_start() { down_.clear(); }
  void on_command(uint32_t command) { down_.erase(command); }
  void on_listening(uint32_t command);
  void on_death(const ChildDeath& child, bool has_crashed);

  [[nodiscard]] bool is_one_down() const { return !down_.empty(); }

 private:
  std::set<uint32_t> known_;  // Those that have listened or failed, in any of the server's lives.
  std::set<uint32_t> down_;
};

}  // namespace simclock::kernel
