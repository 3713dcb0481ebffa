#pragma once

// The list of what each guest left in its working folder.

#include <filesystem>
#include <functional>
#include <memory>

#include "base/content_id.h"
#include "records/store/block_index.h"
#include "records/store/manifest.h"

namespace simclock::records {

// A folder, a symbolic link or a regular file.
struct LeftFile {
  // Releases up to 0.14.0 put contents in the records, or referred to those of an earlier file or of the scenario's.
  enum class Contents : uint8_t { kInRecords, kAsEarlier, kAsSent, kOnHosts };

  GuestId guest = 0;
  std::string path;
  uint32_t mode = 0;  // As in stat.
  ContentId id;
  std::string link_target;
  Contents contents = Contents::kInRecords;
  uint32_t number = 0;  // As a FileReference has it. Files without one are told apart by their ids alone.
};

using OnLeftFile = std::function<void(const LeftFile&)>;
// For a regular file's contents that are in the records. They come before the file, whose id is not known yet.
using OnRecordedContents = std::function<void(const LeftFile&, uint64_t offset, ByteView bytes)>;

// Plays the list back, a guest at a time, from the tape whose share includes that guest's end. Paths are relative, and
// lie inside a folder that came before them. No path comes twice: a name that is taken, too long or no name at all gets
// an ending such as ~2.
void replay_files(const std::filesystem::path& results, const RecordsManifest& manifest, size_t guests,
                  const OnLeftFile& on_file, const OnRecordedContents& on_contents = {});

// For each guest, a checksum of the files that one epoch recorded for it. It does not depend on the placement.
std::vector<uint64_t> sum_files(const std::filesystem::path& results, const RecordsManifest& manifest, size_t guests,
                                uint64_t epoch);

// How the run ended in one epoch.
struct Ending {
  Instant end;
  std::vector<uint64_t> file_sums;  // As sum_files gives them.

  [[nodiscard]] std::optional<Divergence> compare(const Ending& other) const;
};

// Compares the endings of a run's epochs as their segments pass by, for one who keeps no tapes.
class EndingWatch {
 public:
  explicit EndingWatch(size_t guests);
  ~EndingWatch();

  // Takes each tape's segments in order, from any before its files, and ignores one that it has had. Throws
  // DamagedRecords.
  std::optional<Divergence> add(TapeId id, ByteView segment_file);

 private:
  struct Tape;

  size_t guests_;
  std::map<TapeId, std::unique_ptr<Tape>> tapes_;
  std::map<uint64_t, std::pair<size_t, Ending>> epochs_;  // Each with how many guests have reached the end in it.
  std::optional<Ending> first_;
};

}  // namespace simclock::records
