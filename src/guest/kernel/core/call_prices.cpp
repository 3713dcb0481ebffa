#include "guest/kernel/core/call_prices.h"

#include <sys/syscall.h>

namespace simclock::kernel {

using scenario::Profile;

scenario::Price price_of_call(uint64_t number) {
  switch (number) {
    // clang-format off
    case SYS_read: case SYS_write: case SYS_readv: case SYS_writev: case SYS_pread64: case SYS_pwrite64:
    case SYS_preadv: case SYS_pwritev: case SYS_preadv2: case SYS_pwritev2: case SYS_fstat: case SYS_close:
    case SYS_dup: case SYS_dup2: case SYS_dup3: case SYS_flock: case SYS_fadvise64:
      return &Profile::descriptor_call;
    case SYS_sendto: case SYS_recvfrom: case SYS_sendmsg: case SYS_recvmsg: case SYS_sendmmsg: case SYS_recvmmsg:
    case SYS_setsockopt: case SYS_getsockopt: case SYS_getsockname: case SYS_getpeername: case SYS_shutdown:
    case SYS_epoll_ctl: case SYS_sendfile: case SYS_splice: case SYS_tee: case SYS_vmsplice: case SYS_msgsnd:
    case SYS_msgrcv: case SYS_mq_timedsend: case SYS_mq_timedreceive: case SYS_semop: case SYS_semtimedop:
      return &Profile::socket_call;
    case SYS_poll: case SYS_ppoll: case SYS_select: case SYS_pselect6: case SYS_epoll_wait: case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return &Profile::poll_call;
    case SYS_stat: case SYS_lstat: case SYS_newfstatat: case SYS_statx: case SYS_statfs: case SYS_access:
    case SYS_faccessat: case SYS_faccessat2: case SYS_readlink: case SYS_readlinkat: case SYS_chdir: case SYS_getxattr:
    case SYS_lgetxattr: case SYS_listxattr: case SYS_llistxattr: case SYS_bind: case SYS_connect: case SYS_listen:
    case SYS_kill: case SYS_tkill: case SYS_tgkill: case SYS_wait4: case SYS_waitid: case SYS_timerfd_settime:
    case SYS_timer_settime: case SYS_setitimer: case SYS_nanosleep: case SYS_clock_nanosleep: case SYS_io_submit:
      return &Profile::path_call;
    case SYS_open: case SYS_openat: case SYS_openat2: case SYS_creat: case SYS_socket: case SYS_socketpair:
    case SYS_accept: case SYS_accept4: case SYS_pipe: case SYS_pipe2: case SYS_eventfd: case SYS_eventfd2:
    case SYS_epoll_create: case SYS_epoll_create1: case SYS_timerfd_create: case SYS_signalfd: case SYS_signalfd4:
    case SYS_memfd_create: case SYS_inotify_init: case SYS_inotify_init1: case SYS_inotify_add_watch:
    case SYS_pidfd_open: case SYS_getdents: case SYS_getdents64: case SYS_chmod: case SYS_fchmod: case SYS_fchmodat:
    case SYS_chown: case SYS_fchown: case SYS_lchown: case SYS_fchownat: case SYS_utime: case SYS_utimes:
    case SYS_utimensat:
      return &Profile::open_call;
    case SYS_mkdir: case SYS_mkdirat: case SYS_rmdir: case SYS_mknod: case SYS_mknodat: case SYS_link: case SYS_linkat:
    case SYS_symlink: case SYS_symlinkat: case SYS_unlink: case SYS_unlinkat: case SYS_rename: case SYS_renameat:
    case SYS_renameat2: case SYS_truncate: case SYS_ftruncate: case SYS_fallocate: case SYS_fsync: case SYS_fdatasync:
    case SYS_sync_file_range: case SYS_msync: case SYS_sync: case SYS_syncfs:
      return &Profile::name_call;
    case SYS_mmap: case SYS_munmap: case SYS_mprotect: case SYS_pkey_mprotect: case SYS_mremap: case SYS_brk:
    case SYS_madvise: case SYS_shmat: case SYS_shmdt:
      return &Profile::map_call;
      // clang-format on
    default:
      return &Profile::call;
  }
}

}  // namespace simclock::kernel
