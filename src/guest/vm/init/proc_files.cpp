#include "guest/vm/init/proc_files.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <fstream>
#include <sstream>
#include <string>

namespace simclock::vm {
namespace {

// Each 32 bits of it are a little-endian number in hexadecimal, so 127.0.0.1 and ::ffff:127.0.0.1 end in 0100007F.
bool is_loopback(std::string_view address) {
  return address.ends_with("7F") || address == "00000000000000000000000001000000";
}

}  // namespace

bool catches(pid_t pid, int signal) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  uint64_t caught = 0;
  for (std::string word; status >> word;) {
    if (uint64_t signals = 0; (word == "SigIgn:" || word == "SigCgt:") && status >> std::hex >> signals) {
      caught |= signals;
    }
  }
  return (caught >> (signal - 1) & 1) != 0;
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
