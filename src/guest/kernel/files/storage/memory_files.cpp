#include "guest/kernel/files/storage/memory_files.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <string>

#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_io.h"

namespace simclock::kernel {
namespace {

constexpr size_t kKeeperStackBytes = 64 << 10;

// To open a path, or with none, to close a descriptor. The answer is what the call returned.
struct Request {
  int number = -1;
  std::array<char, 48> path{};
};

// It shares its parent's memory, and runs only while the worker waits for it. It ends when its line is closed.
int keep(void* line_number) {
  const auto line = static_cast<int>(reinterpret_cast<intptr_t>(line_number));
  close_range(0, line - 1, 0);
  close_range(line + 1, UINT_MAX, 0);
  for (Request request; recv(line, &request, sizeof request, 0) > 0;) {
    const int result = request.number < 0 ? open(request.path.data(), O_RDWR) : close(request.number);
    send(line, &result, sizeof result, MSG_NOSIGNAL);
  }
  return 0;
}

int ask(int line, const Request& request) {
  int result = -1;
  if (TEMP_FAILURE_RETRY(send(line, &request, sizeof request, MSG_NOSIGNAL)) < 0 ||
      TEMP_FAILURE_RETRY(recv(line, &result, sizeof result, 0)) <= 0) {
    end_worker("a process that held a guest's mapped files has ended");
  }
  return result;
}

// The numbers of files on disk count up from 0.
descriptor_cache::Key key_of(GuestId guest, MemoryFiles::Handle file) {
  return {guest, ~(static_cast<uint64_t>(file.keeper) << 32 | static_cast<uint64_t>(file.number))};
}

[[noreturn]] void cannot_map() {
  host_failed(errno == EMFILE ? "spare a descriptor (raise ulimit -n) to map" : "map", "a file");
}

}  // namespace

MemoryFiles::Handle MemoryFiles::create(uint64_t size) {
  const int created = memfd_create("guest-file", MFD_CLOEXEC);
  rlimit limit{};
  if (created < 0 || ftruncate(created, static_cast<off_t>(size)) != 0 || getrlimit(RLIMIT_NOFILE, &limit) != 0) {
    cannot_map();
  }
  if (static_cast<rlim_t>(created) < limit.rlim_cur / 2) {
    return {created};
  }
  const Handle kept = hand_over(created);
  close(created);
  return kept;
}

MemoryFiles::Handle MemoryFiles::hand_over(int descriptor) {
  Request request;
  descriptor_cache::path_for_others(descriptor).copy(request.path.data(), request.path.size() - 1);
  for (int keeper = static_cast<int>(keepers_.size()) - 1; keeper >= 0; --keeper) {
    if (const int number = ask(keepers_[keeper].line, request); number >= 0) {
      return {number, keeper};
    }
  }
  std::array<int, 2> ends{};
  void* stack = mmap(nullptr, kKeeperStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (stack == MAP_FAILED || socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    cannot_map();
  }
  const pid_t pid = clone(keep, static_cast<char*>(stack) + kKeeperStackBytes, CLONE_VM | SIGCHLD,
                          reinterpret_cast<void*>(intptr_t{ends[1]}));
  close(ends[1]);
  const int number = pid < 0 ? -1 : ask(ends[0], request);
  if (number < 0) {
    cannot_map();
  }
  keepers_.push_back({pid, ends[0]});
  return {number, static_cast<int>(keepers_.size()) - 1};
}

int MemoryFiles::descriptor(Handle file) const {
  if (file.keeper < 0) {
    return file.number;
  }
  int descriptor = descriptor_cache::find(key_of(guest_, file));
  if (descriptor < 0) {
    const std::string path =
        "/proc/" + std::to_string(keepers_[file.keeper].pid) + "/fd/" + std::to_string(file.number);
    if ((descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC)) < 0) {
      host_failed("reopen", path);
    }
    descriptor_cache::insert(key_of(guest_, file), descriptor);
  }
  return descriptor;
}

void MemoryFiles::clear(Handle file, uint64_t offset, uint64_t length) const {
  if (length > 0 && TEMP_FAILURE_RETRY(fallocate(descriptor(file), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                                 static_cast<off_t>(offset), static_cast<off_t>(length))) != 0) {
    host_failed("free the cache of", "a file");
  }
}

void MemoryFiles::remove(Handle file) const {
  if (file.keeper < 0) {
    close(file.number);
  } else {
    descriptor_cache::forget(key_of(guest_, file));
    ask(keepers_[file.keeper].line, {file.number});
  }
}

void MemoryFiles::dismiss_keepers() const {
  for (const Keeper& keeper : keepers_) {
    close(keeper.line);
  }
}

}  // namespace simclock::kernel
