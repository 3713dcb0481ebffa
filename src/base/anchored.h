#pragma once

// A folder can be moved, and another put at its path, between any check and the call that relies on it. So while a
// HeldFolder lives, this process reaches what is below its path through the open folder. FileDescriptor::open does so,
// and the functions here; their messages still give the path as it was written.

#include <cstdint>
#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"

namespace simclock::anchored {

// For as long as anyone else keeps `folder`.
void add(const std::filesystem::path& path, const std::shared_ptr<const FileDescriptor>& folder);

// What to give a system call in place of a path. It means nothing to another process.
class Path {
 public:
  explicit Path(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get() const { return path_; }
  [[nodiscard]] const char* c_str() const { return path_.c_str(); }

 private:
  std::shared_ptr<const FileDescriptor> folder_;
  std::filesystem::path path_;
};

// One that only its owner can enter. If it is there already, it keeps its mode.
void create_private_directory(const std::filesystem::path& path);

// As in std::filesystem.
bool create_directories(const std::filesystem::path& path);
void rename(const std::filesystem::path& from, const std::filesystem::path& to);
void copy_file(const std::filesystem::path& from, const std::filesystem::path& to);
void resize_file(const std::filesystem::path& path, uint64_t size);
void remove(const std::filesystem::path& path);
// As far as it can.
void remove_all(const std::filesystem::path& path);

}  // namespace simclock::anchored
