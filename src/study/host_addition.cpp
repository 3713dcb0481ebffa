#include "study/host_addition.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/child_process.h"
#include "base/file_descriptor.h"

namespace simclock::study {

HostAddition::HostAddition(const std::filesystem::path& results, const scenario::HostAddress& address,
                           const std::string& rack) {
  std::vector<std::string> command{"/proc/self/exe", "hosts", std::filesystem::absolute(results), "add",
                                   address.text()};
  if (!rack.empty()) {
    command.push_back("--rack=" + rack);
  }
  // The run's own log tells of it.
  const auto nothing = FileDescriptor::open("/dev/null", O_RDWR);
  pid_ = start_child({.arguments = std::move(command), .descriptors = {nothing.get(), nothing.get(), nothing.get()}});
}

HostAddition::~HostAddition() {
  if (!has_ended()) {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
}

bool HostAddition::has_ended() { return has_ended_ = has_ended_ || waitpid(pid_, nullptr, WNOHANG) != 0; }

}  // namespace simclock::study
