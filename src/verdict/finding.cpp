#include "verdict/finding.h"

#include <algorithm>

namespace simclock::verdict {

Finding pending(Checker checker) {
  return {.detail = "its command has not been run; `simclock resume` runs it", .pending = std::move(checker)};
}

std::vector<std::string> ways_of_failing(const Finding& finding) {
  if (!finding.way.empty() || !finding.assertions) {
    return {finding.way};
  }
  std::vector<std::string> ways;
  for (const auto& [message, assertion] : *finding.assertions) {
    if (!assertion.violation.empty()) {
      ways.push_back("broken: " + message);
    }
  }
  std::ranges::copy(records::shortfalls(*finding.assertions), std::back_inserter(ways));
  return ways;
}

void convert_earlier(Finding& finding) {
  if (finding.outcome != Outcome::kFailed || finding.pending || (finding.assertions && !finding.assertions->empty())) {
    return;
  }
  finding.is_converted = true;
  constexpr std::string_view kBeforeBound = ", and must be ";
  // A command's own words come before the last line.
  const std::string line = finding.detail.substr(finding.detail.rfind('\n') + 1);
  if (const size_t bound = line.rfind(kBeforeBound); bound != std::string::npos) {
    finding.way = line.substr(bound + kBeforeBound.size());
  } else if (line.ends_with(" has no figure") || line.ends_with(", and never finished")) {
    finding.way = kNoFigure;
  } else {
    finding.way = line.starts_with("the assertions are unknown") ? kUnreadable : line;
  }
}

}  // namespace simclock::verdict
