#include "base/file_names.h"

#include <algorithm>
#include <ranges>

namespace simclock {

bool is_file_name(std::string_view name) {
  return !name.empty() && name != "." && name.find('/') == std::string_view::npos && stays_inside(name);
}

bool stays_inside(std::string_view path) {
  const auto leads_up = [](const auto& part) { return std::string_view(part.begin(), part.end()) == ".."; };
  return !path.starts_with('/') && path.find('\0') == std::string_view::npos &&
         std::ranges::none_of(std::views::split(path, '/'), leads_up);
}

}  // namespace simclock
