// Prints the answers to calls whose arguments are wrong or unusual.
#include <errno.h>
#include <fcntl.h>
#include <liburing.h>
#include <linux/capability.h>
#include <linux/membarrier.h>
#include <stdio.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#define SHOW(...) show(#__VA_ARGS__, (long)(__VA_ARGS__))
#define IN_CHILD(...) \
  if (fork() == 0) {  \
    __VA_ARGS__;      \
    _exit(0);         \
  }                   \
  wait(NULL)

static void show(const char* call, long result) { dprintf(1, "%s = %ld\n", call, result == -1 ? -errno : result); }

static int set_up(unsigned flags, unsigned core) {
  return io_uring_queue_init_params(4, &(struct io_uring){0},
                                    &(struct io_uring_params){.flags = flags, .sq_thread_cpu = core});
}

static struct io_uring_cqe complete(struct io_uring* ring) {
  struct io_uring_cqe* place = NULL;
  if (io_uring_submit_and_wait_timeout(ring, &place, 1, &(struct __kernel_timespec){1, 0}, NULL) < 0 || place == NULL) {
    return (struct io_uring_cqe){.res = -ETIME};
  }
  const struct io_uring_cqe completion = *place;
  io_uring_cqe_seen(ring, place);
  return completion;
}

static void use_rings(int file) {
  SHOW(set_up(IORING_SETUP_SQ_AFF, 0));
  SHOW(set_up(IORING_SETUP_SQ_AFF | IORING_SETUP_SQPOLL, 9));
  SHOW(set_up(IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SQPOLL, 0));
  SHOW(set_up(IORING_SETUP_TASKRUN_FLAG, 0));
  SHOW(set_up(IORING_SETUP_DEFER_TASKRUN, 0));
  SHOW(set_up(IORING_SETUP_ATTACH_WQ, 0));
  struct io_uring ring;
  io_uring_queue_init(4, &ring, IORING_SETUP_SINGLE_ISSUER);
  IN_CHILD(io_uring_prep_nop(io_uring_get_sqe(&ring)), SHOW(io_uring_submit(&ring)),
           SHOW(io_uring_register_files(&ring, &file, 1)));

  io_uring_queue_init(4, &ring, 0);
  SHOW(io_uring_register_files(&ring, (int[]){IORING_REGISTER_FILES_SKIP}, 1));
  const int bell = eventfd(0, EFD_NONBLOCK);
  io_uring_register_eventfd_async(&ring, bell);
  io_uring_prep_nop(io_uring_get_sqe(&ring));
  SHOW(complete(&ring), usleep(999), eventfd_read(bell, &(eventfd_t){0}));
  io_uring_prep_fsync(io_uring_get_sqe(&ring), file, 0);
  SHOW(complete(&ring), usleep(999), eventfd_read(bell, &(eventfd_t){0}));
  io_uring_unregister_eventfd(&ring);
  io_uring_register_eventfd(&ring, bell);
  io_uring_prep_poll_multishot(io_uring_get_sqe(&ring), bell, 1);
  SHOW(io_uring_submit(&ring), eventfd_write(bell, 1), usleep(999), io_uring_cq_ready(&ring));

  io_uring_queue_init(4, &ring, 0);
  const struct sockaddr* address = (const struct sockaddr*)&(struct sockaddr_un){AF_UNIX, "listener"};
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  SHOW(bind(listener, address, 16) || listen(listener, 0));
  for (int each = 0; each < 2; ++each) {
    io_uring_prep_connect(io_uring_get_sqe(&ring), socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), address, 16);
    SHOW(complete(&ring).res);
  }
}

static void use_files(int file) {
  char text[256] = "";
  SHOW(statx(AT_FDCWD, ".", 0, -1, &(struct statx){0}));
  SHOW(sync_file_range(0, 0, 1, SYNC_FILE_RANGE_WAIT_AFTER));
  SHOW(syscall(SYS_io_setup, -1, &(long){0}));
  SHOW(syscall(SYS_openat2, AT_FDCWD, ".", (long[]){O_RDONLY, 0200, 0}, 24));
  SHOW(syscall(SYS_openat2, AT_FDCWD, ".", (long[]){O_PATH | O_RDWR, 0, 0}, 24));
  SHOW(syscall(SYS_openat2, AT_FDCWD, ".", (long[]){0, 0, 0, 1}, 32));
  SHOW(name_to_handle_at(AT_FDCWD, ".", (struct file_handle*)(int[64]){MAX_HANDLE_SZ + 1}, &(int){0}, 0));
  SHOW(open_by_handle_at(file, (struct file_handle*)text, 0));
  SHOW(mmap(NULL, 0, PROT_READ, MAP_PRIVATE, open("file", O_WRONLY), 0));
  SHOW(mmap(NULL, 1, PROT_READ, MAP_SHARED_VALIDATE | 1 << 10, file, 0));
  SHOW(syscall(SYS_futex, mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0), 1, 1));
  struct stat status;
  SHOW(fallocate(file, FALLOC_FL_KEEP_SIZE, 0, 1 << 20));
  SHOW(fallocate(file, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 0, 1 << 16), fstat(file, &status), status.st_blocks);
  SHOW(write(file, text, 100), ftruncate(file, 100), fstat(file, &status), status.st_blocks);
  SHOW(chroot("/tmp"), syscall(SYS_getcwd, text, sizeof text), text[0]);
}

static void use_processes(void) {
  SHOW(syscall(SYS_clone3, (long[12]){[11] = 1}, 96));
  SHOW(syscall(SYS_clone3, (long[8]){CLONE_PIDFD, 8}, 64));
  SHOW(syscall(SYS_capget, (int[]){_LINUX_CAPABILITY_VERSION_3, -1}, (int[6]){0}));
  SHOW(syscall(SYS_capset, (int[]){_LINUX_CAPABILITY_VERSION_3, 1}, (int[6]){0}));
  SHOW(prctl(PR_SET_NO_NEW_PRIVS, 1, 1, 0, 0));
  SHOW(prctl(PR_SET_TIMERSLACK, 70000));
  IN_CHILD(SHOW(prctl(PR_SET_TIMERSLACK, 0), prctl(PR_GET_TIMERSLACK)));
  SHOW(syscall(SYS_membarrier, MEMBARRIER_CMD_QUERY, 1));
  SHOW(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0));
  SHOW(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0));
  SHOW(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0));
  SHOW(syscall(SYS_ioprio_set, 1, 0, 1));
  SHOW(sched_get_priority_max(SCHED_DEADLINE));
  SHOW(syscall(SYS_clock_nanosleep, CLOCK_THREAD_CPUTIME_ID, 0, &(struct timespec){0}, NULL));
  SHOW(timer_create(CLOCK_REALTIME, NULL, &(timer_t){0}), syscall(SYS_timer_settime, 0, 0, NULL, NULL));
  SHOW(syscall(SYS_shmat, shmget(IPC_PRIVATE, 1, 0600), 1L, SHM_RND | SHM_REMAP));
  SHOW(write(open("/proc/1/fd/1", O_WRONLY), "logged\n", 7));
}

int main(void) {
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  use_rings(file);
  use_processes();
  use_files(file);
}
