// Puts the sectors that a power loss has kept into their files, once ext4 has recovered by its own journal.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "guest/vm/init/init.h"

namespace simclock::vm {
namespace {

// A file that the journal does not have stays closed, and its sectors are lost with it.
class RecoveredFile {
 public:
  RecoveredFile(const FileDescriptor& disk, const KeptSectors& first)
      : disk_(first.disk), id_{first.inode, first.generation} {
    file_ = open_by_id(disk, uint64_t{first.generation} << 32 | first.inode, O_WRONLY);
    fstat(file_.get(), &before_);
  }
  RecoveredFile(const RecoveredFile&) = delete;
  RecoveredFile& operator=(const RecoveredFile&) = delete;
  ~RecoveredFile() { futimens(file_.get(), std::array{before_.st_atim, before_.st_mtim}.data()); }

  [[nodiscard]] bool has(const KeptSectors& sectors) const {
    return disk_ == sectors.disk && id_ == std::array{sectors.inode, sectors.generation};
  }
  // False if they are lost after all, as when only a deletion that was lost too had made room for them.
  bool write(uint64_t offset, std::string_view bytes) {
    return file_ && pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) >= 0;
  }

 private:
  uint64_t disk_;
  std::array<uint32_t, 2> id_;
  FileDescriptor file_;
  struct stat before_ {};
};

}  // namespace

FileDescriptor open_by_id(const FileDescriptor& disk, uint64_t id, int flags) {
  constexpr int kByInodeAndGeneration = 1;
  struct {
    unsigned size;
    int type;
    uint64_t id;
  } handle{sizeof id, kByInodeAndGeneration, id};
  return FileDescriptor(open_by_handle_at(disk.get(), reinterpret_cast<file_handle*>(&handle), flags));
}

void write_kept_sectors(const scenario::Guest& guest) {
  std::ifstream kept(kKeptSectorsFile);
  const std::vector<FileDescriptor> disks = mount_bare_disks(guest);
  std::optional<RecoveredFile> file;
  std::string bytes;
  for (KeptSectors sectors; kept.read(reinterpret_cast<char*>(&sectors), sizeof sectors);) {
    bytes.resize(sectors.size);
    kept.read(bytes.data(), std::ssize(bytes));
    if (!file || !file->has(sectors)) {
      file.emplace(disks.at(sectors.disk), sectors);
    }
    file->write(sectors.offset, bytes);
  }
  file.reset();
  sync();
  notify({InitNotice::Kind::kSynced});
}

}  // namespace simclock::vm
