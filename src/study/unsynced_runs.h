#pragma once

#include <filesystem>

#include "study/study.h"

namespace simclock::study {

// Up to 0.10.0, a study synced its short runs after they had ended, and listed them until then. Nothing shows whether a
// sync has failed for a run that is still listed. So what the disk lacks of it is written again, and it is removed
// unless it is then whole. Call this first, with the study locked.
void recover_unsynced_runs(const Study& study, const std::filesystem::path& folder);

}  // namespace simclock::study
