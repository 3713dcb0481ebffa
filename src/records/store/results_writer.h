#pragma once

#include <cstdint>
#include <exception>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "records/format/damaged_records.h"
#include "records/store/block_index.h"
#include "records/store/file_start.h"
#include "records/store/file_unpacker.h"
#include "records/store/manifest.h"
#include "records/store/totals.h"
#include "scenario/scenario.h"

namespace simclock::records {

// All that a writer knew at one moment, for a later one of the same build.
struct WriterMark {
  std::string state;
  FileStarts files;  // That the state describes.
  SIMCLOCK_FIELDS(state, files)
};

// Writes records/ and guests/ in a results folder. Its memory does not grow with the length of the run.
// One thread at a time may use it. Disk errors throw std::system_error. Once showing has failed, the folder stays as
// it was before that, and every later try fails in the same way.
class ResultsWriter {
 public:
  // If `folder` already has records (of this run: the caller checks), it keeps those that are whole and shows again
  // what they showed. It removes nothing that it cannot replace: while it has less than the folder's manifest shows,
  // it *withholds* its own, so that readers still meet the damage, and a file that is put back makes all whole again.
  // Given a `mark`, it reads only what follows that, and the caller answers for the mark's files. If the rest is not
  // whole, it then throws DamagedRecords.
  ResultsWriter(const std::filesystem::path& folder, const scenario::Scenario& scenario,
                const WriterMark* mark = nullptr);
  ResultsWriter& operator=(ResultsWriter&&) noexcept;
  ~ResultsWriter();

  // Takes segments in any order, and ignores one that it has. Shows nothing of it yet. Where epochs overlap, readers
  // take each block once: from the earliest, until a later one takes over. In a run that does not repeat, add nothing
  // past the last checkpoint.
  // Throws DamagedRecords, and then keeps nothing of the segment.
  void add(TapeId tape, ByteView segment_file);

  // How many of a tape's segments it has, counting from the first and without a gap.
  [[nodiscard]] uint64_t segments_held(TapeId tape) const;

  // Where each epoch of the run's history takes over from those before it, and how far that history is final. What
  // has been shown is never replaced. Call it before publishing anything of those epochs.
  void note_takeovers(const std::map<uint64_t, Instant>& takeovers, Instant final_until);

  // For the next manifest, so that it is known even if nothing else is written after that.
  void note_two_copies_until(Instant until);
  // Puts that into the last manifest, if no other has followed. A second copy may come when all is shown already.
  void publish_copies();

  // If all of this epoch's workers have reached the end, and all of an earlier one's had: where its end or its guests'
  // files differ from the first such.
  [[nodiscard]] std::optional<Divergence> compare_ending(uint64_t epoch) const;

  // The run's end, if all of some epoch's workers have reached it and no guest lacks earlier records.
  [[nodiscard]] std::optional<Instant> end_of_all_guests() const;

  // Whether no guest lacks records before that, be they shown or not.
  [[nodiscard]] bool has_records_until(Instant until) const;

  [[nodiscard]] bool withholds_manifest() const;
  // The next publishing replaces the manifest even with one that shows less.
  void write_off_what_is_lost();

  // What to publish in place of `saved_until` if segments are lost: it stops before any packet whose fate went with
  // them. It reads all the tapes.
  [[nodiscard]] Instant whole_until(Instant saved_until) const;

  // Shows everything before `saved_until`. Add first every segment that this watermark rests on, those with the fates
  // of its packets included. Returns how much is now shown: less only if segments are missing. It never goes back,
  // nor past the end of the run. The records that it rests on are on disk by then.
  Instant publish(Instant saved_until);

  // The run reached its end, and every worker's last segment has been added. Shows the rest, with those of the guests'
  // files that are chosen for the folder. Throws DamagedRecords if segments are missing.
  void finish(Instant end, const FileSupply& supply = {});

  // After finish: a sentence for each of the guests' files that could not be had, or that the file system cannot hold.
  [[nodiscard]] const std::vector<std::string>& missing_files() const;

  // Another's sync of the tapes has failed. Linux tells that only once, so no later manifest may call them synced, and
  // all that would write one throws `failure`.
  void note_failed_sync(std::exception_ptr failure);

  // Flushes all to disk. Call it last, whether or not the run reached its end.
  void close();

  [[nodiscard]] WriterMark mark() const;
  [[nodiscard]] const RecordsManifest& manifest() const;
  [[nodiscard]] Instant shown_until() const;

  // Of what is shown.
  [[nodiscard]] Totals totals() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace simclock::records
