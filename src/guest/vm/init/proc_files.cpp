#include "guest/vm/init/proc_files.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <string>

namespace simclock::vm {
namespace {

// Each 32 bits of it are a little-endian number in hexadecimal, so 127.0.0.1 and ::ffff:127.0.0.1 end in 0100007F.
bool is_loopback(std::string_view address) {
  return address.ends_with("7F") || address == "00000000000000000000000001000000";
}

std::string field_of(const std::string& folder, std::string_view name) {
  std::ifstream status(folder + "/status");
  std::string word;
  while (status >> word && word != name) {
  }
  return status >> word ? word : "0";
}

// The names of the process's sets that have the signal, such as "SigBlk:".
std::set<std::string> sets_with(pid_t pid, int signal) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::set<std::string> sets;
  for (std::string word; status >> word;) {
    const bool is_a_set = word == "SigBlk:" || word == "SigIgn:" || word == "SigCgt:" || word == "ShdPnd:";
    if (uint64_t signals = 0; is_a_set && status >> std::hex >> signals && (signals >> (signal - 1) & 1) != 0) {
      sets.insert(word);
    }
  }
  return sets;
}

}  // namespace

Reaction reaction_of(pid_t pid, int signal) {
  constexpr std::array kHarmless{SIGCHLD, SIGURG, SIGWINCH, SIGCONT};
  constexpr std::array kStopping{SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU};
  const std::set<std::string> sets = sets_with(pid, signal);
  if (sets.contains("SigCgt:")) {
    return Reaction::kCatches;
  }
  if (sets.contains("SigIgn:") || std::ranges::count(kHarmless, signal) > 0) {
    // Linux drops an ignored signal at once, unless it is blocked or waited for. sigwait hides it from SigBlk.
    return sets.contains("ShdPnd:") ? Reaction::kCatches : Reaction::kIgnores;
  }
  if (std::ranges::count(kStopping, signal) > 0) {
    return sets.contains("SigBlk:") ? Reaction::kCatches : Reaction::kIgnores;
  }
  return Reaction::kDies;
}

bool sleeps_after(pid_t pid, int signal) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end; thread != end;
       thread.increment(gone)) {
    if (field_of(thread->path(), "State:") != "S") {
      return false;
    }
  }
  return !gone && !sets_with(pid, signal).contains("SigBlk:");
}

bool is_listening(uint16_t port) {
  const std::string ending = fmt::format(":{:04X}", port);
  for (const char* path : {"/proc/net/tcp", "/proc/net/tcp6"}) {
    std::ifstream table(path);
    std::string line;
    std::getline(table, line);
    while (std::getline(table, line)) {
      std::string number;
      std::string local;
      std::string remote;
      int state = 0;
      std::istringstream(line) >> number >> local >> remote >> std::hex >> state;
      // Listeners come first.
      if (state != TCP_LISTEN) {
        break;
      }
      if (local.ends_with(ending) && !is_loopback(local.substr(0, local.find(':')))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace simclock::vm
