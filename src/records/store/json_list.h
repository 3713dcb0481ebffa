#pragma once

// A run's guests are nearly all of its description. As one tree they would take seconds and gigabytes, so their list is
// cut into its items, which can be parsed side by side or not at all. A network's links are nearly all of that file,
// and as a tree they would take as long as the rest of its audit.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace simclock::records {

struct SplitJson {
  std::vector<std::string_view> items;
  std::string rest;  // The text, with that list empty.
};

// `text` is an object, whose `key` is a list of objects. What is malformed is left in `rest`, for the parser to refuse.
SplitJson split_off_list(std::string_view text, std::string_view key);

struct SplitNumbers {
  std::vector<uint32_t> numbers;
  std::string rest;
};

// The same for a list of whole numbers.
SplitNumbers split_off_numbers(std::string_view text, std::string_view key);

// The text under `key` in such an item, if it has no escapes; otherwise empty.
std::string_view plain_text_in(std::string_view item, std::string_view key);

}  // namespace simclock::records
