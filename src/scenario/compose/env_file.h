#pragma once

#include <filesystem>

#include "scenario/compose/variables.h"

namespace simclock::scenario::compose {

enum class EnvFormat : uint8_t { kUsual, kRaw };

// Adds the lines of a .env file to `values`, which they may also refer to. Throws InputError.
void read_env_file(const std::filesystem::path& file, const Variables& variables, Values& values,
                   EnvFormat format = EnvFormat::kUsual);

}  // namespace simclock::scenario::compose
