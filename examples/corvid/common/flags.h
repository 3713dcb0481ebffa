#pragma once

#include <charconv>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace corvid {

struct Flag {
  const char* name;
  const char* help;
  std::function<bool(std::string_view)> store;  // Returns whether the value is acceptable.
};

template <class T>
auto number(T& target, double least, double most = 4e9) {
  return [&target, least, most](std::string_view text) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), target);
    return error == std::errc{} && end == text.end() && target >= least && target <= most;
  };
}

inline auto address(std::string& target) {
  return [&target](std::string_view text) { return (target = text).find(':') != std::string::npos; };
}

// Replaces the % in an address such as db%:6379.
std::string numbered(std::string pattern, uint64_t number);

// Both end the program with status 2, the first only if the arguments are wrong.
void parse_flags(int argc, char** argv, const std::vector<Flag>& flags);
[[noreturn]] void show_usage(const std::vector<Flag>& flags);

}  // namespace corvid
