#include "base/file_names.h"

#include <string>

namespace simclock {

bool is_file_name(std::string_view name) {
  return !name.empty() && name != "." && name.find('/') == std::string_view::npos && stays_inside(name);
}

bool stays_inside(std::string_view path) {
  return !path.starts_with('/') && path.find('\0') == std::string_view::npos &&
         ("/" + std::string(path) + "/").find("/../") == std::string::npos;
}

}  // namespace simclock
