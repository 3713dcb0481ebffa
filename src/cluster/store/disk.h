#pragma once

#include <compare>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace simclock::cluster {

// Files are read and sent in pieces of this size.
inline constexpr size_t kChunkBytes = 256 << 10;

// Changes whenever a file is written to or replaced.
struct FileStamp {
  uint64_t inode = 0;
  uint64_t size = 0;
  int64_t changed_ns = 0;

  auto operator<=>(const FileStamp&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

// Nothing unless it is a regular file.
std::optional<FileStamp> stamp_of(const std::filesystem::path& file);

// Empty if it cannot be read.
std::string read_if_there(const std::filesystem::path& file);

// Hands over `length` bytes from `offset` in chunks. Returns false if the file cannot give them all.
bool read_range(const std::filesystem::path& file, uint64_t offset, uint64_t length,
                const std::function<void(ByteView)>& on_chunk);

// As many of those bytes as the file has.
std::string read_part(const std::filesystem::path& file, uint64_t offset, uint64_t length);

// Of a whole file, and remembered for as long as its stamp stays the same. 0 if it cannot be read.
uint64_t fingerprint_of(const std::filesystem::path& file);

// Like sync_path. After a failure Linux keeps showing what it could not write, and the next sync succeeds, so this
// drops the file from memory before it throws.
void sync_or_forget(const std::filesystem::path& path);

// `folder / name`. Throws std::invalid_argument if that could lie outside the folder.
std::filesystem::path path_inside(const std::filesystem::path& folder, const std::string& name);

}  // namespace simclock::cluster
