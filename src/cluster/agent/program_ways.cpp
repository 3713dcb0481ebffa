#include "cluster/agent/program_ways.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/error.h"
#include "base/folders.h"
#include "base/hash.h"
#include "cluster/store/disk.h"
#include "guest/sightings.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using guest::Sighting;

Fingerprints answers_on_way_to(const fs::path& file) {
  Fingerprints answers;
  for (const fs::path& step : steps_to(file)) {
    struct stat status {};
    check_call(lstat(step.c_str(), &status), "cannot look at " + step.string());
    answers.emplace(guest::question_about(Sighting::Kind::kStatus, step.native()),
                    hash64(bytes_of(guest::HostFileStatus::of(status))));
    if (S_ISLNK(status.st_mode)) {
      answers.emplace(guest::question_about(Sighting::Kind::kLink, step.native()),
                      hash64(as_view(fs::read_symlink(step).native())));
    }
  }
  return answers;
}

}  // namespace

bool ProgramWays::add(const std::string& file, uint64_t fingerprint) try {
  // No host can read it, so it has no version.
  if (fingerprint == 0) {
    return fingerprint_of(file) == 0;
  }
  Fingerprints found = answers_on_way_to(file);
  const fs::path true_path = fs::canonical(file);
  // A link may be turned while it looks.
  if (fingerprint_of(file) != fingerprint || answers_on_way_to(file) != found) {
    return false;
  }
  files.emplace(true_path, fingerprint);
  answers.merge(found);
  return true;
} catch (const std::system_error& error) {
  return is_refusal(error.code().value()) ? false : throw;
}

ProgramWays find_ways_to(const Fingerprints& programs) {
  ProgramWays ways;
  for (const auto& [file, fingerprint] : programs) {
    ways.add(file, fingerprint);
  }
  return ways;
}

}  // namespace simclock::cluster
