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

// The bookmarks of one results folder. Any thread may call `note`, and one at a time the rest.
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

 private:
  using Answer = std::tuple<uint32_t, guest::Sighting::Kind, std::string, std::string>;  // Its epoch comes first.

  [[nodiscard]] std::filesystem::path path() const;
  std::vector<LoggedSightings> settle_sightings(Instant reach, const BindingUntil& binding_until);
  void store(const Bookmark& bookmark);

  HeldFolder results_;
  std::mutex mutex_;
  std::map<Answer, std::pair<Instant, HostId>> first_given_;
  std::optional<Bookmark> draft_;
  records::FileStarts synced_;
  WallTime rests_until_;
};

}  // namespace simclock::cluster
