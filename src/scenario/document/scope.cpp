#include "scenario/document/scope.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <limits>

#include "base/error.h"
#include "scenario/document/spelling.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// Wide enough that no single step can overflow before it is checked.
using Wide = __int128_t;
constexpr int64_t kLargest = std::numeric_limits<int64_t>::max();

bool is_name_character(char character) {
  return std::isalnum(static_cast<unsigned char>(character)) != 0 || character == '_' || character == '.';
}

// Integer arithmetic. Division rounds down, so that (index - 1) % count wraps round to the last.
class Arithmetic {
 public:
  Arithmetic(std::string_view text, const Scope& scope) : rest_(text), scope_(scope) {}

  int64_t evaluate() {
    const Wide value = sum();
    if (!rest_.empty()) {
      throw InputError(fmt::format("expected one of + - * / % before '{}'", rest_));
    }
    return static_cast<int64_t>(value);
  }

 private:
  static Wide checked(Wide value) {
    if (value > kLargest || value < -kLargest) {
      throw InputError("the result does not fit in 64 bits");
    }
    return value;
  }

  static Wide remainder(Wide dividend, Wide divisor) {
    if (divisor == 0) {
      throw InputError("division by zero");
    }
    return (dividend % divisor + divisor) % divisor;
  }

  // Consumes and returns the next character if it is one of `symbols`; otherwise returns 0.
  char take(std::string_view symbols) {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\n"), rest_.size()));
    if (rest_.find_first_of(symbols) != 0) {
      return 0;
    }
    const char symbol = rest_.front();
    rest_.remove_prefix(1);
    return symbol;
  }

  Wide sum() {
    Wide value = product();
    while (const char symbol = take("+-")) {
      value = checked(symbol == '+' ? value + product() : value - product());
    }
    return value;
  }

  Wide product() {
    Wide value = factor();
    while (const char symbol = take("*/%")) {
      const Wide operand = factor();
      if (symbol == '*') {
        value = checked(value * operand);
      } else {
        const Wide left_over = remainder(value, operand);
        value = symbol == '%' ? left_over : (value - left_over) / operand;
      }
    }
    return value;
  }

  Wide factor() {
    constexpr int kMaxNesting = 200;
    const char symbol = take("(-");
    if (symbol == 0) {
      return operand();
    }
    if (++nested_ > kMaxNesting) {
      throw InputError("too many brackets");
    }
    const Wide value = symbol == '-' ? -factor() : sum();
    if (symbol == '(' && take(")") == 0) {
      throw InputError("a bracket is not closed");
    }
    --nested_;
    return value;
  }

  Wide operand() {
    const std::string_view word = take_word();
    if (word.empty()) {
      throw InputError(rest_.empty() ? "a number or name is missing at the end"
                                     : fmt::format("expected a number or name before '{}'", rest_));
    }
    const std::string* value = scope_.find(word);
    if (value == nullptr && std::isdigit(static_cast<unsigned char>(word.front())) == 0) {
      throw InputError(unknown_name("name", word, scope_.names()));
    }
    return parse_integer(value == nullptr ? word : *value, -kLargest, kLargest);
  }

  // A hyphen is a minus sign, unless it makes a known name such as cache-node.count.
  std::string_view take_word() {
    const auto leading = [&](auto belongs) {
      return std::string_view(rest_.begin(), std::ranges::find_if_not(rest_, belongs));
    };
    const std::string_view hyphenated = leading([](char next) { return is_name_character(next) || next == '-'; });
    std::string_view word = leading(is_name_character);
    const size_t suffix = hyphenated.find(".count");
    if (suffix != std::string_view::npos && scope_.find(hyphenated.substr(0, suffix + 6)) != nullptr) {
      word = hyphenated.substr(0, suffix + 6);
    }
    rest_.remove_prefix(word.size());
    return word;
  }

  std::string_view rest_;
  const Scope& scope_;
  int nested_ = 0;
};

std::string value_of(std::string_view inside, const Scope& scope) try {
  const std::string_view trimmed = boost::trim_copy(inside);
  if (trimmed == "'{{'" || trimmed == "\"{{\"") {
    return "{{";
  }
  const std::string* named = scope.find(trimmed);
  return named != nullptr ? *named : std::to_string(Arithmetic(trimmed, scope).evaluate());
} catch (const InputError& error) {
  throw InputError(fmt::format("in {{{{{}}}}}: {}", inside, error.what()));
}

}  // namespace

Scope::Scope(const Scope* outer, int64_t index, int64_t count)
    : outer_(outer), values_{{"index", std::to_string(index)}, {"count", std::to_string(count)}} {}

const std::string* Scope::find(std::string_view name) const {
  if (const auto found = values_.find(name); found != values_.end()) {
    return &found->second;
  }
  return outer_ == nullptr ? nullptr : outer_->find(name);
}

std::vector<std::string_view> Scope::names() const {
  std::vector<std::string_view> names = outer_ == nullptr ? std::vector<std::string_view>{} : outer_->names();
  std::ranges::copy(keys_of(values_), std::back_inserter(names));
  return names;
}

std::string Scope::expand(std::string_view text) const {
  std::string expanded;
  for (size_t open = text.find("{{"); open != std::string_view::npos; open = text.find("{{")) {
    // In {{{index}}} the outer braces are text.
    while (text.substr(open).starts_with("{{{")) {
      ++open;
    }
    const size_t close = text.find("}}", open);
    if (close == std::string_view::npos) {
      throw InputError("{{ has no }} after it; write {{'{{'}} for the braces themselves");
    }
    expanded += text.substr(0, open);
    expanded += value_of(text.substr(open + 2, close - open - 2), *this);
    text.remove_prefix(close + 2);
    if (expanded.size() > kMaxValueBytes) {
      throw InputError("the value grows past the limit of " + format_bytes(kMaxValueBytes));
    }
  }
  return expanded += text;
}

}  // namespace simclock::scenario
