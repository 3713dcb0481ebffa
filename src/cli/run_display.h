#pragma once

// What a person sees of a run: the live line, news, and the closing lines. All of it goes to standard error, except
// the closing lines.

#include <filesystem>
#include <string>

#include "cluster/coordinator/reporting/reporter.h"

namespace simclock::cli {

// In backquotes, and safe to paste into a shell.
std::string resume_command(const std::filesystem::path& results, std::string_view verb = "resume");

// Such as "1 guest" or "2 guests".
std::string counted(size_t count, std::string_view noun);
// In round words, such as "3 hours".
std::string describe_wait(double seconds);

// `earlier` is a line from a little before, for the present slowdown.
std::string describe_progress(const cluster::ProgressLine& line, const cluster::ProgressLine& earlier,
                              const cluster::Summary& summary);

// Prints each warning only once.
void print_warning(const std::string& warning);
void print_summary(const cluster::Summary& summary, const std::filesystem::path& results);
void print_detached(const cluster::Summary& summary, const std::filesystem::path& results);
// With each check, if there are any.
void print_verdict(const cluster::Summary& summary);

class RunDisplay {
 public:
  RunDisplay();
  RunDisplay(const RunDisplay&) = delete;
  ~RunDisplay() { clear(); }

  cluster::RunObserver observer();
  void clear();

 private:
  void show(const cluster::ProgressLine& line, const cluster::Summary& summary);

  bool is_terminal_;
  bool line_is_open_ = false;
  std::optional<cluster::ProgressLine> shown_;
};

}  // namespace simclock::cli
