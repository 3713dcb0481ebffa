#include "records/store/json_list.h"

#include <algorithm>
#include <charconv>

namespace simclock::records {
namespace {

constexpr size_t kNowhere = std::string_view::npos;

// Just past the text, list or object that starts there.
size_t end_of_value(std::string_view text, size_t at) {
  for (size_t depth = 0; at < text.size(); ++at) {
    const char sign = text[at];
    while (sign == '"' && ++at < text.size() && text[at] != '"') {
      at += text[at] == '\\' ? 1 : 0;
    }
    depth += sign == '{' || sign == '[' ? 1 : 0;
    depth -= sign == '}' || sign == ']' ? 1 : 0;
    if (depth == 0) {
      return at + 1;
    }
  }
  return kNowhere;
}

size_t next_sign(std::string_view text, size_t from) { return text.find_first_not_of(" \t\r\n", from); }
bool has_at(std::string_view text, size_t at, char sign) { return at < text.size() && text[at] == sign; }

size_t value_of(std::string_view object, std::string_view key) {
  for (size_t at = 1, end = 0; at < object.size(); at = end) {
    end = end_of_value(object, at);
    if (object[at] == '"' && object.substr(at + 1, end - at - 2) == key && has_at(object, end, ':')) {
      return next_sign(object, end + 1);
    }
  }
  return kNowhere;
}

}  // namespace

SplitJson split_off_list(std::string_view text, std::string_view key) {
  const size_t list = value_of(text, key);
  SplitJson split;
  size_t at = has_at(text, list, '[') ? next_sign(text, list + 1) : kNowhere;
  while (has_at(text, at, '{')) {
    const size_t end = end_of_value(text, at);
    split.items.push_back(text.substr(at, end - at));
    at = text.find_first_not_of(", \t\r\n", end);
  }
  split.rest =
      has_at(text, at, ']') ? std::string(text.substr(0, list + 1)).append(text.substr(at)) : std::string(text);
  return split;
}

SplitNumbers split_off_numbers(std::string_view text, std::string_view key) {
  const size_t list = value_of(text, key);
  std::vector<uint32_t> numbers;
  for (size_t at = list; has_at(text, at, numbers.empty() ? '[' : ',');) {
    const std::string_view digits = text.substr(std::min(next_sign(text, at + 1), text.size()));
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), numbers.emplace_back());
    if (error != std::errc{}) {
      break;
    }
    at = next_sign(text, end - text.data());
    if (has_at(text, at, ']')) {
      return {std::move(numbers), std::string(text.substr(0, list + 1)).append(text.substr(at))};
    }
  }
  return {{}, std::string(text)};
}

std::string_view plain_text_in(std::string_view item, std::string_view key) {
  const size_t at = value_of(item, key);
  const std::string_view text = has_at(item, at, '"') ? item.substr(at + 1, end_of_value(item, at) - at - 2) : "";
  return text.find('\\') == kNowhere ? text : "";
}

}  // namespace simclock::records
