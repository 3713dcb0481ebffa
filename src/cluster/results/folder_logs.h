#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/folders.h"
#include "cluster/protocol/sealed_past.h"
#include "cluster/store/log_format.h"
#include "records/store/file_start.h"

namespace simclock::cluster {

// Makes a results folder one more copy of each log, from which hosts can be refilled. The tapes have nearly all of a
// log's bytes, so only its *outline* is kept beside them: the log, less those segments. The ledgers that the folder has
// shown are kept too. All of it goes when the run has ended.
// Any thread may call it. Errors in writing throw std::system_error.
class FolderLogs {
 public:
  // How much of a log has been added, and the outline of that.
  struct Added {
    uint64_t length = 0;
    records::FileStart outline;
    SIMCLOCK_FIELDS(length, outline)
  };
  using Mark = std::map<std::string, Added>;

  // In the results folder.
  static std::string path_of_outline(const std::string& log);

  // The tapes of a run that does not repeat lack what a later epoch has replaced, so its outlines leave nothing out.
  FolderLogs(const std::filesystem::path& results, bool tapes_have_all)
      : results_(results), tapes_have_all_(tapes_have_all) {}

  [[nodiscard]] Mark mark();
  void go_on_from(Mark mark);

  // Takes each log's frames in order, from its first or from the mark. `offset` is the frame's in the log.
  // `is_checked`: the copy that it comes from has the log's checksum. Only then may it replace what is here, which may
  // be the last sound copy.
  void add(const std::string& log, uint64_t offset, const LogFrame& frame, ByteView contents, bool is_checked);
  // Call it before the folder shows what the ledger adds. Returns once that and the outlines are on disk.
  void secure(const Ledger& ledger);
  // For a ledger that only clerks may get. It is not synced, and a failure is passed over.
  void note_proposal(const Ledger& sealed) const;
  void remove_all();

  // It can then give those too, if it has their logs.
  void note_volumes(const Ledger& ledger);
  void forget_volumes_but(const Ledger& ledger);

  // Whether it gives the log with the right checksum. It reads all of it, but only the first time.
  bool holds(const StoredFile& log);
  // Returns false if it lacks some of the bytes. It does not check them.
  bool read(const std::string& log, uint64_t offset, uint64_t length, const std::function<void(ByteView)>& on_chunk);
  // The newest that goes no further than what the folder shows.
  [[nodiscard]] std::optional<Ledger> last_ledger(Instant shown_until) const;
  // The last that was noted, if `earlier` has its past.
  [[nodiscard]] std::optional<Ledger> last_proposal(const Ledger& earlier) const;

 private:
  // The start of a frame.
  struct Place {
    uint64_t in_log = 0;
    uint64_t in_outline = 0;
    std::map<uint32_t, uint64_t> in_tapes;  // By worker.
  };

  [[nodiscard]] std::filesystem::path path_of(const std::string& name) const;
  [[nodiscard]] bool is_in_tape(const LogFrame& frame) const { return tapes_have_all_ && frame.has_segment(); }
  void write(const std::string& name, records::FileStart& written, const LogFrame& frame, ByteView contents,
             bool may_replace);
  bool read_volume(const std::vector<StoredFile>& logs, uint64_t offset, uint64_t length,
                   const std::function<void(ByteView)>& on_chunk);
  Place place_before(const std::string& log, uint64_t offset);

  HeldFolder results_;
  bool tapes_have_all_;
  std::mutex mutex_;
  Mark added_;
  std::set<std::string> begun_;
  std::set<std::filesystem::path> unsynced_;
  std::string ledgers_;
  records::FileStart ledgers_written_;
  PastSealer sealer_;
  std::map<std::string, std::vector<StoredFile>> logs_in_volumes_;
  std::map<std::pair<std::string, uint64_t>, bool> checked_;
  // Where readings have ended. A log is asked for in many parts, and each would else walk it from its start.
  std::map<std::string, std::map<uint64_t, Place>> places_;
};

}  // namespace simclock::cluster
