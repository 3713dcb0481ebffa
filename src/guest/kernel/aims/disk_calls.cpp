#include "guest/kernel/aims/disk_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

bool was_disk_call(Thread& thread, uint32_t number) {
  const machine::Registers& registers = thread.context.registers;
  const auto is_on_disk = [&](uint64_t descriptor) {
    const auto file = thread.descriptors().share_any(static_cast<int>(descriptor));
    const Node* node = file ? (*file)->node() : nullptr;
    return node != nullptr && node->is_regular_or_raw() && (node->is_on_disk() || node->type() == S_IFBLK);
  };
  const auto makes_or_empties = [&](uint64_t flags) {
    return (flags & (O_CREAT | O_TRUNC)) != 0 && is_on_disk(registers.rax);
  };
  switch (number) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_sendfile:
    case SYS_ftruncate:
    case SYS_fallocate:
      return is_on_disk(registers.rdi);
    case SYS_splice:
    case SYS_copy_file_range:
      return is_on_disk(registers.rdx);
    case SYS_open:
      return makes_or_empties(registers.rsi);
    case SYS_openat:
      return makes_or_empties(registers.rdx);
    case SYS_creat:
    case SYS_truncate:
    case SYS_fsync:
    case SYS_fdatasync:
    case SYS_sync_file_range:
    case SYS_msync:
    case SYS_syncfs:
    case SYS_sync:
    case SYS_io_submit:
    case SYS_rename:
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_link:
    case SYS_linkat:
    case SYS_symlink:
    case SYS_symlinkat:
    case SYS_unlink:
    case SYS_unlinkat:
    case SYS_mkdir:
    case SYS_mkdirat:
    case SYS_rmdir:
      return true;
    default:
      return false;
  }
}

}  // namespace simclock::kernel
