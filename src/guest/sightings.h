#pragma once

// What a worker's guests have been told about the host's files. Each question has one answer for the worker's life,
// and the answers go into the host's log, where they are compared with those of other hosts and epochs.
// They lie in memory that the worker shares with all its host processes, of which only one runs at a time.

#include <sys/stat.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/fields.h"

namespace simclock::guest {

struct Sighting {
  // Logs hold these numbers.
  enum class Kind : uint8_t {
    kStatus = 0,    // A HostFileStatus.
    kLink = 1,      // The target.
    kListing = 2,   // For each entry, by name: a DT_ byte, the name and a zero. kClosed if it may not be listed.
    kContents = 3,  // The 8 bytes of its checksum, or kClosed.
    kTwins = 6,     // See twins_in for a folder, and twins_by_name for a file.
    // These are never logged.
    kBlockSums = 4,
    kSentAs = 5,      // The ContentId of a large file of the scenario.
    kEarlier = 7,     // The hash of the answer that an earlier epoch gave, under the question_about it.
    kImageIndex = 8,  // Under the name of the image in the bundle.
    kFoundTwins = 9,  // The kTwins of a file that nobody may have asked for. Under its folder and a slash, nothing.
  };
  static constexpr std::string_view kClosed = "/";

  Kind kind = Kind::kStatus;
  std::string path;
  std::string answer;
  SIMCLOCK_FIELDS(kind, path, answer)
};

struct HostFileStatus {
  uint32_t mode = 0;
  int32_t error = 0;  // Why it is not there.
  uint64_t size = 0;  // 0 for a folder.

  static HostFileStatus of(const struct stat& status) {
    return {.mode = status.st_mode, .size = S_ISDIR(status.st_mode) ? 0 : static_cast<uint64_t>(status.st_size)};
  }
};

// A digit for the kind, and then the path.
std::string question_about(Sighting::Kind kind, std::string_view path);

// The entries of a kListing's answer, each with its DT_ byte and without its zero.
std::vector<std::string_view> listed_entries(std::string_view listing);

namespace sightings {

// Call it in the worker's process, before a guest forks. Later calls do nothing.
void prepare();

// Answers last as long as the worker.
std::optional<std::string_view> recall(Sighting::Kind kind, std::string_view path);
std::string_view remember(Sighting::Kind kind, std::string_view path, std::string_view answer, bool for_the_log);
// For a large answer that is not for the log, which the caller writes in place.
MutableByteView make_room(Sighting::Kind kind, std::string_view path, size_t size);
// In the log, such an answer would fail the run, which another host may well be able to carry.
bool differs_from_earlier(Sighting::Kind kind, std::string_view path, std::string_view answer);

// Those for the log that have not been taken before.
std::vector<Sighting> take_new();

}  // namespace sightings
}  // namespace simclock::guest
