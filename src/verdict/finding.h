#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "records/analysis/assertions.h"

namespace simclock::verdict {

// From the gravest. Several add up to the first of them.
enum class Outcome : uint8_t { kFailed, kInconclusive, kPassed };

constexpr const char* name_of(Outcome outcome) {
  return outcome == Outcome::kPassed ? "passed" : outcome == Outcome::kFailed ? "failed" : "inconclusive";
}

// A check's command.
struct Checker {
  std::vector<std::string> command;
  std::string folder;
  int64_t timeout_ns = 0;
};

// Ways of failing that say nothing of the system under test.
inline constexpr const char* kUnfinished = "the run did not reach its end";
inline constexpr const char* kNoFigure = "no figure";
inline constexpr const char* kUnreadable = "unreadable";
// The ways of a command that has given no answer begin so.
inline constexpr const char* kTimedOut = "its command took longer than its `timeout`";
inline constexpr const char* kNotRun = "its command could not be run";

// What has come of one check. Members are named as the keys of summary.json are.
struct Finding {
  Outcome outcome = Outcome::kFailed;
  std::string detail;  // For people.
  std::string way;     // How it has failed, without what differs from run to run. Empty if its assertions say that.
  std::optional<records::Assertions> assertions;
  std::optional<Checker> pending;  // It has yet to run, and the check counts as failed until then.
  std::optional<Checker> made_by;  // The same, once it has run.
  bool is_converted = false;       // Its `way` was read from an earlier release's words, whose summary stays as it was.
  // How its command has failed before, if nothing shows that it has changed since. It cannot pass then.
  std::string earlier_way;

  [[nodiscard]] bool has_passed() const { return outcome == Outcome::kPassed && !pending; }
};

Finding pending(Checker checker);

// Which bound a failed check broke, how its command ended, or which assertions did not hold. The gravest comes first.
std::vector<std::string> ways_of_failing(const Finding& finding);

// Releases up to 0.13.0 kept only the words for people. Call it as their summaries are opened.
void convert_earlier(Finding& finding);

}  // namespace simclock::verdict
