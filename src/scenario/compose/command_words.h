#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace simclock::scenario::compose {

struct CommandWords {
  std::vector<std::string> words;
  std::string dropped;  // From the first of ; & | < > that is not quoted.
};

// Splits a `command` as Docker Compose does, which is not quite as a shell would. Throws InputError.
CommandWords split_command(std::string_view command);

}  // namespace simclock::scenario::compose
