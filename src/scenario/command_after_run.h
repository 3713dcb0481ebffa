#pragma once

#include <filesystem>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// The `command` and `timeout` of a check or a metric. If its program is missing, a warning ends with `otherwise`.
CommandAfterRun read_command_after_run(const Field& entry, const std::filesystem::path& file,
                                       std::string_view otherwise, std::vector<std::string>& warnings);

}  // namespace simclock::scenario
