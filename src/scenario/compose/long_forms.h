#pragma once

// Compose has two or three spellings of many keys. These functions leave only the longest, so that files can be merged
// and read in one way. They may be called again on their own result. Each throws InputError.

#include <filesystem>

#include "scenario/document/node.h"

namespace simclock::scenario::compose {

// `folder` is what its paths are relative to, as seen from the folder of the first file. They become relative to that.
void spell_out_project(DocumentNode& project, const std::filesystem::path& folder);

// A path that is written in `folder`, as the first file would write it.
std::filesystem::path rebased(const std::filesystem::path& folder, const std::string& written);

}  // namespace simclock::scenario::compose
