#pragma once

// records/manifest.json: which tapes there are, and how much of them may be shown.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/file_descriptor.h"
#include "base/packet.h"
#include "records/format/interval.h"
#include "records/format/segment_file.h"

namespace simclock::records {

// A tape is the segments of one worker in one epoch, end to end in one file. Later epochs have larger numbers.
struct TapeId {
  uint64_t epoch = 0;
  uint32_t worker = 0;

  [[nodiscard]] std::string file_name() const;
  static std::optional<TapeId> from_file_name(const std::string& name);
  auto operator<=>(const TapeId&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(epoch, worker)
};

struct TapeInfo {
  std::vector<GuestId> guests;
  Instant from;
  Instant until;
  uint64_t bytes = 0;
  std::optional<uint64_t> files_at;  // The offset of the first segment that has guests' files.
  Instant abridged_until;            // It has no guest's records before this.

  // Takes in the tape's next segment, whose directory names `its_guests`.
  void extend(const SegmentFile& segment, const std::vector<GuestId>& its_guests);
  bool operator==(const TapeInfo&) const = default;
  SIMCLOCK_FIELDS(guests, from, until, bytes, files_at, abridged_until)
};

struct RecordsManifest {
  Instant saved_until;  // A multiple of kInterval, or kNever.
  // It may pass what is shown, and is less only while a run has a single host.
  Instant on_two_hosts_until;
  // If not, a second copy may have been made since, of which only the summary tells. Releases up to 0.10.0 left it so.
  bool tracks_copies = false;
  Instant run_end = kNever;
  bool complete = false;
  int64_t lag = 0;  // The most intervals from the sending of a packet to its record.
  uint64_t run_checksum = 0;
  uint64_t network_checksum = 0;
  std::map<TapeId, TapeInfo> tapes;
  // By epoch: the instant from which it replaces earlier ones. They had shown nothing of what follows, which may be of
  // a history that was abandoned.
  std::map<uint64_t, Instant> takeovers;
  bool had_checksum = true;  // Not if a release up to 0.3.0 wrote it.
  // Until the run has ended: the inode of the records/ that it was written in. Any other folder is a copy.
  std::optional<uint64_t> written_in;

  // Where the first later epoch takes over from this one, or kNever.
  [[nodiscard]] Instant abandoned_from(uint64_t epoch) const;

  // The first interval that is not shown.
  [[nodiscard]] int64_t end_interval() const { return interval_of(saved_until); }
  // A packet that was not delivered before this was in flight.
  [[nodiscard]] Instant limit() const { return std::min(saved_until, run_end); }
  // Whether what is shown reaches the end of the guests' time. What a paused one still keeps is then lost.
  [[nodiscard]] bool has_ended() const { return run_end <= saved_until; }
};

inline std::filesystem::path records_folder(const std::filesystem::path& results) { return results / "records"; }
inline std::filesystem::path manifest_path(const std::filesystem::path& results) {
  return records_folder(results) / "manifest.json";
}

uint64_t inode_of_records(const std::filesystem::path& results);

using FileWriter = std::function<void(const std::filesystem::path&, ByteView contents)>;

void write_manifest(const std::filesystem::path& results, const RecordsManifest& manifest,
                    const FileWriter& write = replace_file);
// Throws InputError if `results` has no records, and DamagedRecords.
RecordsManifest read_manifest(const std::filesystem::path& results);

}  // namespace simclock::records
