#include "study/branches.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/anchored.h"
#include "base/throwaway_run.h"
#include "guest/mapped_copy.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTranslations = ".translations";
constexpr const char* kMappedCopies = ".mapped";

}  // namespace

std::vector<std::string> environment_of_branch(const fs::path& folder, bool is_warm_up) {
  anchored::create_directories(folder / kMappedCopies);
  std::vector<std::string> environment{
      fmt::format("{}={}", guest::kCopiesOfOtherRuns, fs::absolute(folder / kMappedCopies).string())};
  // A warm-up's translations would lack the code that faults lead to.
  if (!is_warm_up) {
    environment.push_back("SIMCLOCK_TRANSLATIONS=" + fs::absolute(folder / kTranslations).string());
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    environment.emplace_back(*entry);
  }
  return environment;
}

std::vector<std::string> environment_of_trial(const fs::path& folder, bool is_warm_up) {
  std::vector<std::string> environment = environment_of_branch(folder, is_warm_up);
  environment.push_back(fmt::format("{}=1", kThrowawayRun));
  return environment;
}

void remove_shared_code(const fs::path& folder) {
  anchored::remove_all(folder / kMappedCopies);
  anchored::remove(folder / kTranslations);
  anchored::remove((folder / kTranslations) += ".partial");
}

}  // namespace simclock::study
