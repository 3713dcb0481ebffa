#include "engine/host/program_hold.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/child_process.h"
#include "base/error.h"

namespace simclock::engine {
namespace {

constexpr const char* kHoldersName = "simclock-hold";

}  // namespace

FileDescriptor hold_program(const std::filesystem::path& program) {
  std::array<int, 2> ends{};
  check_call(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  const FileDescriptor far_end(ends[0]);
  FileDescriptor near_end(ends[1]);
  const auto file = FileDescriptor::open(program, O_PATH);
  const pid_t starter = start_child({.arguments = {kHoldersName, std::string(kHoldArgument)},
                                     .descriptors = {far_end.get()},
                                     .folder = "/",
                                     .open_program = file.get()});
  waitpid(starter, nullptr, 0);
  return near_end;
}

int hold_this_program() {
  prctl(PR_SET_NAME, kHoldersName);
  // An agent's children are its workers, and die with the thread that started them.
  if (char byte = 0; fork() == 0) {
    TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1));
  }
  return 0;
}

}  // namespace simclock::engine
