#include "scenario/patterns.h"

#include <fmt/format.h>

#include "base/error.h"

namespace simclock::scenario {

std::unique_ptr<RE2> compile_pattern(const std::string& text) {
  auto pattern = std::make_unique<RE2>(text, RE2::Quiet);
  if (!pattern->ok()) {
    throw InputError(fmt::format("'{}' is not a regular expression: {}", text, pattern->error()));
  }
  return pattern;
}

std::string parse_pattern(const std::string& text) {
  if (text.empty()) {
    throw InputError("the pattern is empty, so every line would match");
  }
  compile_pattern(text);
  return text;
}

}  // namespace simclock::scenario
