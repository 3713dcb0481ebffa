#include "cluster/agent/program_ways.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/folders.h"
#include "base/hash.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"
#include "guest/sightings.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using guest::Sighting;

constexpr std::string_view kWaysKind = "SCWAYS\n\n";

// A host whose file is lost or damaged is as one that joins for the first time.
std::optional<ProgramWays> stored_ways(const fs::path& run_folder) try {
  return decode_ways(read_if_there(run_folder / kWaysFile));
} catch (const std::system_error&) {
  return std::nullopt;
}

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

// Whether both take the same steps and links, whatever their modes.
bool lead_alike(const ProgramWays& one, const ProgramWays& other) {
  const std::string link = guest::question_about(Sighting::Kind::kLink, "");
  return std::ranges::equal(one.answers, other.answers, [&](const auto& left, const auto& right) {
    return left.first == right.first && (left.second == right.second || !left.first.starts_with(link));
  });
}

}  // namespace

std::optional<ProgramWays> decode_ways(const std::string& file) {
  const auto opened = unseal(kWaysKind, file);
  return opened ? std::optional(decode_stored<ProgramWays>(std::string(opened->payload), opened->format))
                : std::nullopt;
}

std::set<std::string> disputed_steps(const std::vector<ProgramWays>& hosts) {
  const std::string status = guest::question_about(Sighting::Kind::kStatus, "");
  Fingerprints first_links;
  std::set<std::string> disputed;
  for (const ProgramWays& ways : hosts) {
    for (const auto& [question, answer] : ways.answers) {
      if (!question.starts_with(status)) {
        continue;
      }
      const std::string step = question.substr(status.size());
      const auto found = ways.answers.find(guest::question_about(Sighting::Kind::kLink, step));
      const uint64_t link = found == ways.answers.end() ? 0 : found->second;
      if (first_links.emplace(step, link).first->second != link) {
        disputed.insert(step);
      }
    }
  }
  return disputed;
}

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

ProgramWays keep_ways_to(const Fingerprints& programs, const fs::path& run_folder, const std::string& adopts,
                         const std::set<std::string>& disputed) {
  const std::optional<ProgramWays> stored = stored_ways(run_folder);
  ProgramWays ways = stored.value_or(ProgramWays{});
  if (!stored && !adopts.empty()) {
    ways = stored_ways(path_inside(run_folder.parent_path(), adopts)).value_or(ways);
  }
  ProgramWays present;
  bool has_all = true;
  for (const auto& [file, fingerprint] : programs) {
    has_all &= present.add(file, fingerprint);
  }
  const std::set<std::string> turned = disputed_steps({ways, present});
  const bool is_mended = has_all && !turned.empty() && std::ranges::includes(disputed, turned);
  ways.files.insert(present.files.begin(), present.files.end());
  ways.answers.insert(present.answers.begin(), present.answers.end());
  // Hosts whose modes differed must be able to mend them. Those that guests have seen are held to the logs.
  if (is_mended || lead_alike(ways, present)) {
    ways = std::move(present);
  }
  if (!stored || ways.answers != stored->answers) {
    try {
      write_file_durably(run_folder / kWaysFile, as_view(seal(kWaysKind, encode(ways))));
    } catch (const std::system_error&) {
      // They still hold while it is connected, and its first vote will show whether the disk is failing.
    }
  }
  return ways;
}

}  // namespace simclock::cluster
