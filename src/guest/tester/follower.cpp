#include "guest/tester/follower.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <map>
#include <set>
#include <thread>

#include "base/error.h"
#include "guest/tester/lines.h"
#include "scenario/conductor.h"

namespace simclock::tester {
namespace {

namespace fs = std::filesystem;

Lines call(const std::string& address) {
  constexpr Duration kBetweenCalls = 250ms;
  const sockaddr_in place{AF_INET, htons(kPort), {inet_addr(address.c_str())}};
  for (;; std::this_thread::sleep_for(kBetweenCalls)) {
    FileDescriptor made(check_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "make a socket"));
    if (connect(made.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) == 0) {
      return Lines(std::move(made));
    }
  }
}

// Even those that cannot be run, so that they fail the check and are not passed over in silence.
std::set<std::string> list_commands() {
  std::set<std::string> commands;
  std::error_code unreadable;
  for (const fs::path& folder : fs::directory_iterator(scenario::kTestsFolder, unreadable)) {
    for (const fs::path& file : fs::directory_iterator(folder, unreadable)) {
      const std::string name = folder.filename() / file.filename();
      if (!fs::is_directory(file, unreadable) && name.find('\n') == std::string::npos) {
        commands.insert(name);
      }
    }
  }
  return commands;
}

pid_t start_command(const std::string& name) {
  constexpr int kCannotRun = 126;  // As a shell has it.
  const std::string path = fs::path(scenario::kTestsFolder) / name;
  const pid_t pid = check_call(fork(), "start " + path);
  // Both set the group, so that it is there whichever runs first.
  setpgid(pid, pid);
  if (pid == 0) {
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execl(path.c_str(), path.c_str(), nullptr);
    fmt::print(stderr, "simclock-tester: cannot run {}: {}\n", path, strerrordesc_np(errno));
    _exit(kCannotRun);
  }
  return pid;
}

// Returns whether the conductor has said that it is done.
bool serve(Lines& conductor, const FileDescriptor& exits, std::map<pid_t, std::string>& running) {
  for (;;) {
    std::array<pollfd, 2> ready{{{conductor.descriptor(), POLLIN}, {exits.get(), POLLIN}}};
    poll(ready.data(), ready.size(), -1);
    if (signalfd_siginfo ignored{}; ready[1].revents != 0) {
      std::ignore = read(exits.get(), &ignored, sizeof ignored);
    }
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (const auto ended = running.extract(pid)) {
        conductor.send(fmt::format("ended {} {}", ended.mapped(), status));
      }
    }
    if (ready[0].revents != 0 && !conductor.receive()) {
      return false;
    }
    while (auto line = conductor.next()) {
      const std::string verb = take_word(*line);
      const std::string number = take_word(*line);
      if (verb == "bye") {
        return true;
      }
      if (verb == "run") {
        running[start_command(*line)] = number;
      }
      for (const auto& [pid, its_number] : running) {
        std::ignore = verb == "kill" && its_number == number ? kill(-pid, SIGKILL) : 0;
      }
    }
  }
}

}  // namespace

void follow(const std::string& guest, const std::string& address) {
  sigset_t child;
  sigemptyset(&child);
  sigaddset(&child, SIGCHLD);
  sigprocmask(SIG_BLOCK, &child, nullptr);
  const FileDescriptor exits(check_call(signalfd(-1, &child, SFD_CLOEXEC), "wait for commands"));
  for (bool is_done = false; !is_done;) {
    Lines conductor = call(address);
    conductor.send("guest " + guest);
    for (const std::string& command : list_commands()) {
      conductor.send("has " + command);
    }
    conductor.send("ready");
    std::map<pid_t, std::string> running;
    is_done = serve(conductor, exits, running);
    // The conductor takes them for gone.
    for (const auto& [pid, number] : running) {
      kill(-pid, SIGKILL);
    }
  }
  for (;;) {
    pause();
  }
}

}  // namespace simclock::tester
