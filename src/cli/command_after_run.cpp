#include "cli/command_after_run.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <csignal>

#include "base/child_process.h"
#include "base/file_descriptor.h"
#include "base/folders.h"
#include "base/utf8.h"
#include "scenario/units.h"

namespace simclock::cli {
namespace {

// The end of what a command prints into a pipe.
struct Tail {
  HostPipe pipe;
  std::string text;
  bool is_cut = false;

  void read_more() {
    constexpr size_t kMostKept = 2000;
    std::array<char, 1 << 16> block;
    const ssize_t size = read(pipe.reader.get(), block.data(), block.size());
    if (size == 0) {
      pipe.reader = {};
    }
    text.append(block.data(), std::max<ssize_t>(size, 0));
    is_cut |= text.size() > kMostKept;
    text.erase(0, text.size() - std::min(text.size(), kMostKept));
  }
  [[nodiscard]] std::string trimmed() const { return valid_utf8(boost::trim_copy(text)); }
};

void read_tails(Tail& first, Tail& second, int patience_ms) {
  std::array<pollfd, 2> wanted{{{first.pipe.reader.get(), POLLIN}, {second.pipe.reader.get(), POLLIN}}};
  const bool is_any_open = first.pipe.reader || second.pipe.reader;
  if (poll(wanted.data(), wanted.size(), is_any_open ? patience_ms : std::min(patience_ms, 1)) <= 0) {
    return;
  }
  if (wanted[0].revents != 0) {
    first.read_more();
  }
  if (wanted[1].revents != 0) {
    second.read_more();
  }
}

}  // namespace

std::optional<CommandResult> run_after_run(const verdict::Checker& command, const std::filesystem::path& results,
                                           bool keeps_answer_apart, const std::function<int()>& interrupts) try {
  // If simclock is killed, the lifeline closes, and an orphan in the command's process group ends all of that.
  const HostPipe lifeline;
  std::vector<std::string> words{"/bin/sh", "-c", R"(( (read -r _ <&3; kill -KILL 0) >&- 2>&- & ); exec "$@" 3<&-)",
                                 "simclock"};
  words.insert(words.end(), command.command.begin(), command.command.end());
  words.push_back(without_dots(results));
  Tail said;
  Tail answer;
  const auto nothing = FileDescriptor::open("/dev/null", O_RDONLY);
  const pid_t pid = start_child({.arguments = words,
                                 .descriptors = {nothing.get(), (keeps_answer_apart ? answer : said).pipe.writer.get(),
                                                 said.pipe.writer.get(), lifeline.reader.get()},
                                 .folder = command.folder});
  said.pipe.writer = {};
  answer.pipe.writer = {};
  const WallTime began = WallClock::now();
  const Duration timeout(command.timeout_ns);
  siginfo_t end{};
  while (waitid(P_PID, pid, &end, WEXITED | WNOHANG | WNOWAIT) == 0 && end.si_pid == 0 && interrupts() == 0 &&
         WallClock::now() - began < timeout) {
    read_tails(said, answer, 20);
  }
  kill(-pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  read_tails(said, answer, 0);
  // The signal may have reached the command too, and cut its work short.
  if (interrupts() > 0) {
    return std::nullopt;
  }
  const bool has_exited = end.si_pid != 0 && end.si_code == CLD_EXITED;
  const std::string ending =
      has_exited        ? fmt::format("its command exited with {}", end.si_status)
      : end.si_pid != 0 ? fmt::format("its command died of signal {}", end.si_status)
                        : "its command took longer than its `timeout` of " + scenario::format_duration(timeout);
  return CommandResult{has_exited && end.si_status == 0, ending, ending, said.trimmed(),
                       (answer.is_cut ? "..." : "") + answer.trimmed()};
} catch (const std::system_error& error) {
  return CommandResult{
      .ending = fmt::format("its command could not be run in {}: {}", command.folder, error.code().message()),
      .way = "its command could not be run"};
}

}  // namespace simclock::cli
