#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

namespace simclock {

// What the user wrote, or the host that they chose, cannot work. Commands print it and exit with status 2.
// Every other exception that reaches a command is a failure: status 1.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws std::system_error for errno, naming what was being done.
[[noreturn]] void throw_errno(const std::string& doing);

// Returns what a system call did, or throws if it failed.
template <class Result>
Result check_call(Result result, const std::string& doing) {
  if (result < 0) {
    throw_errno(doing);
  }
  return result;
}

// Prints the message and aborts. For broken promises, so release builds keep it.
[[noreturn]] void fatal(std::string_view message);

inline void ensure(bool holds, const char* broken_promise) {
  if (!holds) [[unlikely]] {
    fatal(broken_promise);
  }
}

}  // namespace simclock
