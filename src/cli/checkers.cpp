#include "cli/checkers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <thread>

#include "base/child_process.h"
#include "base/utf8.h"
#include "cli/completed_runs.h"
#include "cli/run_display.h"
#include "cluster/coordinator/reporting/checks.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/kept_verdict.h"
#include "scenario/units.h"
#include "study/study.h"

namespace simclock::cli {
namespace {

using cluster::Summary;
using verdict::Finding;
using verdict::Outcome;

// The end of what a command prints.
class Tail {
 public:
  explicit Tail(const FileDescriptor& pipe) : pipe_(pipe.get()) {}

  // Returns whether there was any more.
  bool read_more(int patience_ms) {
    constexpr size_t kMostKept = 2000;
    std::array<char, 1 << 16> block;
    pollfd wanted{.fd = pipe_, .events = POLLIN};
    if (poll(&wanted, 1, pipe_ < 0 ? std::min(patience_ms, 1) : patience_ms) <= 0) {
      return false;
    }
    const ssize_t size = read(pipe_, block.data(), block.size());
    pipe_ = size == 0 ? -1 : pipe_;
    text_.append(block.data(), std::max<ssize_t>(size, 0));
    text_.erase(0, text_.size() - std::min(text_.size(), kMostKept));
    return size > 0;
  }
  [[nodiscard]] std::string text() const { return valid_utf8(boost::trim_copy(text_)); }

 private:
  int pipe_;
  std::string text_;
};

// Nothing if it was interrupted.
std::optional<Finding> run_checker(const verdict::Checker& checker, const std::filesystem::path& results,
                                   const std::function<int()>& interrupts) try {
  // If simclock is killed, the lifeline closes, and an orphan in the command's process group ends all of that.
  const HostPipe lifeline;
  std::vector<std::string> words{"/bin/sh", "-c", R"(( (read -r _ <&3; kill -KILL 0) >&- 2>&- & ); exec "$@" 3<&-)",
                                 "simclock"};
  words.insert(words.end(), checker.command.begin(), checker.command.end());
  words.push_back(without_dots(results));
  HostPipe output;
  const auto nothing = FileDescriptor::open("/dev/null", O_RDONLY);
  const pid_t pid =
      start_child({.arguments = words,
                   .descriptors = {nothing.get(), output.writer.get(), output.writer.get(), lifeline.reader.get()},
                   .folder = checker.folder,
                   // We ignore it, and the writers of a pipeline would inherit that.
                   .prepare = [] { std::signal(SIGPIPE, SIG_DFL); }});
  output.writer = {};
  Tail tail(output.reader);
  const WallTime began = WallClock::now();
  const Duration timeout(checker.timeout_ns);
  siginfo_t end{};
  while (waitid(P_PID, pid, &end, WEXITED | WNOHANG | WNOWAIT) == 0 && end.si_pid == 0 && interrupts() == 0 &&
         WallClock::now() - began < timeout) {
    tail.read_more(20);
  }
  kill(-pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  tail.read_more(0);
  // The signal may have reached the command too, and cut its work short.
  if (interrupts() > 0) {
    return std::nullopt;
  }
  const bool has_exited = end.si_pid != 0 && end.si_code == CLD_EXITED;
  const std::string said = tail.text();
  const std::string ending = has_exited ? fmt::format("its command exited with {}", end.si_status)
                             : end.si_pid != 0
                                 ? fmt::format("its command died of signal {}", end.si_status)
                                 : fmt::format("{} of {}", verdict::kTimedOut, scenario::format_duration(timeout));
  const bool passed = has_exited && end.si_status == 0;
  return passed ? Finding{Outcome::kPassed, said.empty() ? ending : said}
                : Finding{Outcome::kFailed, said.empty() ? ending : said + '\n' + ending, ending};
} catch (const std::system_error& error) {
  return Finding{Outcome::kFailed,
                 fmt::format("{} in {}: {}", verdict::kNotRun, checker.folder, error.code().message()),
                 verdict::kNotRun};
}

// Nothing tells which of two answers of one checker is right.
Finding answer_to(const Finding& asked, Finding made) {
  made.made_by = asked.pending;
  made.earlier_way = asked.earlier_way;
  if (made.has_passed() && !asked.earlier_way.empty()) {
    made.outcome = Outcome::kInconclusive;
    made.detail = fmt::format(
        "it passes now, but before {}, and no file near it has been written. If you have mended the checker elsewhere, "
        "`touch` a file in {}, and resume the study",
        asked.earlier_way, asked.pending->folder);
  }
  return made;
}

// A study may have been moved with its scenario.
void follow_study(verdict::Checker& checker, const std::filesystem::path& results) {
  std::error_code gone;
  const std::filesystem::path folder = without_dots(results).parent_path();
  if (auto study = std::filesystem::exists(checker.folder, gone) ? std::nullopt : study::Study::read(folder)) {
    study->follow_move(folder);
    move_checker(checker, without_dots(study->scenario_file).parent_path());
  }
}

}  // namespace

void move_checker(verdict::Checker& checker, const std::filesystem::path& folder) {
  if (std::string& program = checker.command.at(0); program.starts_with(checker.folder + '/')) {
    program.replace(0, checker.folder.size(), folder);
  }
  checker.folder = folder;
}

void run_pending_checks(Summary& summary, const std::filesystem::path& results,
                        const std::function<int()>& interrupts) {
  if (!cluster::has_pending_checks(summary)) {
    return;
  }
  // The verdict that is written below would vouch for the summary's other checks.
  if (const auto difference = records::find_other_verdict(results)) {
    throw std::runtime_error(
        fmt::format("{}: {}; {} takes it again", results.string(), *difference, resume_command(results, "collect")));
  }
  // A command's word counts only if the folder was whole both before and after it.
  std::optional<std::string> damage = find_damage(results);
  for (auto& [name, check] : summary.checks) {
    if (!check.pending || interrupts() > 0) {
      continue;
    }
    follow_study(*check.pending, results);
    if (std::error_code gone; !std::filesystem::exists(check.pending->folder, gone)) {
      check.detail = fmt::format("its command runs in {}, which is gone", check.pending->folder);
      continue;
    }
    const auto made = damage ? std::nullopt : run_checker(*check.pending, results, interrupts);
    damage = made ? find_damage(results) : damage;
    if (damage) {
      check.detail = fmt::format(
          "{}: {}\n`simclock collect` mends them, and `simclock resume` then runs the command",
          made ? "the results changed while its command ran" : "its command needs the whole results", *damage);
    } else if (made) {
      check = answer_to(check, *made);
    }
  }
  // `collect` may have written the summary meanwhile.
  cluster::ResultsFolder folder(results);
  folder.lock_again();
  std::optional<Summary> latest = folder.summary();
  if (!latest || latest->run != summary.run || latest->digest != summary.digest) {
    throw std::runtime_error(fmt::format("{} no longer holds the run that was checked", results.string()));
  }
  for (auto& [name, check] : latest->checks) {
    if (check.pending && summary.checks.contains(name)) {
      check = summary.checks.at(name);
    }
  }
  cluster::describe_verdict(summary = std::move(*latest), folder.path());
  folder.write(summary);
}

}  // namespace simclock::cli
