#pragma once

// A study is many runs of one scenario, each in an ordinary results folder inside the study's.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "study/axis.h"

namespace simclock::study {

inline constexpr const char* kStudyFile = "study.json";
// It is there while something keeps a study from passing that none of its runs shows, and says what.
inline constexpr const char* kDoubtFile = "doubt.txt";
// The names of the files near the checkers, as of the last judging.
inline constexpr const char* kWatchedFile = ".watched-files";

// The past that some runs have in common. It is run once, from the scenario of the first.
struct WarmUp {
  int64_t until_ns = 0;
  std::vector<Point> points;
  // It ends no later than so long after each of these cues, which a first run must find.
  std::map<uint32_t, int64_t> after_cues_ns;
};

// Where and how one command wanted its runs to go. None of it changes a result.
struct Batch {
  std::vector<Point> points;
  std::vector<std::string> host_arguments;
  uint64_t guests = 0;
  uint32_t local_hosts = 1;
  uint32_t cores = 0;
  uint32_t jobs = 0;
  std::string cluster_file;
  bool needs_whole_cluster = false;
};

// study.json: all that is needed to go on with the study, or to add to it.
struct Study {
  // Nothing if the folder holds no study. Throws InputError if its file is damaged.
  static std::optional<Study> read(const std::filesystem::path& folder);
  void write(const std::filesystem::path& folder) const;

  // Takes in the runs that an earlier command left in the folder. Throws InputError if they are of another experiment,
  // if one of them is asked for again, or if the study would replace a file that is not its own.
  void join(const std::filesystem::path& folder);

  // A study for each command that some of `wanted` were last asked for by, with just those points and its flags. There
  // is at least one.
  [[nodiscard]] std::vector<Study> by_command(std::vector<Point> wanted) const;

  [[nodiscard]] std::string name_of(const Point& point) const { return folder_name(keys, point, names_may_clash); }
  [[nodiscard]] std::string name_of(const WarmUp& warm_up) const;
  // If the scenario's file is gone, and there is one in the same place as seen from `folder`, they were moved together.
  // Whether that is the same scenario is for the InputBook to say.
  void follow_move(const std::filesystem::path& folder);
  // If the folder that it was begun in is gone, no path goes on leading through that.
  void leave_lost_working_folder();
  // So that the flag means the same from any folder.
  [[nodiscard]] std::string with_whole_path(const std::string& flag) const;
  [[nodiscard]] bool has_begun_in(const std::filesystem::path& folder) const;
  // What that point's run carries, so that no other is taken for it.
  [[nodiscard]] std::string mark_of(const Point& point) const { return id.empty() ? "" : id + '/' + name_of(point); }
  [[nodiscard]] bool has_made(const Point& point, const std::string& mark) const { return mark == mark_of(point); }
  // Such as "vars.timeout=500 seed=3", or "seed 3".
  [[nodiscard]] std::string describe(const Point& point) const;
  // Those of `run` that set its values.
  [[nodiscard]] std::vector<std::string> flags_for(const Point& point) const;
  [[nodiscard]] bool goes_on_from_a_state() const;
  [[nodiscard]] bool varies_only_the_seed() const { return keys.size() == 1 && keys.front() == kSeedKey; }

  std::string id;  // Releases up to 0.13.0 wrote none.
  std::string build;
  std::string working_folder;
  std::vector<std::string> arguments;           // Of `run`, for every run: the scenario's file, and the next.
  std::vector<std::string> scenario_arguments;  // Those that change a result.
  std::string scenario_file;
  std::string way_to_scenario;  // From the study's folder. Releases up to 0.5.0 wrote none.
  std::vector<std::string> keys;
  std::vector<std::string> metrics;
  std::vector<Point> points;
  std::vector<WarmUp> warm_ups;
  int64_t epoch_seconds = 0;              // Of its first run, for what guests see of hosts' files.
  std::set<std::string> checker_folders;  // Where its checks' commands run, and where the files that they name lie.
  bool names_may_clash = false;           // It is from a release up to 0.3.0.
  // It gains the time of the runs after the first failure. It is off because how often a check fails is a result too.
  // Turn it on to hunt for one. `resume` does not keep it. See journal/decisions/verdict/verdicts.md.
  bool stops_on_failure = false;

  std::vector<Batch> earlier_batches;

  // For the runs that are in none of those.
  std::vector<std::string> host_arguments;  // The other flags of `run`.
  uint64_t guests = 0;
  uint32_t local_hosts = 1;
  uint32_t cores = 0;                // Of each host; 0 if not given.
  uint32_t jobs = 0;                 // The most runs at once; 0 if not given.
  std::string cluster_file;          // Empty for local agents.
  bool needs_whole_cluster = false;  // It pins guests to hosts, or is to be spread over all.
};

std::string draw_study_id();

inline constexpr const char* kOfAnotherStudy =
    "its folder holds a run that this study did not make there; remove the folder, and `resume`";

// Beside a run's results folder.
inline std::filesystem::path log_of(std::filesystem::path results) { return results += ".log"; }
inline std::filesystem::path cluster_file_of(std::filesystem::path results) { return results += ".cluster.yaml"; }

}  // namespace simclock::study
