#pragma once

// Where a disk's faults strike, in both kinds of guest. A VM's init includes this too.

#include <fnmatch.h>

#include <algorithm>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/random.h"
#include "scenario/scenario.h"

namespace simclock::guest {

// Which unsynced sectors one power loss keeps, under `disk: {crash: torn}`. Each has an even chance of its own.
class Tear {
 public:
  static constexpr uint64_t kSectorBytes = 512;

  Tear(uint64_t fault_seed, const std::string& guest, Instant at)
      : key_(Random(fault_seed, "tear " + guest + " " + std::to_string(to_ns(at))).next()) {}

  // For something that numbers its own sectors.
  [[nodiscard]] Tear of(uint64_t file) const { return Tear(mix64(key_ ^ mix64(file))); }
  [[nodiscard]] bool keeps(uint64_t sector) const { return (mix64(key_ + mix64(sector)) & 1) != 0; }

 private:
  explicit Tear(uint64_t key) : key_(key) {}

  uint64_t key_;
};

// A guest's files, as a `corrupt` event sees them. A relative path starts from the working folder.
class CorruptibleFiles {
 public:
  struct Run {
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  struct Data {
    std::pair<uint64_t, uint64_t> file;  // The same for all its names.
    std::vector<Run> runs;
  };

  // Flips the event's bits, each at an even chance among all that the matching files hold. A file that matches by
  // several names goes by the first.
  void corrupt(const scenario::Corruption& corruption, const std::string& guest) {
    struct Place {
      uint64_t first_bit;
      const std::string* path;
      uint64_t offset;
    };
    const std::vector<std::string> paths = matching(corruption.files);
    std::vector<Place> places;
    std::set<std::pair<uint64_t, uint64_t>> files;
    uint64_t bits = 0;
    for (const std::string& path : paths) {
      const Data data = data_in(path);
      if (data.runs.empty() || !files.insert(data.file).second) {
        continue;
      }
      for (const Run& run : data.runs) {
        places.push_back({std::exchange(bits, bits + 8 * run.length), &path, run.offset});
      }
    }
    Random random(corruption.seed, guest);
    std::set<uint64_t> drawn;
    while (drawn.size() < std::min<uint64_t>(corruption.bits, bits)) {
      drawn.insert(random.below(bits));
    }
    for (const uint64_t bit : drawn) {
      const Place& place = *std::prev(std::ranges::upper_bound(places, bit, {}, &Place::first_bit));
      flip(*place.path, 8 * place.offset + (bit - place.first_bit));
    }
  }

 protected:
  ~CorruptibleFiles() = default;

 private:
  // Empty unless it is a folder.
  virtual std::vector<std::string> names_in(const std::string& path) = 0;
  // All but its holes. Empty unless it is a regular file on the disk.
  virtual Data data_in(const std::string& path) = 0;
  // `bit` is counted from the lowest of the file's first byte.
  virtual void flip(const std::string& path, uint64_t bit) = 0;

  // As a shell expands it. Some may not exist.
  std::vector<std::string> matching(std::string_view pattern) {
    std::vector<std::string> paths{pattern.starts_with('/') ? "/" : ""};
    while (pattern.find_first_not_of('/') != std::string_view::npos) {
      pattern.remove_prefix(pattern.find_first_not_of('/'));
      const std::string part(pattern.substr(0, pattern.find('/')));
      pattern.remove_prefix(part.size());
      const bool is_plain = part.find_first_of("*?[\\") == std::string::npos;
      for (const std::string& folder : std::exchange(paths, {})) {
        for (const std::string& name : is_plain ? std::vector{part} : names_in(folder + ".")) {
          if (is_plain || fnmatch(part.c_str(), name.c_str(), FNM_PERIOD) == 0) {
            paths.push_back(folder + name + (pattern.empty() ? "" : "/"));
          }
        }
      }
    }
    std::ranges::sort(paths);
    return paths;
  }
};

}  // namespace simclock::guest
