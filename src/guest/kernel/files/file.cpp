#include "guest/kernel/files/file.h"

#include <sys/inotify.h>
#include <sys/sysmacros.h>
#include "guest/kernel/core/process.h"
#include "guest/kernel/files/signal_owner.h"
#include "guest/kernel/files/tree/node.h"
#include "guest/kernel/files/tree/node_extras.h"

namespace simclock::kernel {

File::File(int flags, std::shared_ptr<Node> backing_node) : status_flags(flags) {
  if (backing_node) {
    set_backing_node(std::move(backing_node));
  }
}

File::~File() {
  waiters.notify(kFileGone);
  if (!backing_node_) {
    return;
  }
  if (!path_only()) {
    if (NodeExtras* extras = backing_node_->extras_if_any()) {
      extras->record_locks.release({.file = this});
      extras->whole_file_locks.release({.file = this});
    }
    backing_node_->announce_use(open_for_writing() ? IN_CLOSE_WRITE : IN_CLOSE_NOWRITE);
  }
  backing_node_->count_open_file(-1);
}

void File::set_backing_node(std::shared_ptr<Node> node) {
  backing_node_ = std::move(node);
  backing_node_->count_open_file(1);
}

void File::describe(struct stat& status) const {
  if (backing_node_) {
    backing_node_->describe(status);
    return;
  }
  const InodeFacts own = inode_facts();
  status.st_dev = makedev(facts_of(own.mount).major, facts_of(own.mount).minor);
  status.st_ino = own.inode;
  status.st_mode = own.mode;
  status.st_nlink = 1;
  status.st_uid = own.uid;
  status.st_gid = own.gid;
  status.st_blksize = kBlockBytes;
}

// An eventfd and its like ignore a seek, where pipes, sockets and terminals refuse it.
Result<int64_t> File::seek(int64_t /*offset*/, int /*whence*/) {
  const Mount mount = backing_node_ ? backing_node_->mount() : inode_facts().mount;
  return mount == Mount::kAnonymous ? Result<int64_t>(0) : Errno{ESPIPE};
}

void File::on_close(const Process& process) {
  if (backing_node_ && backing_node_->extras_if_any() != nullptr && !path_only()) {
    backing_node_->extras().record_locks.release({.pid = process.pid});
  }
}

}  // namespace simclock::kernel
