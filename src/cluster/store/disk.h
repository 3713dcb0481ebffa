#pragma once

// An error is never taken for a file that is absent or empty: what is not said to be tolerated throws
// std::system_error. Every wait for the disk is a DiskWait.

#include <compare>
#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace simclock::cluster {

// Files are read and sent in pieces of this size.
inline constexpr size_t kChunkBytes = 256 << 10;

// Changes whenever a file is written to or replaced, or gains or loses a name.
struct FileStamp {
  uint64_t inode = 0;
  uint64_t size = 0;
  int64_t changed_ns = 0;
  uint64_t names = 0;

  auto operator<=>(const FileStamp&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

// What a host had stored is gone or damaged.
class SpoiltCopy : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Given an errno: whether asking again would give the same answer.
bool is_refusal(int error);

// Whether a disk has failed or filled, or files were taken from it. Another host need not fare the same.
bool is_fault_of_disk(const std::exception& error);

// Nothing if it is absent, or no regular file.
std::optional<FileStamp> stamp_of(const std::filesystem::path& file);

// Of a file or folder. Nothing if it is absent.
std::optional<uint64_t> inode_of(const std::filesystem::path& path);

// Stays the same if the folder is renamed or its machine restarts, but differs for a copy of its files. Never 0.
uint64_t identify_folder(const std::filesystem::path& folder);

// Empty if it is absent.
std::string read_if_there(const std::filesystem::path& file);

// For the system's own files. Empty if it is absent or closed to this user, or its process has ended.
std::string read_if_offered(const std::filesystem::path& file);
// The number after `label` in a file such as /proc/meminfo.
std::optional<uint64_t> number_in(const std::filesystem::path& file, const std::string& label = "");

// Hands over `length` bytes from `offset` in chunks. Returns false if the file is absent or ends before.
bool read_range(const std::filesystem::path& file, uint64_t offset, uint64_t length,
                const std::function<void(ByteView)>& on_chunk);

// The same for a file of which others have copies. It ends where the disk keeps failing to read it, so that it counts
// as damaged and is replaced.
bool read_copy(const std::filesystem::path& file, uint64_t offset, uint64_t length,
               const std::function<void(ByteView)>& on_chunk);

// As many of those bytes as the file has. None if it is closed to this user.
std::string read_part(const std::filesystem::path& file, uint64_t offset, uint64_t length);

// Of a whole file, and remembered for as long as its stamp stays the same. 0 if it is absent or closed to this user.
uint64_t fingerprint_of(const std::filesystem::path& file);

// What a folder holds; nothing if it is absent.
std::vector<std::filesystem::path> list_folder(const std::filesystem::path& folder);

// So that the next reading is of the disk, and not of what Linux remembers.
void drop_from_cache(const std::filesystem::path& file);

// Like sync_path. After a failure Linux keeps showing what it could not write, and the next sync succeeds, so this
// drops the file from memory before it throws.
void sync_or_forget(const std::filesystem::path& path);

// Those that lead from `folder` to `name`. A run's own folder is never made again: if it has gone, that must be
// noticed.
void make_folders_for(std::filesystem::path folder, const std::filesystem::path& name);

// `folder / name`. Throws std::invalid_argument if that could lie outside the folder.
std::filesystem::path path_inside(const std::filesystem::path& folder, const std::string& name);

}  // namespace simclock::cluster
