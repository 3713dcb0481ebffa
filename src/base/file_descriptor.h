#pragma once

#include <filesystem>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace simclock {

// Owns one of the host's descriptors. Failures throw std::system_error.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int number) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor();

  // Adds O_CLOEXEC.
  static FileDescriptor open(const std::filesystem::path& path, int flags, unsigned mode = 0644);

  [[nodiscard]] int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

  void seek(uint64_t offset) const;
  void write_all(ByteView bytes) const;
  // Fills `bytes`, stopping short only at the end of the input.
  [[nodiscard]] size_t read_fully(MutableByteView bytes) const;

 private:
  int number_ = -1;
};

class DescriptorSink final : public ByteSink {
 public:
  explicit DescriptorSink(FileDescriptor file) : file_(std::move(file)) {}
  void write(ByteView bytes) override { file_.write_all(bytes); }

 private:
  FileDescriptor file_;
};

struct HostPipe {
  HostPipe();

  FileDescriptor reader;
  FileDescriptor writer;
};

std::string read_file(const std::filesystem::path& path);

// Readers see the old contents or all of the new ones. A crash may leave neither.
void replace_file(const std::filesystem::path& path, ByteView contents);

// After a crash the file holds its old contents or all of the new ones.
void write_file_durably(const std::filesystem::path& path, ByteView contents);
void write_file_durably_with_mode(const std::filesystem::path& path, ByteView contents, unsigned mode);

// Gives a file a second name, or makes a copy where the file system has no hard links. Returns whether it linked.
bool share_file(const std::filesystem::path& file, const std::filesystem::path& as);

// Call it before changing a file in place. If that has other hard links, it is replaced with a copy, so that they keep
// what they have. A file that is missing stays so.
void detach_from_hard_links(const std::filesystem::path& path);

// Flushes a file's contents, or a folder's entries, to disk.
void sync_path(const std::filesystem::path& path);

// Lets this process open as many as it may.
void raise_descriptor_limit();

}  // namespace simclock
