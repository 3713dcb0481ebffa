// machine-growth NAME COUNT: holds COUNT of one kind of thing at once, for growth.py to time from outside.

#include <dirent.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include "workload.h"

enum { kPage = 4096, kReadWrite = PROT_READ | PROT_WRITE };

static char block[1 << 20];

static const char* name_of(long index) {
  static char name[32];
  snprintf(name, sizeof name, "f%ld", index);
  return name;
}

static char* map_pages(long count, int protection) {
  char* pages = mmap(NULL, count * kPage, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(pages != MAP_FAILED);
  return pages;
}

static void make_file(const char* name, size_t size) {
  const int file = creat(name, 0600);
  require(write(file, block, size) == (ssize_t)size && close(file) == 0);
}

static void files(long count) {
  for (long index = 0; index < count; ++index) {
    make_file(name_of(index), 5000);
  }
  DIR* folder = opendir(".");
  for (const struct dirent* entry; (entry = readdir(folder)) != NULL;) {
    require(entry->d_name[0] == '.' || unlink(entry->d_name) == 0);
  }
  closedir(folder);
}

static void open_files(long count) {
  const int first = dup(0) + 1;
  for (long index = 0; index < count; ++index) {
    require(open(name_of(index), O_CREAT | O_RDWR, 0600) == first + index);
  }
  for (long index = 0; index < 4 * count; ++index) {
    require(write((int)(first + index % count), block, kPage) == kPage);
  }
  for (long index = 0; index < count; ++index) {
    require(unlink(name_of(index)) == 0);
  }
}

static void file_pages(long count) {
  const int file = open("big", O_CREAT | O_RDWR, 0600);
  memset(block, 1, sizeof block);
  for (long done = 0; done < count * kPage; done += sizeof block) {
    require(write(file, block, sizeof block) == sizeof block);
  }
  for (long index = 0; index < count; ++index) {
    const off_t offset = index * 7919 % count * kPage;
    require(pread(file, block, kPage, offset) == kPage && pwrite(file, block, kPage, offset) == kPage);
  }
  require(unlink("big") == 0);
}

static void locks(long count) {
  const int file = open("locked", O_CREAT | O_RDWR, 0600);
  for (long index = 0; index < count; ++index) {
    require(fcntl(file, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 2 * index, .l_len = 1}) == 0);
  }
}

static void descriptors(long count) {
  const int set = epoll_create1(0);
  for (long index = 0; index < count; ++index) {
    const int counter = eventfd(0, 0);
    require(epoll_ctl(set, EPOLL_CTL_ADD, counter, &(struct epoll_event){EPOLLIN, {.fd = counter}}) == 0);
  }
  for (long index = 0; index < 10 * count; ++index) {
    struct epoll_event event;
    eventfd_t value = 0;
    require(eventfd_write((int)(set + 1 + index % count), 1) == 0 && epoll_wait(set, &event, 1, -1) == 1 &&
            eventfd_read(event.data.fd, &value) == 0);
  }
  DIR* listing = opendir("/proc/self/fd");
  for (const struct dirent* entry; (entry = readdir(listing)) != NULL;) {
    require(entry->d_name[0] == '.' || readlinkat(dirfd(listing), entry->d_name, block, sizeof block) > 0);
  }
  closedir(listing);
}

// Unmapping every other page leaves holes that are too small for what is mapped next.
static void mappings(long count) {
  char* pages = map_pages(2 * count, kReadWrite);
  for (long index = 0; index < count; ++index) {
    require(munmap(pages + 2 * index * kPage, kPage) == 0);
  }
  for (long index = 0; index < count; ++index) {
    map_pages(2, index % 2 == 0 ? PROT_READ : kReadWrite);
  }
}

static void heap_pages(long count) {
  for (long index = 0; index < 4 * count; ++index) {
    void* volatile piece = malloc(kPage / 4);
    require(piece != NULL);
  }
}

// Two large holes, so that wherever the block is put, the highest room for a larger one is elsewhere.
static void growing_block(long count) {
  char* holes[2];
  for (int index = 0; index < 2; ++index) {
    holes[index] = map_pages(count + 2, PROT_READ);
  }
  for (int index = 0; index < 2; ++index) {
    require(munmap(holes[index] + kPage, (count + 1) * kPage) == 0);
  }
  char* pages = map_pages(1, kReadWrite);
  for (long size = kPage; size <= count * kPage; size += kPage) {
    pages[size - 1] = 1;
    pages = mremap(pages, size, size + kPage, MREMAP_MAYMOVE);
    require(pages != MAP_FAILED);
  }
}

static void protections(long count) {
  char* pages = map_pages(2 * count, PROT_NONE);
  for (long index = 0; index < 2 * count; ++index) {
    char* page = pages + 2 * (index * 7919 % count) * kPage;
    require(mprotect(page, kPage, kReadWrite) == 0);
    *page = 1;
    require(mprotect(page, kPage, PROT_READ) == 0);
  }
}

// A heap that has given back every other page, and goes on giving back and reusing them.
static void sparse_heap(long count) {
  char* pages = map_pages(2 * count, kReadWrite);
  for (long index = 0; index < 3 * count; ++index) {
    char* page = pages + 2 * (index * 7919 % count) * kPage;
    require(madvise(page, kPage, MADV_DONTNEED) == 0);
    *page = 1;
  }
}

static char* map_file(const char* name, long count) {
  const int file = open(name, O_CREAT | O_RDWR, 0600);
  require(ftruncate(file, count * kPage) == 0);
  char* pages = mmap(NULL, count * kPage, kReadWrite, MAP_SHARED, file, 0);
  require(pages != MAP_FAILED && close(file) == 0);
  return pages;
}

static void mapped_files(long count) {
  for (long index = 0; index < count; ++index) {
    char* pages = map_file(name_of(index), 2);
    *pages = 1;
    require(msync(pages, kPage, MS_SYNC) == 0);
  }
}

static void mapped_log(long count) {
  char* pages = map_file("log", count);
  for (long index = 0; index < count; ++index) {
    pages[index * kPage] = 1;
    require(index % 16 != 0 || msync(pages, count * kPage, MS_SYNC) == 0);
  }
}

static void mapped_pages(long count) {
  char* pages = map_file("table", count);
  for (long index = 0; index < count; ++index) {
    ++pages[index * 7919 % count * kPage];
  }
}

static void shared_pages(long count) {
  volatile char* pages = mmap(NULL, count * kPage, kReadWrite, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (long index = 0; index < count; ++index) {
    ++pages[index * 7919 % count * kPage];
  }
}

static void synced_files(long count) {
  for (long index = 0; index < count; ++index) {
    const int file = creat("new", 0600);
    require(write(file, block, kPage) == kPage && fsync(file) == 0 && close(file) == 0 &&
            rename("new", name_of(index)) == 0);
  }
}

static void timers(long count) {
  for (long index = 0; index < count; ++index) {
    const struct itimerspec every = {{0, 50000000}, {0, 1 + index * 7919 % 50000000}};
    require(timerfd_settime(timerfd_create(CLOCK_MONOTONIC, 0), 0, &every, NULL) == 0);
  }
  usleep(200000);
}

static pthread_barrier_t barrier;

static void* meet(void* unused) {
  for (int round = 0; round < 5; ++round) {
    pthread_barrier_wait(&barrier);
    usleep(1000);
  }
  return unused;
}

static void ignore(int signal) { (void)signal; }

static void threads(long count) {
  pthread_t* all = calloc(count + 1, sizeof *all);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 1 << 16);
  pthread_barrier_init(&barrier, NULL, count + 1);
  signal(SIGUSR1, ignore);
  for (long index = 0; index < count; ++index) {
    require(pthread_create(&all[index], &attributes, meet, NULL) == 0 && kill(getpid(), SIGUSR1) == 0);
  }
  meet(NULL);
  for (long index = 0; index < count; ++index) {
    require(pthread_join(all[index], NULL) == 0);
  }
  free(all);
}

static void* rest(void* unused) {
  pause();
  return unused;
}

// They end only with their process.
static void left_threads(long count) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 1 << 16);
  for (long index = 0; index < count; ++index) {
    pthread_t thread;
    require(pthread_create(&thread, &attributes, rest, NULL) == 0);
  }
}

static void wait_for_children(long count) {
  for (int status = 0; count > 0; --count) {
    require(wait(&status) > 0 && status == 0);
  }
}

static void processes(long count) {
  int ends[2];
  require(pipe(ends) == 0);
  for (long index = 0; index < count; ++index) {
    if (fork() == 0) {
      close(ends[1]);
      _exit((int)read(ends[0], block, 1));
    }
  }
  close(ends[1]);
  wait_for_children(count);
}

static void programs(long count) {
  for (long index = 0; index < count; ++index) {
    require(posix_spawnp(NULL, "sleep", NULL, NULL, (char*[]){"sleep", "1", NULL}, environ) == 0);
  }
  wait_for_children(count);
}

// A prefork server: every child waits in accept, and each connection is for one of them.
static void acceptors(long count) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in place = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  struct sockaddr* address = (struct sockaddr*)&place;
  require(bind(listener, address, sizeof place) == 0 && listen(listener, 1) == 0 &&
          getsockname(listener, address, &(socklen_t){sizeof place}) == 0);
  for (long index = 0; index < count; ++index) {
    if (fork() == 0) {
      for (int connection; (connection = accept(listener, NULL, NULL)) >= 0;) {
        close(connection);
      }
      _exit(0);
    }
  }
  for (long index = 0; index < 20 * count; ++index) {
    const int connection = socket(AF_INET, SOCK_STREAM, 0);
    require(connect(connection, address, sizeof place) == 0 && read(connection, block, 1) == 0);
    close(connection);
  }
  shutdown(listener, SHUT_RDWR);
  wait_for_children(count);
}

int main(int argc, char** argv) {
  static const struct Workload kWorkloads[] = {{"files", files},
                                               {"open-files", open_files},
                                               {"file-pages", file_pages},
                                               {"locks", locks},
                                               {"descriptors", descriptors},
                                               {"mappings", mappings},
                                               {"heap-pages", heap_pages},
                                               {"threads", threads},
                                               {"left-threads", left_threads},
                                               {"processes", processes},
                                               {"programs", programs},
                                               {"acceptors", acceptors},
                                               {"growing-block", growing_block},
                                               {"protections", protections},
                                               {"sparse-heap", sparse_heap},
                                               {"mapped-files", mapped_files},
                                               {"mapped-log", mapped_log},
                                               {"mapped-pages", mapped_pages},
                                               {"shared-pages", shared_pages},
                                               {"synced-files", synced_files},
                                               {"timers", timers},
                                               {NULL, NULL}};
  return run_workload(kWorkloads, argc, argv);
}
