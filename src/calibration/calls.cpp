// The prices of plain calls, of files and of copying.

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "calibration/anonymous_memory.h"
#include "calibration/calibration.h"
#include "calibration/stopwatch.h"
#include "calibration/work_folder.h"

namespace simclock::calibration {
namespace {

constexpr int kCalls = 1000;

void measure_polling(Profile& profile) {
  constexpr int kFiles = 64;
  const FileDescriptor set(check_call(epoll_create1(EPOLL_CLOEXEC), "making an epoll set"));
  const std::vector<HostPipe> pipes(kFiles);
  std::array<epoll_event, kFiles> events{};
  const auto wait = [&] { epoll_wait(set.get(), events.data(), kFiles, 0); };
  profile.poll_call = time_each(kCalls, wait);
  for (const HostPipe& pipe : pipes) {
    epoll_event interest{.events = EPOLLOUT};
    check_call(epoll_ctl(set.get(), EPOLL_CTL_ADD, pipe.writer.get(), &interest), "watching a pipe");
  }
  profile.polled_file = (time_each(kCalls / 10, wait) - profile.poll_call) / kFiles;
}

void measure_names(Profile& profile, const WorkFolder& folder) {
  const std::string path = folder.path() / "name";
  // Making the file takes an open call's place, and is not told from opening it. So removing it pays for both.
  const Picoseconds made_and_removed = time_each(kCalls / 20, [&] {
    FileDescriptor::open(path, O_CREAT | O_WRONLY);
    unlink(path.c_str());
  });
  FileDescriptor::open(path, O_CREAT | O_WRONLY);
  struct stat status {};
  profile.path_call = time_each(kCalls, [&] { stat(path.c_str(), &status); });
  const Picoseconds opened_and_closed = time_each(kCalls / 2, [&] { close(open(path.c_str(), O_RDONLY)); });
  profile.open_call = opened_and_closed - profile.descriptor_call;
  profile.name_call = made_and_removed - opened_and_closed;
}

void measure_copying(Profile& profile, const WorkFolder& folder) {
  constexpr int64_t kWarmBytes = Profile::kWarmCopyBytes;
  const AnonymousMemory memory(size_t{64} << 20);
  memory.touch();
  const auto file = FileDescriptor::open(folder.path() / "contents", O_CREAT | O_RDWR);
  const Picoseconds written = time_once([&] { file.write_all({memory.data(), memory.size()}); });
  const auto read = [&](size_t size) { check_call(pread(file.get(), memory.data(), size, 0), "reading a file"); };
  profile.descriptor_call = time_each(kCalls, [&] { read(1); });
  profile.byte_copied = (time_each(kCalls / 10, [&] { read(kWarmBytes); }) - profile.descriptor_call) / kWarmBytes;
  const Picoseconds all_read = undisturbed<4>([&] { return time_once([&] { read(memory.size()); }); });
  profile.cold_byte_copied = all_read / memory.size();
  profile.file_page = (written - all_read) / memory.pages();
}

Picoseconds time_signal(const Profile& profile) {
  const auto previous = std::signal(SIGUSR1, [](int) {});
  const pid_t self = getpid();
  const Picoseconds sent_and_handled = time_each(kCalls / 4, [&] { kill(self, SIGUSR1); });
  std::signal(SIGUSR1, previous);
  return sent_and_handled - profile.path_call - profile.call;
}

}  // namespace

void measure_calls(Profile& profile) {
  timespec reading{};
  profile.clock_read = time_each(kCalls * 10, [&] { clock_gettime(CLOCK_MONOTONIC, &reading); });
  profile.call = time_each(kCalls, [] { syscall(SYS_getppid); });
  measure_polling(profile);
  const WorkFolder folder;
  measure_copying(profile, folder);
  measure_names(profile, folder);
  profile.signal = time_signal(profile);
}

// So far a byte's price is that of the bare copy, which is what the network's timings hold. Most bytes also need a
// buffer, or are not in the nearest caches. So it becomes the mean of that and of a pipe's price.
void measure_buffering(Profile& profile) {
  const HostPipe pipe;
  Bytes bytes(
      std::min<size_t>(check_call(fcntl(pipe.writer.get(), F_GETPIPE_SZ), "sizing a pipe"), Profile::kWarmCopyBytes));
  const Picoseconds passed = time_each(kCalls / 10, [&] {
    pipe.writer.write_all(bytes);
    std::ignore = pipe.reader.read_fully(bytes);
  });
  profile.byte_copied = (profile.byte_copied + (passed / 2 - profile.descriptor_call) / std::ssize(bytes)) / 2;
}

}  // namespace simclock::calibration
