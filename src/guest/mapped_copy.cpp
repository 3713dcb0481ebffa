#include "guest/mapped_copy.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include "base/file_descriptor.h"

namespace simclock::guest {
namespace {

constexpr int kSeals = F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE;

// A note may outlast the descriptor that it names, so only the name and the seals vouch for a copy.
bool has_name(int descriptor, const std::string& name) {
  const std::string expected = "/memfd:" + name + " ";
  std::array<char, 64> shown{};
  return readlink(fmt::format("/proc/self/fd/{}", descriptor).c_str(), shown.data(), shown.size() - 1) > 0 &&
         std::string_view(shown.data()).starts_with(expected);
}

// A VM's kernel is run from its copy. Linux refuses the flag for that before 6.3, where it is not needed, and where
// vm.memfd_noexec is 2. A copy without it can still be mapped.
int create_runnable(const std::string& name) {
  constexpr unsigned kFlags = MFD_CLOEXEC | MFD_ALLOW_SEALING;
  constexpr unsigned kMfdExec = 0x10;
  const int runnable = memfd_create(name.c_str(), kFlags | kMfdExec);
  return runnable >= 0 ? runnable : memfd_create(name.c_str(), kFlags);
}

int open_for_reading(const FileDescriptor& file) {
  return open(fmt::format("/proc/self/fd/{}", file.get()).c_str(), O_RDONLY | O_CLOEXEC);
}

int open_shared(const FileDescriptor& note, const std::string& name) {
  std::array<char, 64> path{};
  if (pread(note.get(), path.data(), path.size() - 1, 0) <= 0) {
    return -1;
  }
  const FileDescriptor found(open(path.data(), O_PATH | O_CLOEXEC));
  if (!found || !has_name(found.get(), name)) {
    return -1;
  }
  const int copy = open_for_reading(found);
  if (copy >= 0 && (fcntl(copy, F_GET_SEALS) & kSeals) != kSeals) {
    close(copy);
    return -1;
  }
  return copy;
}

// Not a symbolic link, which would lead a tool that tidies the folder into another process's files.
FileDescriptor open_note(const char* folder, const std::string& name) {
  return FileDescriptor(
      open(fmt::format("{}/{}", folder, name).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
}

int make_copy(const std::string& name, const std::function<bool(int descriptor)>& fill) {
  const FileDescriptor made(create_runnable(name));
  // Before Linux 6.7, a sealed file cannot be mapped shared through a descriptor that is open for writing.
  return made && fill(made.get()) && fcntl(made.get(), F_ADD_SEALS, kSeals) == 0 ? open_for_reading(made) : -1;
}

}  // namespace

int open_mapped_copy(const std::filesystem::path& scratch, uint64_t checksum, std::string (*path_for_others)(int),
                     const std::function<bool(int descriptor)>& fill) {
  const std::string name = fmt::format("mapped-{:016x}", checksum);
  // Workers start together. If the note or its lock fails, that only costs another copy.
  const FileDescriptor note = open_note(scratch.c_str(), name);
  while (note && flock(note.get(), LOCK_EX) != 0 && errno == EINTR) {
  }
  if (const int shared = open_shared(note, name); shared >= 0) {
    return shared;
  }
  // This one has no lock, so that no run waits for another.
  const char* const common_folder = std::getenv(kCopiesOfOtherRuns);
  const FileDescriptor common_note = common_folder != nullptr ? open_note(common_folder, name) : FileDescriptor();
  const int inherited = open_shared(common_note, name);
  const int copy = inherited >= 0 ? inherited : make_copy(name, fill);
  if (copy < 0) {
    return -1;
  }
  // The newest run is likely to hold its descriptor longest.
  const std::string path = path_for_others(copy);
  for (const int each : {note.get(), common_note.get()}) {
    [[maybe_unused]] const ssize_t noted = pwrite(each, path.c_str(), path.size() + 1, 0);
  }
  return copy;
}

}  // namespace simclock::guest
