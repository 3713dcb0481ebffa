#include "scenario/compose/env_file.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "base/error.h"
#include "scenario/document/input_file.h"
#include "scenario/document/node.h"

namespace simclock::scenario::compose {
namespace {

// In UTF-8: what Compose passes over within a line, and all of Unicode's white space. Pasted text often has some.
const std::string kBlank = R"((?:[ \t\v\f\r]|\xc2[\x85\xa0]))";
const std::string kSpace =
    "(?:" + kBlank + R"(|\n|\xe1\x9a\x80|\xe2\x80[\x80-\x8a\xa8\xa9\xaf]|\xe2\x81\x9f|\xe3\x80\x80))";

class EnvReader {
 public:
  EnvReader(std::string_view text, const Variables& variables, Values& values)
      : rest_(text.data(), text.size()), variables_(variables), values_(values) {}

  // Passes over empty lines and comments. Null at the end.
  const char* next_statement() {
    static const RE2 kNothing("(?:" + kSpace + R"(|#[^\n]*)*)", RE2::Latin1);
    RE2::Consume(&rest_, kNothing);
    return rest_.empty() ? nullptr : rest_.data();
  }

  void read_statement() {
    static const RE2 kStart(fmt::format(R"((?:export[ \t]{0}*)?([\w.\[\]\x80-\xff-]+?){0}*([=:]|\n|$){0}*)", kBlank),
                            RE2::Latin1);
    std::string name;
    std::string sign;
    if (!RE2::Consume(&rest_, kStart, &name, &sign) || name.find("\u00a0") != std::string::npos) {
      throw InputError("expected NAME=value, with only letters, digits and any of _.- in the name");
    }
    if (sign == "=" || sign == ":") {
      std::string value = read_value();
      values_[name] = std::move(value);
    } else {
      inherit(name);
    }
  }

  // As `docker run --env-file` reads it.
  void read_raw_statement() {
    const std::string line = boost::trim_right_copy_if(take_line(), boost::is_any_of("\r"));
    if (const size_t equals = line.find('='); equals != std::string::npos) {
      values_[line.substr(0, equals)] = line.substr(equals + 1);
    } else {
      inherit(line);
    }
  }

 private:
  std::string take_line() {
    std::string line(rest_.substr(0, rest_.find('\n')));
    rest_.remove_prefix(line.size());
    return line;
  }

  void inherit(const std::string& name) {
    if (const auto value = variables_.find(name)) {
      values_[name] = *value;
    }
  }

  std::string read_value() {
    const char quote = rest_.empty() ? '\0' : rest_[0];
    if (quote != '"' && quote != '\'') {
      static const RE2 kEnd(kSpace + "*( #.*)?$", RE2::Latin1);
      std::string line = take_line();
      RE2::Replace(&line, kEnd, "");
      return variables_.interpolate(line, values_);
    }
    std::string value;
    for (size_t at = 1; at < rest_.size(); ++at) {
      if (rest_[at] == quote) {
        rest_.remove_prefix(at + 1);
        return quote == '"' ? variables_.interpolate(value, values_) : value;
      }
      static const RE2 kOctal(R"(\\0([01][0-7]{2}))");
      re2::StringPiece ahead = rest_.substr(at);
      if (unsigned code = 0; quote == '"' && RE2::Consume(&ahead, kOctal, RE2::Octal(&code))) {
        value += static_cast<char>(code);
        at = ahead.data() - rest_.data() - 1;
      } else if (rest_[at] == '\\' && at + 1 < rest_.size()) {
        value += escaped(rest_[++at], quote);
      } else {
        value += rest_[at];
      }
    }
    throw InputError(fmt::format("the value has a {} that is not closed", quote));
  }

  // What a backslash and `character` stand for.
  static std::string escaped(char character, char quote) {
    constexpr std::string_view kWritten = "abfnrtv\\";
    constexpr std::string_view kMeant = "\a\b\f\n\r\t\v\\";
    if (character == quote) {
      return {quote};
    }
    if (const size_t place = kWritten.find(character); quote == '"' && place != std::string_view::npos) {
      return {kMeant[place]};
    }
    return {quote == '"' && character == '$' ? '$' : '\\', character};
  }

  re2::StringPiece rest_;
  const Variables& variables_;
  Values& values_;
};

}  // namespace

void read_env_file(const std::filesystem::path& file, const Variables& variables, Values& values, EnvFormat format) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const std::string contents = read_input_file(file);
  const std::string_view text = std::string_view(contents).substr(contents.starts_with(kByteOrderMark) ? 3 : 0);
  if (text.find('\0') != std::string_view::npos) {
    throw InputError(fmt::format("{} is not UTF-8 text; save it as that", file.string()));
  }
  if (const size_t end = text.find('\r'); end < text.size() - 1 && text.find('\n') == std::string_view::npos) {
    throw InputError(fmt::format("the lines of {} end in CR alone; save it with LF or CRLF", file.string()));
  }
  EnvReader reader(text, variables, values);
  while (const char* statement = reader.next_statement()) {
    try {
      format == EnvFormat::kRaw ? reader.read_raw_statement() : reader.read_statement();
    } catch (const InputError& error) {
      const auto line = static_cast<uint32_t>(std::count(text.data(), statement, '\n') + 1);
      Origin{std::make_shared<std::string>(file.string()), line}.fail(error.what());
    }
  }
}

}  // namespace simclock::scenario::compose
