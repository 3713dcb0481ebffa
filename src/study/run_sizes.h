#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

namespace simclock::study {

// On all of a run's hosts together.
struct Room {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;

  Room& operator+=(const Room& other);
  // Neither goes below 0.
  Room& operator-=(const Room& other);
  [[nodiscard]] bool holds(const Room& other) const {
    return memory_bytes >= other.memory_bytes && disk_bytes >= other.disk_bytes;
  }
};

Room most_of(const Room& one, const Room& other);
Room least_of(const Room& one, const Room& other);

// How much room a study books for each run: as much as its runs have been measured to take.
class RunSizes {
 public:
  // Until a run has been measured.
  static Room guess_for(uint64_t guests);

  explicit RunSizes(uint64_t guests) : guess_(guess_for(guests)) {}

  [[nodiscard]] Room of(const std::filesystem::path& results) const;
  void note_ended(const std::filesystem::path& results);
  // That run then gets at least twice as much of what it lacked.
  void note_shortage(const std::filesystem::path& results, bool is_of_memory);

 private:
  Room guess_;
  Room measured_;
  std::map<std::filesystem::path, Room> enlarged_;
};

}  // namespace simclock::study
