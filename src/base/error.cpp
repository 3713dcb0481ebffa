#include "base/error.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace simclock {

void throw_errno(const std::string& doing) { throw std::system_error(errno, std::generic_category(), doing); }

void fatal(std::string_view message) {
  std::fprintf(stderr, "simclock: internal error: %.*s\n", static_cast<int>(message.size()), message.data());
  std::abort();
}

}  // namespace simclock
