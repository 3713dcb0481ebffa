#pragma once

// A *bookmark* holds all that a coordinator had worked out from the records at one moment, so that `resume` reads only
// what follows. It is written once a checkpoint has passed all those records, since nothing is ever compared with them
// after that. It only saves time: one that is missing, damaged or of no use is passed over.

#include <mutex>

#include "cluster/results/folder_logs.h"
#include "records/store/results_writer.h"

namespace simclock::cluster {

struct Bookmark {
  Instant reach;  // None of its records is later.
  records::WriterMark writer;
  FolderLogs::Mark logs;
  std::vector<LoggedSightings> sightings;  // Those of that much of the logs which bind the run.

  [[nodiscard]] records::FileStarts files() const;
  SIMCLOCK_FIELDS(reach, writer, logs, sightings)
};

// The bookmarks of one results folder. Any thread may call `note` and `pack_sightings`, and one at a time the rest.
class Bookmarker {
 public:
  // By an epoch's number: from where its records are abandoned.
  using BindingUntil = std::function<Instant(uint32_t epoch)>;

  explicit Bookmarker(const std::filesystem::path& results) : results_(results) {}

  // The folder's bookmark, unless its files are found to differ from it. It reads them all.
  std::optional<Bookmark> load();

  // Takes all that the logs hold, or that the loaded bookmark does with an epoch of 0.
  void note(uint32_t epoch, const LoggedSightings& logged);
  // Call it after each showing. `final_until` is the checkpoint, or what is shown if that is less. `draft` gives the
  // present state, less its sightings.
  void advance(Instant final_until, const BindingUntil& binding_until, const std::function<Bookmark()>& draft);
  void remove();

  // As in a LedgerBookmark: all that bind the run from before `checkpoint`, unless they are too many for that.
  // `final_until` is of an earlier ledger, which is committed.
  std::optional<std::string> pack_sightings(Instant checkpoint, Instant final_until, const BindingUntil& binding_until);
  static std::vector<LoggedSightings> unpack_sightings(const std::string& packed);

 private:
  using Answer = std::tuple<uint32_t, guest::Sighting::Kind, std::string, std::string>;  // Its epoch comes first.

  [[nodiscard]] std::filesystem::path path() const;
  // For both, the mutex must be held.
  void settle_sightings(Instant reach, const BindingUntil& binding_until);
  // Those that are settled, and the others from before `until` that bind.
  [[nodiscard]] std::vector<LoggedSightings> sightings_before(Instant until, const BindingUntil& binding_until) const;
  void store(const Bookmark& bookmark);

  HeldFolder results_;
  std::mutex mutex_;
  std::map<Answer, std::pair<Instant, HostId>> first_given_;
  bool has_too_many_to_pack_ = false;
  std::optional<Bookmark> draft_;
  records::FileStarts synced_;
  WallTime rests_until_;
};

}  // namespace simclock::cluster
