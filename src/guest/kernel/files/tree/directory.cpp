#include "guest/kernel/files/tree/directory.h"

#include <dirent.h>

#include <algorithm>
#include <charconv>
#include <cstddef>

#include "base/hash.h"
#include "guest/kernel/files/storage/host_path.h"

namespace simclock::kernel {
namespace {

// Fills `record` and gives its length.
size_t encode(const DirectoryEntry& entry, OpenDirectory::Layout layout, dirent64& record) {
  constexpr size_t kHeaderBytes = offsetof(dirent64, d_name);
  const size_t length = (kHeaderBytes + entry.name.size() + 1 + 7) & ~size_t{7};
  const MutableByteView bytes = mutable_bytes_of(record).first(length);
  std::ranges::fill(bytes, 0);
  record.d_ino = entry.inode;
  record.d_off = static_cast<off64_t>(entry.position + 1);
  record.d_reclen = length;
  const bool type_first = layout == OpenDirectory::Layout::kTypeFirst;
  bytes[type_first ? kHeaderBytes - 1 : length - 1] = IFTODT(entry.type);
  std::ranges::copy(entry.name, &bytes[type_first ? kHeaderBytes : kHeaderBytes - 1]);
  return length;
}

}  // namespace

void Directory::describe(struct stat& status) const {
  Node::describe(status);
  if (is_on_disk()) {
    status.st_size = kBlockBytes;
    status.st_blocks = kBlockBytes / S_BLKSIZE;
  }
}

Result<std::shared_ptr<File>> Directory::open(Process& /*process*/, int flags) {
  return std::make_shared<OpenDirectory>(shared_from_this(), flags);
}

uint64_t Directory::inode_for(std::string_view name) const {
  // Above every number that is counted out, and still exact in a double, which is how JavaScript holds one.
  return (hash64(as_view(name), inode()) >> 12) | uint64_t{1} << 52;
}

NodeInfo Directory::info_for(std::string_view name, uint32_t mode) const {
  const Duration time = host_file_time();
  return {volume(), mount(), inode_for(name), {mode, 0, 0, time, time, time}};
}

Result<int64_t> OpenDirectory::seek(int64_t offset, int whence) {
  const int64_t position = TRY(SeekableFile::seek(offset, whence));
  if (offset != 0 || whence != SEEK_CUR) {
    listing_.clear();
  }
  return position;
}

Status OpenDirectory::take_listing(const Process& asker) {
  auto& folder = static_cast<Directory&>(*node());
  if (folder.deleted()) {
    return Errno{ENOENT};
  }
  listing_ = TRY(folder.list(asker));
  uint64_t next_fixed = DirectoryEntry::kFirstPosition;
  for (DirectoryEntry& entry : listing_) {
    if (entry.position == 0) {
      uint32_t number = 0;
      const char* end = entry.name.data() + entry.name.size();
      const bool is_number = std::from_chars(entry.name.data(), end, number) == std::from_chars_result{end, {}};
      entry.position = is_number ? DirectoryEntry::kPastFixedNames + number : next_fixed++;
    }
  }
  std::ranges::sort(listing_, {}, &DirectoryEntry::position);
  const uint64_t above = folder.parent() ? folder.parent()->inode() : folder.inode();
  listing_.insert(listing_.begin(), {{".", S_IFDIR, folder.inode(), 0}, {"..", S_IFDIR, above, 1}});
  return {};
}

Result<size_t> OpenDirectory::read_entries(const Process& asker, UserBuffer& buffer, Layout layout) {
  if (listing_.empty()) {
    TRY(take_listing(asker));
  }
  node()->announce_use(IN_ACCESS);
  size_t written = 0;
  dirent64 record;
  for (auto entry = std::ranges::lower_bound(listing_, position_, {}, &DirectoryEntry::position);
       entry != listing_.end(); ++entry) {
    const size_t length = encode(*entry, layout, record);
    if (length > buffer.remaining()) {
      return written > 0 ? Result<size_t>(written) : Errno{EINVAL};
    }
    if (!buffer.copy_out(bytes_of(record).first(length))) {
      return written > 0 ? Result<size_t>(written) : Errno{EFAULT};
    }
    written += length;
    position_ = record.d_off;
  }
  return written;
}

}  // namespace simclock::kernel
