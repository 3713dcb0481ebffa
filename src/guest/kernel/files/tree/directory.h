#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "guest/kernel/files/tree/node.h"
#include "guest/kernel/files/tree/node_file.h"

namespace simclock::kernel {

struct DirectoryEntry {
  static constexpr uint64_t kFirstPosition = 2;  // After "." and "..".
  static constexpr uint64_t kPastFixedNames = uint64_t{1} << 30;

  std::string name;
  uint32_t type = 0;
  uint64_t inode = 0;
  // Its place in a listing, which programs keep and come back to. So it may not depend on names that come and go.
  // In /proc and /sys it is left at 0, and follows from a name's number.
  uint64_t position = 0;
};

class Directory : public Node {
 public:
  using Node::Node;

  // Neither knows of "." and "..". What /proc holds depends on who asks.
  virtual Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) = 0;
  virtual Result<std::vector<DirectoryEntry>> list(const Process& asker) = 0;

  void describe(struct stat& status) const override;
  Result<std::shared_ptr<File>> open(Process& process, int flags) override;

  // For something in this folder that the guest did not make. Its inode number follows from its name, so it is the same
  // on every host, in whatever order files are looked at.
  [[nodiscard]] uint64_t inode_for(std::string_view name) const;
  [[nodiscard]] NodeInfo info_for(std::string_view name, uint32_t mode) const;
};

class OpenDirectory final : public SeekableFile {
 public:
  using SeekableFile::SeekableFile;

  Result<size_t> read_at(Thread&, UserBuffer&, uint64_t) override { return Errno{EISDIR}; }
  Result<int64_t> seek(int64_t offset, int whence) override;

  // getdents64 has an entry's type before its name, and getdents after it.
  enum class Layout : uint8_t { kTypeFirst, kTypeLast };
  Result<size_t> read_entries(const Process& asker, UserBuffer& buffer, Layout layout);

 private:
  Status take_listing(const Process& asker);

  std::vector<DirectoryEntry> listing_;  // By position, as at the first read since the last seek.
};

}  // namespace simclock::kernel
