#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/folders.h"
#include "cluster/results/documents.h"

namespace simclock::cluster {

// Throws InputError if the path is too long for a new run.
void require_room_below(const std::filesystem::path& results);

// The coordinator's own files in a results folder. Records and guests' output are the archive's.
class ResultsFolder {
 public:
  explicit ResultsFolder(const std::filesystem::path& path) : as_given_(path), path_(without_dots(path)) {}
  ResultsFolder(const ResultsFolder&) = delete;
  // Removes the folders that lock() made, if nothing has been put in them.
  ~ResultsFolder();

  // Makes the folder if need be, and keeps other commands from writing to it while this object lives. It writes again
  // what an earlier command's failed sync has left only in memory.
  // Throws InputError if that cannot be done.
  void lock();
  // The same for a command whose run has begun, so that a failure is no refusal of its input.
  void lock_again();

  // The first name in the folder that a run would write, if any is there. That of the agents' data comes last, and
  // counts only if they have stored something.
  [[nodiscard]] std::optional<std::string> occupied_name() const;
  // Whether its run was stopped before it had any records, and all in it that bears a run's names is of that run. A
  // cluster's hosts may know better.
  [[nodiscard]] bool holds_false_start() const;
  // Takes back what a run that never started has written.
  void remove_run();
  void remove_hosts() const;

  // Once the folder is locked, this and all else throw std::runtime_error if it has been moved or removed.
  [[nodiscard]] const std::filesystem::path& path() const { return held_ ? held_->path() : path_; }
  [[nodiscard]] std::optional<Summary> summary() const;
  [[nodiscard]] std::vector<HostEntry> hosts() const;
  // Empty if it is absent or damaged.
  [[nodiscard]] Usage usage() const;
  // Up to `bytes` from the end of progress.jsonl, in whole lines. More, if those hold none.
  [[nodiscard]] std::vector<ProgressLine> recent_progress(uint64_t bytes) const;
  [[nodiscard]] ProgressLine last_progress() const;
  // The sum over the lines of progress.jsonl up to that moment.
  [[nodiscard]] WallTimeUse wall_time_until(double wall_seconds) const;

  // Keeps room for the last summary, so that a full disk can still be reported. Throws std::system_error if there is
  // none.
  void reserve_space() const;
  void release_reserve() const;

  // Readers see the old file or the new one. For the summary, that holds after a power loss too, and the
  // others are synced before one that does not say "running".
  void write(Summary summary) const;
  void write(const std::vector<HostEntry>& hosts) const;
  void write(const Usage& usage) const;
  // Takes out of progress.jsonl the lines that a crash or a power loss has spoilt.
  void mend_progress() const;
  void append(const ProgressLine& line);

 private:
  void take_lock();

  std::filesystem::path as_given_;
  std::filesystem::path path_;
  std::optional<LockedFolder> locked_;
  std::optional<HeldFolder> held_;
  bool has_mended_progress_ = false;
};

}  // namespace simclock::cluster
