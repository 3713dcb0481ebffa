#pragma once

#include <stdexcept>

namespace simclock::records {

// Records are cut short, corrupt, missing, or of a later format than this release knows.
class DamagedRecords : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void require(bool holds, const char* damage) {
  if (!holds) [[unlikely]] {
    throw DamagedRecords(damage);
  }
}

}  // namespace simclock::records
