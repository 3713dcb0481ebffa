#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/fields.h"

namespace simclock::records {

// What has been written so far to a file that only grows. It is a CRC, since a later command can extend one of those
// without the bytes.
struct FileStart {
  uint64_t length = 0;
  uint32_t crc = 0;

  void add(ByteView bytes);
  // Reads that much of the file. False also if it cannot.
  [[nodiscard]] bool is_in(const std::filesystem::path& file) const;

  bool operator==(const FileStart&) const = default;
  SIMCLOCK_FIELDS(length, crc)
};

// By each file's path in a results folder.
using FileStarts = std::map<std::string, FileStart>;

}  // namespace simclock::records
