#include "scenario/compose/variables.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "base/error.h"
#include "scenario/document/budget.h"
#include "scenario/document/input_log.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario::compose {
namespace {

// Empty unless the text starts with one.
std::string_view leading_name(std::string_view text) {
  const auto in_name = [](uint8_t character) { return std::isalnum(character) != 0 || character == '_'; };
  return text.find_first_of("0123456789") == 0
             ? ""
             : std::string_view(text.begin(), std::ranges::find_if_not(text, in_name));
}

// Of the brace that the text starts with. If others are left open, as in ${A:-{}, it is the line's last.
size_t closing_brace(std::string_view text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  int open = 0;
  for (size_t at = 0; at < line.size(); ++at) {
    open += line[at] == '{' ? 1 : line[at] == '}' ? -1 : 0;
    if (open == 0) {
      return at;
    }
  }
  return line.rfind('}');
}

}  // namespace

class Interpolation {
 public:
  Interpolation(const Variables& variables, const Values& last_resort)
      : variables_(variables), last_resort_(last_resort) {}

  [[nodiscard]] std::string of(std::string_view text, int depth) const {
    constexpr int kMostNested = 64;
    if (depth > kMostNested) {
      throw InputError("${...} is too deeply nested");
    }
    std::string result;
    for (size_t dollar = 0; (dollar = text.find('$')) != std::string_view::npos;) {
      result += text.substr(0, dollar);
      text.remove_prefix(dollar + 1);
      if (text.starts_with('{')) {
        const size_t close = closing_brace(text);
        if (close == std::string_view::npos) {
          throw InputError("${ has no } after it; write $$ for a dollar sign");
        }
        result += of_braced(text.substr(1, close - 1), depth);
        text.remove_prefix(close + 1);
      } else if (const std::string_view name = leading_name(text); !name.empty()) {
        result += of_braced(name, depth);
        text.remove_prefix(name.size());
      } else {
        result += '$';
        text.remove_prefix(text.starts_with('$') ? 1 : 0);
      }
      if (result.size() > kMaxValueBytes) {
        throw InputError("the value grows past the limit of " + format_bytes(kMaxValueBytes));
      }
    }
    Budget::spend(result.size());
    return result += text;
  }

 private:
  [[nodiscard]] std::string of_braced(std::string_view inside, int depth) const {
    const std::string name(leading_name(inside));
    std::string_view rest = inside.substr(name.size());
    const bool empty_is_unset = rest.starts_with(':');
    if (name.empty() || (!rest.empty() && rest.substr(empty_is_unset ? 1 : 0).find_first_of("-+?") != 0)) {
      throw InputError(fmt::format(
          "${{{:.60}}} is none of ${{NAME}}, ${{NAME:-default}}, ${{NAME:+other}} and ${{NAME:?error}}; write $$ for a "
          "dollar sign",
          inside));
    }
    std::optional<std::string> value = variables_.find(name);
    if (const auto found = last_resort_.find(name); !value && found != last_resort_.end()) {
      value = found->second;
    }
    if (rest.empty()) {
      if (!value) {
        variables_.log_->blank.insert(name);
      }
      return value.value_or("");
    }
    rest.remove_prefix(empty_is_unset ? 1 : 0);
    const bool is_set = value && !(empty_is_unset && value->empty());
    if (is_set != (rest.front() == '+')) {
      return value.value_or("");
    }
    std::string word = of(rest.substr(1), depth + 1);
    if (rest.front() == '?') {
      throw InputError(fmt::format("the variable {} needs a value{}{}", name, word.empty() ? "" : ": ", word));
    }
    return word;
  }

  const Variables& variables_;
  const Values& last_resort_;
};

std::optional<std::string> Variables::find(const std::string& name) const {
  log_->sought.insert(name);
  if (const auto found = given_.find(name); found != given_.end()) {
    return found->second;
  }
  const char* inherited = std::getenv(name.c_str());
  InputLog::note_meaning("$" + name, inherited == nullptr ? "" : std::string("=") + inherited);
  if (inherited != nullptr) {
    return inherited;
  }
  const auto found = added_.find(name);
  return found == added_.end() ? std::nullopt : std::optional(found->second);
}

std::string Variables::interpolate(std::string_view text, const Values& last_resort) const {
  return Interpolation(*this, last_resort).of(text, 0);
}

}  // namespace simclock::scenario::compose
