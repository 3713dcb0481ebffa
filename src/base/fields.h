#pragma once

#include <cstdint>

// Lists the members that base/serialize.h encodes, without the cost of including it.
#define SIMCLOCK_FIELDS(...)         \
  template <class Archive>           \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }

#define SIMCLOCK_NO_FIELDS \
  template <class Archive> \
  void serialize(Archive&) {}

namespace simclock {

// A base of the archive that reads a file, which an earlier release may have written.
struct StoredFormat {
  uint32_t version = 0;
};

// Goes in SIMCLOCK_FIELDS around a member that files have only from a format version on. Older ones leave it as it is.
template <class T>
struct SinceFormat {
  uint32_t version;
  T& member;

  SinceFormat(uint32_t version, T& member) : version(version), member(member) {}

  template <class Archive>
  void serialize(Archive& archive) {
    const auto* stored = dynamic_cast<const StoredFormat*>(&archive);
    if (stored == nullptr || stored->version >= version) {
      archive(member);
    }
  }
};

}  // namespace simclock
