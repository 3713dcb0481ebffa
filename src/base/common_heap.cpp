#include "base/common_heap.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <new>

#include "base/error.h"
#include "base/on_exit.h"
#include "base/sparse_memory.h"

namespace simclock {
namespace {

// The heap begins with it.
struct Header {
  const void* root;  // Null until all is made, so another process begins again if the maker dies.
  uint64_t used;
};
Header* header = nullptr;

void set_lock(const FileDescriptor& file, short type) {
  const struct flock lock { .l_type = type, .l_whence = SEEK_SET };
  if (TEMP_FAILURE_RETRY(fcntl(file.get(), F_SETLKW, &lock)) != 0) {
    throw_errno("locking the memory that workers have in common");
  }
}

}  // namespace

void* CommonHeap::allocate(size_t size, size_t alignment) {
  const uint64_t start = header->used + -header->used % alignment;
  if (size >= kMostBytes - start) {
    throw std::bad_alloc();
  }
  header->used = start + size;
  return reinterpret_cast<uint8_t*>(header) + start;
}

uint8_t* CommonHeap::start_of(Part part) {
  return reinterpret_cast<uint8_t*>(kAddress + (part == Part::kLasting ? 0 : kMostBytes));
}

void CommonHeap::drop(Part part) { munmap(start_of(part), reinterpret_cast<Header*>(start_of(part))->used); }

// The heap lies in the file's second half.
const void* CommonHeap::root_of(Part part, const FileDescriptor& file, const std::function<const void*()>& make) {
  resize_sparse_memory_file(file, 2 * kMostBytes);
  uint8_t* const start = start_of(part);
  if (mmap(start, kMostBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED_NOREPLACE, file.get(), kMostBytes) !=
      start) {
    throw InputError(cause_of_refused_memory());
  }
  header = reinterpret_cast<Header*>(start);
  set_lock(file, F_WRLCK);
  if (header->root == nullptr) {
    header->used = sizeof(Header);
    is_filling = true;
    const OnExit filled([] { is_filling = false; });
    header->root = make();
    fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kMostBytes);
  }
  set_lock(file, F_UNLCK);
  const uint64_t kept = header->used + -header->used % getpagesize();
  munmap(start + kept, kMostBytes - kept);
  mprotect(start, kept, PROT_READ);
  if (part == Part::kPassing) {
    madvise(start, kept, MADV_DONTFORK);
  }
  return header->root;
}

}  // namespace simclock
