// No system call, with any arguments, on any kind of descriptor, brings the simulator down. Each round is a child that
// makes calls drawn from its seed, and may well destroy itself. The arguments are the first seed and the number of
// rounds.

// guest-only: such calls would damage a real machine

#include <linux/netlink.h>
#include <linux/sockios.h>
#include <mqueue.h>
#include <pty.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/un.h>

#include "files.h"
#include "readiness.h"
#include "sockets.h"

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ONE_OF(array) ((array)[draw(COUNT(array))])

enum { kCallsInRound = 2500, kDescriptors = 48, kPage = 4096, kPages = 4, kHighestCall = 470, kPort = 7000 };

// A letter for each argument: see `argument`.
static const struct Shape {
  int number;
  const char* letters;
} kShapes[] = {
    {SYS_read, "dbn"},
    {SYS_write, "dbn"},
    {SYS_pread64, "dbnn"},
    {SYS_pwrite64, "dbnn"},
    {SYS_preadv2, "dvsnns"},
    {SYS_pwritev2, "dvsnns"},
    {SYS_lseek, "dns"},
    {SYS_close, "d"},
    {SYS_dup2, "dd"},
    {SYS_fcntl, "dcn"},
    {SYS_fcntl, "dcb"},
    {SYS_fcntl, "dcf"},
    {SYS_ioctl, "dib"},
    {SYS_ioctl, "dis"},
    {SYS_flock, "ds"},
    {SYS_fchmod, "dn"},
    {SYS_ftruncate, "dn"},
    {SYS_fallocate, "dsnn"},
    {SYS_fsync, "d"},
    {SYS_getdents64, "dbn"},
    {SYS_sendfile, "dd0n"},
    {SYS_sendfile, "ddbn"},
    {SYS_splice, "d0d0ns"},
    {SYS_tee, "ddns"},
    {SYS_vmsplice, "dvss"},
    {SYS_copy_file_range, "d0d0n0"},
    {SYS_epoll_ctl, "dsdb"},
    {SYS_epoll_wait, "dbs0"},
    {SYS_poll, "bs0"},
    {SYS_mmap, "0nssd0"},
    {SYS_bind, "dal"},
    {SYS_connect, "dal"},
    {SYS_listen, "ds"},
    {SYS_accept4, "d000"},
    {SYS_shutdown, "ds"},
    {SYS_socket, "sss"},
    {SYS_sendto, "dbnfal"},
    {SYS_sendto, "dbnf00"},
    {SYS_recvfrom, "dbnfbb"},
    {SYS_sendmsg, "dmf"},
    {SYS_recvmsg, "dmf"},
    {SYS_setsockopt, "dLobl"},
    {SYS_setsockopt, "dLobl"},
    {SYS_getsockopt, "dLobb"},
    {SYS_openat, "dpfn"},
    {SYS_open, "pfn"},
    {SYS_unlink, "p"},
    {SYS_rename, "pp"},
    {SYS_linkat, "dpdpf"},
    {SYS_mkdir, "pn"},
    {SYS_rmdir, "p"},
    {SYS_symlink, "pp"},
    {SYS_inotify_add_watch, "dpn"},
    {SYS_inotify_rm_watch, "ds"},
    {SYS_timerfd_settime, "dsbb"},
    {SYS_fsetxattr, "dpbss"},
    {SYS_name_to_handle_at, "dpbbf"},
    {SYS_semget, "ssn"},
    {SYS_semctl, "sssb"},
    {SYS_semop, "sbs"},
    {SYS_msgget, "sn"},
    {SYS_msgsnd, "sbsf"},
    {SYS_msgctl, "ssb"},
    {SYS_shmget, "snn"},
    {SYS_shmat, "s0f"},
    {SYS_shmctl, "ssb"},
};

// They would end the round, or start processes that outlive it.
static const int kLeftOut[] = {SYS_exit,
                               SYS_exit_group,
                               SYS_fork,
                               SYS_vfork,
                               SYS_clone,
                               SYS_clone3,
                               SYS_kill,
                               SYS_tkill,
                               SYS_tgkill,
                               SYS_rt_sigqueueinfo,
                               SYS_rt_tgsigqueueinfo,
                               SYS_rt_sigreturn,
                               SYS_rt_sigprocmask,
                               SYS_rt_sigsuspend,
                               SYS_setitimer,
                               SYS_alarm,
                               SYS_close_range,
                               SYS_prlimit64};

static const long kNumbers[] = {0,   1,         2,         3,          4,         8,        16,    100,
                                128, 0666,      512,       4095,       4096,      4097,     65536, -1,
                                -2,  INT32_MAX, INT32_MIN, UINT32_MAX, INT64_MAX, INT64_MIN};
static const long kLevels[] = {SOL_SOCKET,  SOL_SOCKET, SOL_IP,  IPPROTO_TCP,
                               IPPROTO_UDP, SOL_IPV6,   SOL_RAW, SOL_NETLINK};
static const long kRequests[] = {FIONREAD,    FIONBIO,     FIOASYNC,    FIOSETOWN, SIOCOUTQ,   SIOCOUTQNSD, SIOCATMARK,
                                 SIOCGIFCONF, SIOCGIFADDR, SIOCGIFNAME, TIOCGPTN,  TIOCSPTLCK, TIOCGPTPEER};
static const char* const kPaths[] = {"",
                                     ".",
                                     "..",
                                     "file",
                                     "other",
                                     "folder",
                                     "folder/inner",
                                     "fifo",
                                     "link",
                                     "socket",
                                     "user.name",
                                     "/dev/ptmx",
                                     "/dev/tty",
                                     "/dev/shm/name",
                                     "/proc/1/stat",
                                     "/proc/1/fd",
                                     "/proc/self",
                                     "/proc/self/mem",
                                     "/proc/self/ns/net",
                                     "/proc/self/fd/5",
                                     "/proc/self/fd/12",
                                     "/proc/self/fd/20",
                                     "/proc/self/fdinfo/9",
                                     "/proc/net/unix",
                                     "/proc/net/tcp"};

static uint64_t state;
static char* room;  // The page after it cannot be reached.

static uint64_t draw(uint64_t bound) {
  state = state * 6364136223846793005U + 1442695040888963407U;
  return (state >> 33) % bound;
}

static long descriptor(void) { return 3 + (long)draw(kDescriptors); }
static long flags(void) { return (draw(2) << draw(24)) | (draw(2) << draw(16)) | draw(3); }

// Bytes for the call to read or write: mostly small numbers, so that some of them make sense.
static void* buffer(void) {
  enum { kWords = 40 };
  int* words = (int*)(room + kPage * draw(kPages));
  const uint64_t style = draw(4);
  for (int index = 0; index < kWords; ++index) {
    words[index] =
        style == 0 || (style == 1 && index % 2 == 1) ? 0 : (int)(draw(4) == 0 ? ONE_OF(kNumbers) : (long)draw(20));
  }
  return draw(16) > 0 ? (char*)words : room + kPages * kPage - draw(24);
}

static void* address(void) {
  static struct sockaddr_in four;
  static struct sockaddr_in6 six;
  static struct sockaddr_un local = {AF_UNIX, "socket"};
  static const in_addr_t kHosts[] = {INADDR_ANY, INADDR_LOOPBACK, INADDR_LOOPBACK, INADDR_BROADCAST,
                                     INADDR_ALLHOSTS_GROUP};
  four = address_of(ONE_OF(kHosts), kPort + (int)draw(3));
  six = (struct sockaddr_in6){AF_INET6, four.sin_port, 0, in6addr_loopback, 0};
  void* const choices[] = {&four, &four, &six, &local, buffer()};
  return ONE_OF(choices);
}

static struct iovec* parts(void) {
  static struct iovec list[16];
  for (size_t index = 0; index < COUNT(list); ++index) {
    list[index] = (struct iovec){buffer(), draw(8) > 0 ? draw(300) : (size_t)ONE_OF(kNumbers)};
  }
  return list;
}

static struct msghdr* message(void) {
  static struct msghdr header;
  struct cmsghdr* control = (struct cmsghdr*)room;
  header =
      (struct msghdr){draw(2) ? address() : NULL, 28, parts(), draw(3), control, draw(2) * CMSG_SPACE(sizeof(int)), 0};
  *control = (struct cmsghdr){CMSG_LEN(sizeof(int)), (int)ONE_OF(kLevels), draw(2) ? SCM_RIGHTS : (int)draw(70)};
  *(int*)CMSG_DATA(control) = (int)descriptor();
  return &header;
}

static long argument(int letter) {
  switch (letter) {
    case '0':
      return 0;
    case 'a':
      return (long)address();
    case 'b':
      return (long)buffer();
    case 'c':
      return (long)(draw(4) > 0 ? draw(40) : 1024 + draw(12));  // A command of fcntl.
    case 'd':
      return descriptor();
    case 'f':
      return flags();
    case 'i':
      return draw(2) ? ONE_OF(kRequests) : TCGETS + (long)draw(48);
    case 'l':
      return draw(4) > 0 ? 28 : (long)draw(130);  // The length of an address or an option.
    case 'L':
      return ONE_OF(kLevels);
    case 'm':
      return (long)message();
    case 'n':
      return ONE_OF(kNumbers);
    case 'o':
      return (long)draw(80);
    case 'p':
      return (long)strcpy(room + kPage * draw(kPages) + kPage / 2, ONE_OF(kPaths));
    case 'v':
      return (long)parts();
    default:
      return (long)draw(draw(2) ? 4 : 20);
  }
}

static void open_one_of_each_kind(void) {
  int ends[2];
  const sigset_t signals = only(SIGIO);
  (void)!(mkdir("folder", 0755) | mkfifo("fifo", 0644) | pipe(ends) | openpty(ends, ends + 1, NULL, NULL, NULL));
  const char* const paths[] = {"file", "file", "fifo", "/dev/null", "/dev/urandom", "/proc/self/status", "folder"};
  for (size_t index = 0; index < COUNT(paths); ++index) {
    open(paths[index], index < 4 ? O_RDWR | O_CREAT : O_RDONLY, 0644);
  }
  open("file", O_PATH);
  memfd_create("memory", MFD_ALLOW_SEALING);
  mq_open("/queue", O_RDWR | O_CREAT, 0644, NULL);
  signalfd(-1, &signals, 0);
  eventfd(1, 0);
  timerfd_create(CLOCK_MONOTONIC, 0);
  inotify_add_watch(inotify_init(), ".", IN_ALL_EVENTS);
  epoll_create1(0);
  epoll_create1(0);
  syscall(SYS_pidfd_open, getpid(), 0);
  socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
  socket(AF_INET, SOCK_RAW, IPPROTO_ICMP);
  socket(AF_INET, SOCK_DGRAM, IPPROTO_ICMP);
  const int types[] = {SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET};
  for (size_t index = 0; index < COUNT(types); ++index) {
    socketpair(AF_UNIX, types[index], 0, ends);
    socket(AF_UNIX, types[index], 0);
    socket(AF_INET, types[index], 0);
    socket(AF_INET6, types[index], 0);
  }
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  (void)!accept(listener, NULL, NULL);
  new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(new_bound(SOCK_DGRAM, INADDR_LOOPBACK)));
  for (int fd = 3; fd < 3 + kDescriptors; ++fd) {
    fcntl(fd, F_SETOWN, getpid());
    fcntl(fd, F_SETFL, (draw(2) ? O_ASYNC : 0) | (draw(4) ? O_NONBLOCK : 0));
  }
}

static void make_a_call(void) {
  struct Shape shape = ONE_OF(kShapes);
  if (draw(3) == 0) {
    shape = (struct Shape){(int)draw(kHighestCall), ""};
    for (size_t index = 0; index < COUNT(kLeftOut); ++index) {
      shape.number = shape.number == kLeftOut[index] ? SYS_getpid : shape.number;
    }
  }
  long words[6];
  for (size_t index = 0; index < COUNT(words); ++index) {
    words[index] = argument(index < strlen(shape.letters) ? shape.letters[index] : "0bbddfnpssv"[draw(11)]);
  }
  syscall(shape.number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

static void play_round(volatile long* calls) {
  setsid();
  close_range(3, ~0U, 0);
  const struct rlimit file_size = {1 << 20, 1 << 20};
  CHECK_EQ(setrlimit(RLIMIT_FSIZE, &file_size), 0);
  for (int number = 1; number < SIGRTMIN; ++number) {
    if (number != SIGSEGV && number != SIGBUS && number != SIGILL) {
      sigaction(number, &(struct sigaction){.sa_handler = count_signal}, NULL);
    }
  }
  open_one_of_each_kind();
  interrupt_every_ms(1);
  for (int count = 0; count < kCallsInRound; ++count) {
    make_a_call();
    ++*calls;
  }
}

int main(int count, char** arguments) {
  CHECK(in_guest());  // Whoever starts it, and however.
  const long first = count > 2 ? strtol(arguments[1], NULL, 10) : 0;
  const long rounds = count > 2 ? strtol(arguments[2], NULL, 10) : 12;
  volatile long* calls = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  room = mmap(NULL, (kPages + 1) * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK_EQ(mprotect(room + kPages * kPage, kPage, PROT_NONE), 0);
  // A round may name this process as the owner of a file.
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  for (long seed = first; seed < first + rounds; ++seed) {
    const pid_t child = fork();
    if (child == 0) {
      state = seed * 0x9e3779b97f4a7c15U;
      sigprocmask(SIG_UNBLOCK, &all, NULL);
      play_round(calls);
      _exit(0);
    }
    // A round may have stopped itself, or its own interruptions.
    const int ending = (int)syscall(SYS_pidfd_open, child, 0);
    poll_one(ending, POLLIN, 5000);
    close(ending);
    kill(child, SIGKILL);
    wait_for(child);
  }
  CHECK(*calls > rounds * kCallsInRound / 4);
}
