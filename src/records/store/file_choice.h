#pragma once

// Which of the guests' files are copied into guests/NAME/files/. It follows from their list and the scenario alone.

#include <map>

#include "records/store/guest_files.h"
#include "scenario/scenario.h"

namespace simclock::records {

// Of all the guests that have no `keep`.
inline constexpr uint64_t kMostBytesCopiedByDefault = uint64_t{1} << 30;

enum class Chosen : uint8_t { kCopied, kLeftByDefault, kLeftByKeep };

// Whether the pattern matches the path, or a folder that leads to it. Its parts are a shell's wildcards, or ** for any
// number of folders.
bool matches_path(std::string_view pattern, std::string_view path);
// The same, but a part also matches the very name that it spells, since a name may have what looks like a wildcard.
bool names_path(std::string_view pattern, std::string_view path);

class FileChoice {
 public:
  // `keeps` has an entry for each guest. It reads the whole list.
  FileChoice(std::filesystem::path results, const RecordsManifest& manifest, std::vector<scenario::Keep> keeps,
             uint64_t most_bytes = kMostBytesCopiedByDefault);

  // As replay_files.
  void replay(const std::function<void(const LeftFile&, Chosen)>& on_file,
              const OnRecordedContents& on_contents = {}) const;
  // Only those that `wants`, and the folders that lead to them.
  void replay_some(const std::function<bool(const LeftFile&, Chosen)>& wants, const OnLeftFile& on_file,
                   const OnRecordedContents& on_contents = {}) const;
  void replay_copied(const OnLeftFile& on_file, const OnRecordedContents& on_contents = {}) const;

  [[nodiscard]] bool copies_all_by_default() const { return !least_left_out_; }

 private:
  using Rank = std::pair<uint64_t, GuestId>;  // By size first.

  [[nodiscard]] bool competes(const LeftFile& file) const;

  std::filesystem::path results_;
  const RecordsManifest& manifest_;
  std::vector<scenario::Keep> keeps_;
  std::optional<Rank> least_left_out_;
  uint64_t copied_of_that_rank_ = 0;
};

std::vector<scenario::Keep> keeps_of(const scenario::Scenario& scenario);

// What the default has left out of one guest's files.
struct LeftOut {
  uint64_t files = 0;
  uint64_t bytes = 0;
  std::vector<std::pair<std::string, uint64_t>> largest;  // A few paths, with their sizes.
};

std::map<GuestId, LeftOut> find_left_out(const FileChoice& choice);

}  // namespace simclock::records
