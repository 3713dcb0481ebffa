#pragma once

// inputs.json: what a study's runs have read. Each run enters what it reads, and is refused if an earlier one found
// something else there, so that one table holds one experiment.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/crypto/keyed_sum.h"
#include "scenario/document/input_log.h"

namespace simclock::study {

inline constexpr const char* kInputsFile = "inputs.json";
// Follows a file's name, in the reason of a run that has failed over it.
inline constexpr const char* kOtherVersion = "is not as the study's other runs found it";

struct Study;

struct Inputs {
  using Hashes = std::map<std::string, uint64_t>;

  // Drawn for each study, so that no input can have been crafted to share a hash with another. It is that of `files`,
  // `places`, `meanings`, `links` and `images`. All zeros if there are none yet.
  KeyedSum::Key key{};
  // By path; relative to the scenario's folder where the scenario gives it so, since the two may be moved together.
  // The scenario itself has an empty one.
  Hashes files;
  // The relative ones again, by whole path, which a scenario may have written and another spelling of its folder hides.
  Hashes places;
  // The programs and libraries that guests take from their hosts.
  Hashes of_hosts;
  // How those hosts' CPUs and libraries behave.
  Hashes traits;
  // All that guests have been told about their hosts' files, as cluster::OtherRuns takes it.
  Hashes sightings;
  // Which files the scenario's names stood for.
  Hashes meanings;
  // Where the symbolic links lead that are sent as links. Their paths are as those of `files`.
  Hashes links;
  // By such a path, a zero byte, and the image's name there.
  Hashes images;
};

class InputBook {
 public:
  InputBook(std::filesystem::path study_folder, std::filesystem::path scenario_file);

  // With the files and folders as they are now.
  [[nodiscard]] Inputs describe(const scenario::InputsRead& read, Inputs::Hashes of_hosts,
                                Inputs::Hashes traits = {}) const;

  // Adds them all, or returns the path of one that was found otherwise before. Throws InputError for other traits or
  // meanings.
  [[nodiscard]] std::optional<std::filesystem::path> enter(const Inputs& inputs) const;

  // As `enter`, but it adds nothing. It takes what runs would read now from `next`, until that has none left, or all
  // that the scenario has ever read has been seen.
  [[nodiscard]] std::optional<std::filesystem::path> compare(const std::function<std::optional<Inputs>()>& next) const;

  // Throws if `PATH` now leads to another program of a check than it did in the earlier runs.
  void require_same_checkers() const;

  // The file of a sighting that was entered otherwise.
  [[nodiscard]] std::optional<std::filesystem::path> find_other_version(const Inputs::Hashes& sightings) const;

  // One that is no longer as it was entered. Hosts' files are looked at if this machine is the host.
  [[nodiscard]] std::optional<std::filesystem::path> find_changed(bool is_host) const;

  // A file, link or folder that guests have met, and that no host has as it was. Throws if no host can be asked.
  [[nodiscard]] std::optional<std::filesystem::path> find_changed_on_hosts(const Study& study) const;

 private:
  // A library that guests have looked up, and that this machine's loader would now find elsewhere.
  [[nodiscard]] std::optional<std::filesystem::path> find_other_library() const;
  [[nodiscard]] std::optional<std::filesystem::path> find_disagreement(const Inputs& known, const Inputs& inputs) const;
  [[nodiscard]] Inputs read() const;
  [[nodiscard]] std::string key_of(const std::filesystem::path& path) const;
  [[nodiscard]] std::filesystem::path path_of(const std::string& key) const;
  [[nodiscard]] uint64_t hash_of(const std::filesystem::path& path, const KeyedSum::Key& secret) const;

  std::filesystem::path folder_;
  std::filesystem::path scenario_file_;
};

}  // namespace simclock::study
