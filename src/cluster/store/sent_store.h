#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/content_id.h"
#include "base/crypto/strong_id.h"

namespace simclock::cluster {

inline constexpr const char* kSentFolder = "sent";

// Relative to a host's folder for a run.
std::string sent_file_name(const ContentId& id);

// Of a run's large files. A run that an earlier release began has none, and goes by their ContentIds alone.
using StrongIds = std::map<ContentId, StrongId>;

// Tells the file that a run began with from one that was crafted to have its ContentId.
class TwinCheck {
 public:
  TwinCheck(const StrongIds& strong_ids, const ContentId& id);

  void add(uint64_t offset, ByteView bytes) { summer_.add(offset, bytes); }
  // Once.
  [[nodiscard]] bool passes() { return expected_.empty() || summer_.finish(size_) == expected_; }

 private:
  StrongId expected_;
  uint64_t size_;
  StrongSummer summer_;
};

// The scenario's large files on one host, each under the name of its contents. Runs share a file by having a hard link
// each, so removing a run's folder frees just what no other run needs, and there is nothing to clean up after a crash.
// Workers check every block that they read, and cut the sums off a file that is damaged. One object checks each file
// once. A file enters only with the run's strong id, so from then on its sums are enough.
// Disk errors throw std::system_error.
class SentStore {
 public:
  // `on_progress` is called for each piece that is checked, and may throw.
  explicit SentStore(
      std::filesystem::path run_folder, std::function<void()> on_progress = [] {})
      : run_folder_(std::move(run_folder)), on_progress_(std::move(on_progress)) {}

  [[nodiscard]] std::filesystem::path path_of(const ContentId& id) const { return run_folder_ / sent_file_name(id); }
  // Goes by its size alone.
  [[nodiscard]] bool seems_to_hold(const ContentId& id) const;
  // From now on it does so for these, wherever it would have read them to see whether they are sound.
  void trust(std::set<ContentId> ids) { trusted_ = std::move(ids); }
  // Both read every byte.
  [[nodiscard]] bool holds(const ContentId& id) const;
  [[nodiscard]] std::vector<ContentId> lacking(std::vector<ContentId> wanted) const;
  // Like `holds`, but it always reads, and makes the parity of a sound file again if that is lost or damaged.
  [[nodiscard]] bool reread(const ContentId& id) const;

  // Takes those that any run in this folder of runs holds. Where `strong_ids_of` a run's folder does not say what its
  // file is, the file's bytes must.
  void borrow(const std::vector<ContentId>& wanted, const StrongIds& strong_ids,
              const std::filesystem::path& runs_folder,
              const std::function<StrongIds(const std::filesystem::path&)>& strong_ids_of) const;
  // Shares another store's file and its parity, unread. False if the file system cannot link the two.
  bool link_from(const SentStore& other, const ContentId& id) const;
  // Keeps what `source` hands over, if that is the file.
  void receive(const ContentId& id, const StrongIds& strong_ids,
               const std::function<void(const OnData&)>& source) const;
  void sync(const std::vector<ContentId>& ids) const;

 private:
  [[nodiscard]] bool read_and_check(const ContentId& id, const OnData& on_data) const;

  std::filesystem::path run_folder_;
  std::function<void()> on_progress_;
  std::set<ContentId> trusted_;
  mutable std::set<ContentId> checked_;
};

}  // namespace simclock::cluster
