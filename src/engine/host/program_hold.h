#pragma once

#include <filesystem>
#include <string_view>

#include "base/file_descriptor.h"

namespace simclock::engine {

// Linux refuses writes to a program only while some process runs it, and an idle agent runs no worker. So one process
// runs the worker's program, and does nothing, for as long as the descriptor is open. It is nobody's child.
FileDescriptor hold_program(const std::filesystem::path& program);

// That process's side.
inline constexpr std::string_view kHoldArgument = "--hold";
int hold_this_program();

}  // namespace simclock::engine
