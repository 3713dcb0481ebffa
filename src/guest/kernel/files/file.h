#pragma once

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <csignal>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/core/syscall.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/kernel/files/tree/mount.h"
#include "guest/kernel/files/user_buffer.h"
#include "guest/kernel/files/user_footprint.h"
#include "guest/machine/mappable.h"

namespace simclock::kernel {

class Node;
class Process;
class SignalOwner;
class Socket;

// What fstat says of a file that has no place in the tree.
struct InodeFacts {
  Mount mount = Mount::kAnonymous;
  uint64_t inode = 1;
  uint32_t mode = 0600;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

// Sent to a file's waiters as it is destroyed, so that epoll sets forget it. (Linux's POLLFREE.)
inline constexpr Events kFileGone = 0x4000;

// An open file description. Its destructor is the last close.
class File {
 public:
  explicit File(int flags, std::shared_ptr<Node> backing_node = nullptr);
  virtual ~File();

  // Neither waits. They move what they can and fail with EAGAIN if that is nothing; the caller then waits on `waiters`
  // and goes on as Linux would, so a blocking write ends only when all is written. EPIPE also raises SIGPIPE.
  virtual Result<size_t> read(Thread&, UserBuffer&) { return Errno{EINVAL}; }
  virtual Result<size_t> write(Thread&, UserBuffer&) { return Errno{EINVAL}; }
  // As `write`, for splice and its like. `more` is SPLICE_F_MORE.
  virtual Result<size_t> take_spliced(Thread& thread, UserBuffer& buffer, bool /*more*/) {
    return write(thread, buffer);
  }
  // SO_RCVTIMEO and SO_SNDTIMEO; `direction` is EPOLLIN or EPOLLOUT.
  [[nodiscard]] virtual Duration timeout(Events /*direction*/) const { return kForever; }

  virtual Events poll() { return EPOLLIN | EPOLLOUT | EPOLLRDNORM | EPOLLWRNORM; }
  // Regular files and folders may not join an epoll set.
  [[nodiscard]] virtual bool pollable() const { return true; }

  // FIONBIO, FIOASYNC, FIOCLEX and FIONCLEX never get here.
  virtual SyscallResult ioctl(Thread&, uint32_t /*request*/, uint64_t /*argument*/) { return Errno{ENOTTY}; }
  // For mmap. Checks the access mode. A null value means anonymous memory (/dev/zero).
  virtual Result<std::shared_ptr<machine::Mappable>> mappable(int /*protection*/, bool /*shared*/) {
    return Errno{ENODEV};
  }
  // Where in that an offset of mmap's leads.
  [[nodiscard]] virtual Result<uint64_t> offset_to_map(uint64_t offset) const { return offset; }
  // `status` comes zeroed.
  void describe(struct stat& status) const;
  // Asked only while it has no backing node.
  [[nodiscard]] virtual InodeFacts inode_facts() const { return {}; }
  // Where /proc/self/fd/N points: "socket:[12]", "anon_inode:[eventfd]" or a path.
  [[nodiscard]] virtual std::string link_text() const = 0;

  // Opening /proc/self/fd/N (and so /dev/stdout) when the file has no place in the tree.
  virtual Result<std::shared_ptr<File>> reopen(int /*flags*/) { return Errno{ENXIO}; }
  // The fcntl commands that only some files know, such as F_GETPIPE_SZ.
  virtual SyscallResult fcntl(Thread&, int /*command*/, uint64_t /*argument*/) { return Errno{EINVAL}; }
  // Whether pread and its like mean anything to it.
  bool has_offsets() { return node() != nullptr && !can_signal(); }

  // For files that have a position.
  virtual Result<int64_t> seek(int64_t offset, int whence);
  virtual Result<size_t> read_at(Thread&, UserBuffer&, uint64_t /*offset*/) { return Errno{ESPIPE}; }
  virtual Result<size_t> write_at(Thread&, UserBuffer&, uint64_t /*offset*/) { return Errno{ESPIPE}; }

  // Quicker than a dynamic_cast, which every send and receive would otherwise need.
  virtual Socket* as_socket() { return nullptr; }
  // What it was opened from, if that has a place in the file tree.
  virtual Node* node() { return nullptr; }
  // What holds its mode, owner and locks. A socket or the like gets one only when `node_of` is asked for it.
  [[nodiscard]] const std::shared_ptr<Node>& backing_node() const { return backing_node_; }
  void set_backing_node(std::shared_ptr<Node> node);
  // One of the process's descriptors for it is being closed.
  void on_close(const Process& process);

  // By SCM_RIGHTS.
  [[nodiscard]] virtual bool can_be_passed() const { return true; }
  // Whether it takes O_ASYNC.
  [[nodiscard]] virtual bool can_signal() const { return false; }
  // What its owner is told when its waiters hear of these events: POLL_IN or the like, or 0 for nothing.
  virtual int signal_reason(Events happened) { return (happened & EPOLLIN) != 0 ? POLL_IN : 0; }
  // close(2) has taken its last descriptor. Gives the longest that the call is to wait; asked again at each wake-up.
  virtual Duration linger() { return {}; }

  [[nodiscard]] bool nonblocking() const { return (status_flags & O_NONBLOCK) != 0; }
  [[nodiscard]] bool path_only() const { return (status_flags & O_PATH) != 0; }
  [[nodiscard]] bool open_for_reading() const { return (((status_flags & O_ACCMODE) + 1) & 1) != 0; }
  [[nodiscard]] bool open_for_writing() const { return (((status_flags & O_ACCMODE) + 1) & 2) != 0; }

  int status_flags;  // The access mode, O_NONBLOCK, O_APPEND...
  WaitQueue waiters;
  UserFootprint user_footprint;
  std::unique_ptr<SignalOwner> signal_owner;  // Null until F_SETOWN or its like.

 private:
  std::shared_ptr<Node> backing_node_;
};

}  // namespace simclock::kernel
