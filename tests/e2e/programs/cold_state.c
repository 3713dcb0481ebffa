// Holds a large heap and a large mapped file, and changes a few of their pages in many ways. After each change it
// checks every page, and exits with 1 if one is wrong. With an argument, it starts a second program that does the same.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 5000, kBytes = kPages * kPage, kReadWrite = PROT_READ | PROT_WRITE };
typedef struct {
  uint64_t mark;
  char rest[kPage - sizeof(uint64_t)];
} Page;

static uint64_t in_heap[kPages];
static uint64_t in_file[kPages];

static Page* change_heap(Page* heap, int file, long page, uint64_t mark) {
  switch (random() % 40) {
    case 0:
      madvise(&heap[page], kPage, MADV_DONTNEED);
      in_heap[page] = 0;
      return heap;
    case 1:
      mmap(&heap[page], kPage, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
      in_heap[page] = 0;
      return heap;
    case 2:
      in_heap[page] = pread(file, &heap[page], kPage, page * kPage) == kPage ? in_file[page] : mark;
      return heap;
    case 3:
      return mremap(heap, kBytes, kBytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                    mmap(NULL, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    default:
      heap[page].mark = in_heap[page] = mark;
      return heap;
  }
}

static int change_file(Page* mapped, int file, long page, uint64_t mark) {
  const long way = random() % 10;
  if (way == 0) {
    in_file[page] = 0;
    return fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, page * kPage, kPage);
  }
  if (way == 1) {
    memset(&in_file[kPages - 10], 0, 10 * sizeof mark);
    return ftruncate(file, kBytes - 10 * kPage) || ftruncate(file, kBytes);
  }
  in_file[page] = mark;
  if (way == 2 && mark > kPages + 150) {
    mprotect(&mapped[page], kPage, kReadWrite);
    mapped[page].mark = mark;
    return mprotect(&mapped[page], kPage, PROT_READ);
  }
  return pwrite(file, &mark, sizeof mark, page * kPage) != sizeof mark;
}

int main(int count, char** words) {
  if (count > 1 && fork() == 0) {
    return execl(words[0], words[0], NULL);
  }
  srandom(getpid());
  const int file = open(".", O_TMPFILE | O_RDWR, 0600);
  Page* heap = mmap(NULL, kBytes, kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long page = 0; page < kPages; ++page) {
    heap[page].mark = in_heap[page] = in_file[page] = page + 1;
  }
  int failed = write(file, heap, kBytes) != kBytes;
  Page* mapped = mmap(NULL, kBytes, PROT_READ, MAP_SHARED, file, 0);
  uint64_t* shared[] = {mmap(NULL, kPage, kReadWrite, MAP_SHARED | MAP_ANONYMOUS, -1, 0),
                        shmat(shmget(IPC_PRIVATE, kPage, 0600), NULL, 0)};
  for (uint64_t mark = kPages + 1; mark <= kPages + 200 && !failed; ++mark) {
    usleep(25000);
    heap = change_heap(heap, file, random() % kPages, mark);
    failed = change_file(mapped, file, random() % kPages, mark);
    failed |= ++*shared[0] != mark - kPages || ++*shared[1] != mark - kPages;
    for (long page = 0; page < kPages; ++page) {
      failed |= heap[page].mark != in_heap[page] || mapped[page].mark != in_file[page];
    }
  }
  puts(failed ? "wrong" : "right");
  wait(NULL);
  return failed;
}
