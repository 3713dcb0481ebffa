#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::devices {

// Tells the records of each `set` event that makes one of a guest's disks worse, and of the first request that meets
// it. A cache can hide a slow disk entirely, and the run must then say so.
class DiskFaultWatch {
 public:
  enum Use : uint8_t { kTransfer = 1, kFlush = 2, kRoom = 4 };

  DiskFaultWatch(const scenario::Guest& guest, std::function<void(std::string_view)> note)
      : settings_(guest.first_settings()), note_(std::move(note)) {}

  // For a kSet or a kUnset, just after its outcome has been noted. `settings` are those from then on.
  void follow(const scenario::GuestEvent& event, const scenario::GuestSettings& settings);
  void meet(size_t disk, Use use) {
    if (!unmet_.empty()) [[unlikely]] {
      note_meeting(disk, use);
    }
  }

 private:
  struct Fault {
    uint32_t number;  // Among the guest's.
    uint32_t change;  // In Scenario::changes.
    size_t disk;
    scenario::Disk before;
    uint8_t uses;  // Those that it makes worse.
  };

  void note_meeting(size_t disk, Use use);

  scenario::GuestSettings settings_;
  std::function<void(std::string_view)> note_;
  std::vector<Fault> unmet_;
  uint32_t faults_ = 0;
};

}  // namespace simclock::devices
