#include "scenario/guests/words.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace simclock::scenario {
namespace {

bool is_one_of(char character, std::string_view set) { return set.find(character) != std::string_view::npos; }

// Whether a backslash before `next` is an escape, rather than itself.
bool escapes(char quote, char next) { return quote == 0 || (quote == '"' && is_one_of(next, "$`\"\\\n")); }

}  // namespace

std::vector<std::string> split_words(std::string_view command, Dialect dialect) {
  const bool is_glibs = dialect == Dialect::kOfGlib;
  std::vector<std::string> words;
  bool in_word = false;
  const auto word = [&]() -> std::string& {
    return std::exchange(in_word, true) ? words.back() : words.emplace_back();
  };
  char quote = 0;
  for (size_t i = 0; i < command.size(); ++i) {
    const char character = command[i];
    if (character == '\\' && i + 1 < command.size() && escapes(quote, command[i + 1])) {
      if (command[++i] != '\n' || (is_glibs && quote != 0)) {
        word() += command[i];
      }
    } else if (quote == 0 ? is_one_of(character, "'\"") : character == quote) {
      quote = quote == 0 ? character : '\0';
      word();
    } else if (is_glibs && quote == 0 && character == '#' && (i == 0 || is_one_of(command[i - 1], " \n"))) {
      i = std::min(command.find('\n', i), command.size());
    } else if (quote == 0 && is_one_of(character, is_glibs ? " \t\n" : " \t\r\n")) {
      in_word = false;
    } else {
      word() += character;
    }
  }
  if (quote != 0) {
    throw InputError(fmt::format("the command has a {} that is not closed", quote));
  }
  return words;
}

}  // namespace simclock::scenario
