#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "verdict/finding.h"

namespace simclock::cli {

// What came of running the command of a check or a metric.
struct CommandResult {
  bool has_succeeded = false;
  std::string ending;  // For people, such as "its command exited with 1".
  std::string way;     // The same, without what differs from run to run.
  std::string said;    // The end of what it printed, apart from any answer.
  std::string
      answer;  // The end of its standard output, if that was kept apart. It begins with "..." if there was more.
};

// Gives it the results folder as its last argument. Nothing if it was interrupted.
std::optional<CommandResult> run_after_run(const verdict::Checker& command, const std::filesystem::path& results,
                                           bool keeps_answer_apart, const std::function<int()>& interrupts);

}  // namespace simclock::cli
