#include "cli/run_display.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <set>

#include "cluster/agent/machine.h"
#include "cluster/coordinator/commands/commands.h"
#include "records/analysis/text.h"
#include "records/store/guest_output.h"
#include "scenario/units.h"

namespace simclock::cli {
namespace {

constexpr double kSecondsBetweenRedraws = 0.25;
constexpr double kSecondsBetweenLogLines = 2;

std::string format_ns(int64_t nanoseconds) { return scenario::format_duration(Duration(nanoseconds)); }

// Whoever reads it may have gone, and the run must go on.
void tell(const std::string& text) { std::fputs(text.c_str(), stderr); }

size_t terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

// A reason starts with the name of the guest that failed, if one did, and that guest has usually said why.
void print_last_errors(const std::string& guest, const std::filesystem::path& results) {
  constexpr uint64_t kMostBytes = 600;
  const std::filesystem::path file = records::guest_folder(results, guest) / "stderr";
  std::error_code absent;
  const uint64_t size = guest.find('/') == std::string::npos ? std::filesystem::file_size(file, absent) : 0;
  if (absent || size == 0) {
    return;
  }
  std::ifstream stream(file);
  stream.seekg(static_cast<std::streamoff>(size - std::min(size, kMostBytes)));
  tell(fmt::format("simclock: {} ends with:\n", file.string()));
  for (std::string line; std::getline(stream, line);) {
    // A guest's text may not command the terminal.
    std::ranges::replace_if(
        line, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, ' ');
    tell(fmt::format("  {}\n", records::harmless(line)));
  }
}

}  // namespace

std::string resume_command(const std::filesystem::path& results, std::string_view verb) {
  return fmt::format("`simclock {} {}`", verb, records::shell_word(results));
}

std::string counted(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string describe_wait(double seconds) {
  constexpr std::array<std::pair<const char*, double>, 3> kUnits{{{"days", 86400}, {"hours", 3600}, {"minutes", 60}}};
  for (const auto& [unit, length] : kUnits) {
    if (seconds >= 2 * length) {
      return fmt::format("{:.0f} {}", seconds / length, unit);
    }
  }
  return counted(std::max(std::lround(seconds), 1L), "second");
}

std::string describe_progress(const cluster::ProgressLine& line, const cluster::ProgressLine& earlier,
                              const cluster::Summary& summary) {
  std::string text =
      fmt::format("{} {} of {}", line.activity, format_ns(line.virtual_ns), format_ns(summary.duration_ns));
  if (!line.note.empty()) {
    return text + ": " + line.note;
  }
  if (line.virtual_ns > earlier.virtual_ns) {
    text += fmt::format(", slowdown {:.3g}", (line.wall_seconds - earlier.wall_seconds) * 1e9 /
                                                 static_cast<double>(line.virtual_ns - earlier.virtual_ns));
  }
  text += fmt::format(", {} packets", line.packets);
  if (summary.hosts > 1) {
    text += ", saved " + format_ns(line.saved_until_ns);
    text += line.held_by_host.empty() ? "" : ", held back by " + line.held_by_host;
  }
  return text;
}

void print_warning(const std::string& warning) {
  static std::set<std::string> printed;
  if (printed.insert(warning).second) {
    tell(fmt::format("simclock: warning: {}\n", records::harmless(warning)));
  }
}

void print_verdict(const cluster::Summary& summary) {
  if (!summary.checks.empty()) {
    fmt::print("Verdict: {}\n", records::harmless(summary.verdict));
  }
  for (const auto& [name, check] : summary.checks) {
    fmt::print("  {} {}: {}\n", records::harmless(name),
               check.has_passed()                                 ? "passed"
               : check.outcome == verdict::Outcome::kInconclusive ? "INCONCLUSIVE"
                                                                  : "FAILED",
               records::indented(check.detail, "    "));
  }
}

void print_summary(const cluster::Summary& summary, const std::filesystem::path& results) {
  for (const std::string& warning : summary.warnings) {
    print_warning(warning);
  }
  fmt::print("{}: {:.6g} s of virtual time in {:.2f} s (slowdown {:.3g}), {} packets, digest {}\n",
             summary.holds_state ? "stopped" : summary.status, summary.virtual_seconds, summary.wall_seconds,
             summary.slowdown, summary.packets.sent, summary.digest);
  if (summary.hosts > 1 && summary.copies > 1) {
    fmt::print("Saved on {} hosts until {}. Recoveries: {}.\n", summary.copies > 2 ? "three" : "two",
               format_ns(summary.saved_until_ns), summary.recoveries.size());
    if (summary.machines_with_copies == 1) {
      fmt::print("{} copies are on one machine, and may be lost together; --cluster can put them on {}.\n",
                 summary.copies > 2 ? "All" : "Both", summary.copies > 2 ? "three" : "two");
    }
  } else if (summary.hosts > 1) {
    fmt::print("Saved until {}, but the hosts do not have two copies of all results. Recoveries: {}.\n",
               format_ns(summary.saved_until_ns), summary.recoveries.size());
  } else {
    fmt::print("With one host there is one copy, so nothing counts as saved; --hosts 2 keeps two.\n");
  }
  print_verdict(summary);
  fmt::print("Results of run {} are in {}\n", summary.run, results.string());
  std::fflush(stdout);
  if (!summary.reason.empty()) {
    tell(fmt::format("simclock: {}\n", records::harmless(summary.reason)));
    print_last_errors(summary.reason.substr(0, summary.reason.find(": ")), results);
  }
  if (summary.holds_state) {
    fmt::print("It holds the state at {}. `simclock run SCENARIO --from {}` goes on from there.\n",
               format_ns(summary.checkpoint_ns), records::shell_word(results));
  } else if (summary.status == "interrupted" && !summary.build.empty() &&
             summary.build != cluster::build_text(cluster::build_id())) {
    tell("simclock: another build of simclock began this run, and only that build can go on with it\n");
  } else if (summary.status == "interrupted") {
    tell(fmt::format("simclock: {} goes on from {}\n", resume_command(results), format_ns(summary.checkpoint_ns)));
  }
}

void print_detached(const cluster::Summary& summary, const std::filesystem::path& results) {
  constexpr uint64_t kHostsToSurviveALoss = 3;
  std::ranges::for_each(summary.warnings, print_warning);
  if (summary.hosts < kHostsToSurviveALoss) {
    print_warning("with fewer than three hosts, the run cannot go on without host0");
  }
  tell(fmt::format(
      "simclock: the run is left to its hosts. {} follows it and gathers its results, and {} interrupts it\n",
      resume_command(results, "attach"), resume_command(results, "stop")));
}

RunDisplay::RunDisplay() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

cluster::RunObserver RunDisplay::observer() {
  return {[this](const auto& line, const auto& summary) { show(line, summary); },
          [this](const std::string& news) {
            clear();
            tell(fmt::format("simclock: {}\n", records::harmless(news)));
          }};
}

void RunDisplay::clear() {
  if (std::exchange(line_is_open_, false)) {
    tell("\r\033[K");
  }
}

void RunDisplay::show(const cluster::ProgressLine& line, const cluster::Summary& summary) {
  if (!shown_) {
    shown_ = line;
  }
  if (line.wall_seconds < shown_->wall_seconds + (is_terminal_ ? kSecondsBetweenRedraws : kSecondsBetweenLogLines)) {
    return;
  }
  const std::string text = describe_progress(line, *shown_, summary);
  tell(is_terminal_ ? fmt::format("\r{}\033[K", text.substr(0, terminal_width() - 1)) : text + '\n');
  line_is_open_ = is_terminal_;
  shown_ = line;
}

}  // namespace simclock::cli
