#pragma once

// What keeps a study from passing although each of its runs has passed.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "study/study.h"

namespace simclock::cli {

// For a study that a command has gone on with. A new run notices only a change to what it reads itself, and the
// study's status speaks for the runs that this command has not `made`, too.
std::optional<std::string> find_doubt(const study::Study& study, const std::vector<study::Point>& made,
                                      const std::filesystem::path& folder);

// Before runs are judged again, since another checker's failures would count against the right one's answers.
void require_same_checkers(const study::Study& study, const std::filesystem::path& folder);

// For the tables, and for `status`.
void keep_doubt(const std::optional<std::string>& doubt, const std::filesystem::path& folder);

}  // namespace simclock::cli
