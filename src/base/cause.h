#pragma once

#include <string>
#include <system_error>

namespace simclock {

// For a user. The library's error for a thread that cannot start says only that some resource is lacking.
inline std::string cause_in(const std::exception& error) {
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  const bool lacks_thread = failure != nullptr && failure->code() == std::errc::resource_unavailable_try_again &&
                            failure->code().message() == error.what();
  return lacks_thread ? "it cannot start another thread: " + failure->code().message() : error.what();
}

}  // namespace simclock
