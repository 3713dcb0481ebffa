#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <stdexcept>

#include "cluster/coordinator/gathering/log_progress.h"
#include "cluster/coordinator/gathering/log_sources.h"
#include "cluster/coordinator/gathering/sighting_comparison.h"
#include "cluster/protocol/protocol_io.h"
#include "cluster/results/bookmark.h"
#include "cluster/results/tape_origins.h"
#include "cluster/store/setup.h"
#include "cluster/transport/address_book.h"
#include "records/store/block_index.h"
#include "records/store/guest_files.h"
#include "records/store/results_writer.h"

namespace simclock::cluster {

// A host cannot give a sound copy of a log.
class LogUnavailable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Its copy may well be sound.
class OutOfReach : public LogUnavailable {
 public:
  using LogUnavailable::LogUnavailable;
};

struct Shown {
  Instant until;
  Instant saved_until;
  Instant run_end = kNever;  // As far as is known.
  records::Totals totals;
  std::vector<std::string> missing_files;  // A sentence for each of the guests' files that could not be written.
  bool is_in_folder = true;                // If not, it is only saved, and nothing can be worked out from it here.
  bool is_withheld = false;                // The folder has lost some of what its manifest shows, and has only this.
};

// Brings records from the hosts' logs into the results folder, and checks that what is repeated comes out as before
// and that guests have met one version of their hosts' files.
// Any thread may call it. A difference, like a failure of the folder's disk, throws std::runtime_error.
class RecordGatherer {
 public:
  // Only the build that began the run may use its bookmark.
  RecordGatherer(const std::filesystem::path& folder, const scenario::Scenario& scenario, OtherRuns others = {},
                 bool uses_bookmark = false);

  // Call it before the end is published.
  using FileSource = std::function<records::FileSupply(const Ledger& last)>;
  void take_files_from(FileSource source) { file_source_ = std::move(source); }

  // For a folder on a host, which no user reads and no plan has room for. Call it first. Records are then compared but
  // never shown, and kept as a spare copy of the logs only until the disk has lost an eighth of its room, or they take
  // an eighth of the run's limit.
  void keep_only_spare_copy(const RoomLimits& limits);
  // It goes with the next records or ledger.
  void give_up_spare_copy() { spare_bytes_left_ = -1; }
  // For a run that another coordinates. Call it first. catch_up may then be called again, with later ledgers of the
  // same epoch, and reads only what is new.
  void follow() { follows_ = true; }
  // Call it before catch_up, with the mark of the last gatherer in this folder. No host is asked for that much again.
  void reread_from_folder(FolderLogs::Mark mark) { in_folder_ = std::move(mark); }

  // Why the folder cannot take the records of this history, if it cannot: they would not go on from those that it has.
  // It looks at no later epoch's than that.
  [[nodiscard]] std::optional<std::string> conflict_with(const Ledger& ledger, uint32_t last_epoch = UINT32_MAX) const;
  // Says so if it lacks records that only archives have.
  [[nodiscard]] std::optional<std::string> lack_of_freed_records(const Ledger& ledger) const;
  // Of those whose records it shows. If so, the folder can only be ahead of that ledger or behind it.
  [[nodiscard]] bool has_each_epoch_of(const Ledger& ledger) const;
  // The highest that the folder had records of when it was opened.
  [[nodiscard]] uint32_t last_epoch() const { return found_.tapes.empty() ? 0 : found_.tapes.rbegin()->first.epoch; }

  [[nodiscard]] FolderLogs& logs() { return logs_; }

  // Call it before catch_up. One that keeps only a spare copy then begins at the checkpoint's bookmark, if there is
  // one.
  void pass_over_what_precedes(const History& history);
  // For the ledger's checkpoint, which is new. The ledger's logs must all have been read.
  std::optional<LedgerBookmark> bookmark_for(const Ledger& ledger);

  // Both throw LogUnavailable; catch_up only after it has read all else.
  Gathered gather(const Gather& request, RemoteFiles& remote, const std::stop_token& stop);
  void catch_up(const Ledger& ledger, const AddressBook& address_book, LogSources& sources,
                const std::stop_token& stop);

  // Before a new run starts from time 0 in place of that ledger's. It is then held to all that is left of its logs.
  void recall_remains(const Ledger& ledger, const AddressBook& address_book, LogSources& sources);

  // Binds a study's other runs to the host files that the ledger rests on, or throws if one of them came first. Call it
  // before any host hears of the ledger, which cannot be taken back.
  void settle_host_files(const Ledger& ledger) { host_files_.settle(rests_until(ledger)); }
  [[nodiscard]] bool has_host_files_to_settle(const Ledger& ledger) const {
    return host_files_.has_unsettled(rests_until(ledger));
  }
  // The ledger's logs must all have been read.
  Shown publish(const Ledger& ledger);
  // Call it before that, once it is sure that no host has what the folder has lost. It then shows just what is whole.
  void write_off_what_is_lost();
  // In its place, if nothing says how much was saved. It has the guests' files if every worker had reached the end.
  Shown publish_all_that_is_whole();
  // Call it last.
  void close();
  // After that, for a guest that failed the run by getting stuck: its strace would lack just the calls that say why.
  void add_unsaved_calls(GuestId guest, const std::vector<engine::TracedCall>& calls);
  [[nodiscard]] Shown shown();
  [[nodiscard]] Fingerprints files_read(Instant before) const { return host_files_.files_read(before); }
  [[nodiscard]] Fingerprints answers_given() const { return host_files_.answers_given(); }

 private:
  struct Withheld {
    records::TapeId tape;
    Instant from;
    Bytes segment;
  };

  // What an epoch's records count for.
  struct Bounds {
    Instant final_before;            // In a run that does not repeat, what follows is withheld.
    Instant binding_until = kNever;  // What follows is compared with nothing, since it is abandoned.
    bool is_stored = true;           // Not if the start of its tape was passed over.
  };

  static Instant rests_until(const Ledger& ledger) { return ledger.outcome ? kNever : ledger.final_until(); }
  records::ResultsWriter open_writer();
  void open_without_bookmark();
  void take_up_bookmark(const Ledger& ledger);
  void take_up_sightings(const std::vector<LoggedSightings>& sightings);
  void prepare_to_read(const Ledger& ledger);
  void advance_bookmarks(const Ledger& ledger);
  Shown show(const Ledger& ledger);
  // For all three, the mutex must be held.
  void store(records::TapeId tape, ByteView segment);
  void drop_records_unless_room_for(uint64_t bytes);
  void drop_records();
  [[nodiscard]] Bounds bounds_of(const Ledger& ledger, const EpochLogs& epoch_logs) const;
  void note_takeovers(const Ledger& ledger);
  [[nodiscard]] Instant start_of_tail(const Ledger& ledger) const;
  void index_tapes(records::BlockIndex& index, const records::RecordsManifest& manifest, Instant from,
                   Instant final_until) const;
  void recall_for_repeat(uint32_t epoch, ByteView segment);
  void fail_if(const std::optional<records::Divergence>& difference) const;
  records::SegmentSummary take(records::TapeId tape, ByteView segment, Bounds bounds);
  // One log, as far as it has been read.
  struct Reading {
    const StoredFile& log;
    uint32_t epoch = 0;
    LogParser parser;
    Instant binding_until = kNever;
    bool is_outlined = true;
    std::function<void(uint32_t worker, ByteView segment)> on_segment;
    bool is_tail = false;    // What comes before it is known already.
    std::string home;        // The file that hosts list for it.
    bool is_counted = true;  // In the progress.
  };
  void take_frame(const Reading& reading, const LogFrame& frame, ByteView contents, bool is_strict);
  void reread_start(Reading& reading);
  // Reads on from where the parser stands. `is_strict`: only from a copy that has the log's checksum.
  void read_log(Reading& reading, RemoteFiles& remote, HostId source, bool is_strict, const std::stop_token& stop);
  void read_old_log(Reading reading, RemoteFiles& remote, LogSources& sources, const std::stop_token& stop);
  // Returns what is lost, if anything.
  std::optional<LogUnavailable> read_old_logs(const Ledger& ledger, const AddressBook& address_book,
                                              LogSources& sources, bool are_outlined,
                                              const std::function<void(records::TapeId, ByteView, Bounds)>& use,
                                              const std::stop_token& stop);

  std::filesystem::path folder_;
  const scenario::Scenario& scenario_;
  bool repeatable_;
  mutable std::mutex mutex_;
  Bookmarker bookmarker_;
  std::optional<Bookmark> bookmark_;  // That this command has begun from.
  Instant reach_;                     // Of all the records that it knows of.
  records::ResultsWriter writer_;
  FileSource file_source_ = [](const Ledger&) { return records::FileSupply{}; };
  records::RecordsManifest found_;  // What the folder held when it was opened.
  TapeOrigins origins_;
  FolderLogs logs_;
  LogProgress progress_;
  FolderLogs::Mark in_folder_;
  bool follows_ = false;
  bool has_begun_reading_ = false;
  records::BlockIndex blocks_;
  SightingComparison host_files_;
  // The folder may have records that the hosts' ledger lacks, and readers prefer them to their repeats.
  records::BlockIndex found_blocks_;
  Instant forgotten_until_;  // By both.
  records::BlockIndex recalled_blocks_;
  uint32_t recalled_for_ = 0;  // An epoch.
  // In a run that does not repeat, what follows the last checkpoint may yet be replaced.
  std::deque<Withheld> withheld_;
  Shown shown_;
  uint32_t checkpoints_epoch_ = 0;
  bool lacks_segments_ = false;
  bool finished_ = false;
  // These are for a spare copy.
  uint64_t least_free_bytes_ = 0;
  std::atomic<int64_t> spare_bytes_left_ = INT64_MAX;
  bool has_passed_over_records_ = false;
  std::optional<uint32_t> freed_epoch_;
  std::atomic<bool> has_dropped_records_ = false;
  records::EndingWatch endings_{scenario_.guests.size()};
  std::exception_ptr disk_failure_;  // Linux tells of a failed sync only once, so the last one proves nothing after it.
};

}  // namespace simclock::cluster
