#include "guest/kernel/files/tree/node_file.h"

#include <sys/inotify.h>
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/volume.h"

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/tree/node_extras.h"

namespace simclock::kernel {

NodeFile::NodeFile(std::shared_ptr<Node> node, int flags)
    : File(flags, std::move(node)),
      tellings_at_open_(backing_node()->drive().disk().failures_to_tell.tellings()),
      ways_(backing_node()->volume().second_places.ways) {
  if (!backing_node()->is_folder()) {
    backing_node()->add_open_name(name_);
  }
}

std::shared_ptr<WriteFailures::Listener> NodeFile::listener_of(File* file) {
  auto* open = dynamic_cast<NodeFile*>(file);
  if (open == nullptr) {
    return nullptr;
  }
  if (!open->listener_) {
    open->listener_ = std::make_shared<WriteFailures::Listener>(
        WriteFailures::Listener{open->tellings_at_open_, open->tellings_at_open_});
  }
  return open->listener_;
}

std::string NodeFile::link_text() const {
  backing_node()->volume().second_places.ways = ways_;
  return name_.is_linked() ? backing_node()->shown_path_by(name_) : backing_node()->shown_path();
}

Node* NodeFile::node() {
  backing_node()->volume().second_places.ways = ways_;
  if (name_.is_linked()) {
    backing_node()->place(name_);
  }
  return backing_node().get();
}

Result<size_t> SeekableFile::read(Thread& thread, UserBuffer& buffer) {
  const size_t count = TRY(read_at(thread, buffer, position_));
  position_ += count;
  return count;
}

Result<size_t> SeekableFile::write(Thread& thread, UserBuffer& buffer) {
  const size_t count = TRY(write_at(thread, buffer, position_));
  position_ += count;
  return count;
}

Result<int64_t> SeekableFile::seek(int64_t offset, int whence) {
  struct stat status {};
  describe(status);
  int64_t base = 0;
  switch (whence) {
    case SEEK_SET:
      break;
    case SEEK_CUR:
      base = static_cast<int64_t>(position_);
      break;
    case SEEK_END:
      base = status.st_size;
      break;
    case SEEK_DATA:
    case SEEK_HOLE:
      if (offset < 0 || offset >= status.st_size) {
        return Errno{ENXIO};
      }
      offset = whence == SEEK_DATA ? offset : status.st_size;
      break;
    default:
      return Errno{EINVAL};
  }
  int64_t position = 0;
  if (__builtin_add_overflow(base, offset, &position) || position < 0) {
    return Errno{EINVAL};
  }
  position_ = position;
  return position;
}

}  // namespace simclock::kernel
