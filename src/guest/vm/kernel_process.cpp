#include "guest/vm/kernel_process.h"

#include <fcntl.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/child_process.h"
#include "base/error.h"
#include "guest/kernel/files/storage/host_io.h"

namespace simclock::vm {
namespace {

void prepare_to_be_kernel() {
  prctl(PR_SET_TSC, PR_TSC_ENABLE);
  personality(ADDR_NO_RANDOMIZE);  // The kernel checks that it took.
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  signal(SIGCHLD, SIG_DFL);
}

}  // namespace

KernelProcess::KernelProcess(const std::filesystem::path& kernel, const std::vector<std::string>& arguments,
                             const std::filesystem::path& folder, const FileDescriptor& disk,
                             const FileDescriptor& translations)
    : console_(folder / "console") {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw_errno("make a VM's link");
  }
  link_ = FileDescriptor(ends[0]);
  const FileDescriptor far_end(ends[1]);

  const FileDescriptor nothing = FileDescriptor::open("/dev/null", O_RDWR);
  const FileDescriptor console = FileDescriptor::open(console_, O_WRONLY | O_CREAT | O_TRUNC);
  // A dead kernel's programs count against the host's limit on processes until someone waits for them.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  pid_ = start_child({
      .arguments = arguments,
      .descriptors = {nothing.get(), nothing.get(), console.get(), far_end.get(), disk.get(), translations.get()},
      .program = kernel,
      .folder = folder,
      // Programs run in copies of the kernel's process that unmap its heap, where the host would write to an rseq area.
      .environment = {{"GLIBC_TUNABLES=glibc.pthread.rseq=0"}},
      .prepare = prepare_to_be_kernel,
  });
}

KernelProcess::~KernelProcess() { end_processes(); }

void KernelProcess::end_processes() const {
  kill(-pid_, SIGKILL);
  while (waitpid(-pid_, nullptr, __WALL) > 0 || errno == EINTR) {
  }
}

void KernelProcess::end_worker(const std::string& cause) const {
  end_processes();
  kernel::end_worker(cause);
}

KernelProcess::Message KernelProcess::receive() {
  while (true) {
    const ssize_t size = recv(link_.get(), buffer_.data(), buffer_.size(), 0);
    if (size >= static_cast<ssize_t>(sizeof(simclock_request))) {
      return unless_last(
          {load<simclock_request>(buffer_.data()), ByteView(buffer_).first(size).subspan(sizeof(simclock_request))});
    }
    if (size >= 0 || errno != EINTR) {
      end_worker("a VM's kernel was ended on this host" + last_words());
    }
  }
}

KernelProcess::Message KernelProcess::unless_last(const Message& message) const {
  if (message.request.kind == SIMCLOCK_STOPPED) {
    throw VmFailure("its kernel stopped: " + std::string(as_text(message.payload)));
  }
  if (message.request.kind == SIMCLOCK_HOST_FAILED) {
    const auto error = static_cast<int>(message.request.time);
    end_worker(std::string(as_text(message.payload)) + (error != 0 ? ": " + std::string(std::strerror(error)) : ""));
  }
  return message;
}

void KernelProcess::reply(const simclock_reply& reply, ByteView payload) {
  std::array<iovec, 2> parts{
      {{const_cast<simclock_reply*>(&reply), sizeof reply}, {const_cast<uint8_t*>(payload.data()), payload.size()}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  // If the kernel has gone, the next receive() says why.
  while (sendmsg(link_.get(), &message, MSG_NOSIGNAL) < 0 && errno == EINTR) {
  }
}

// Each of the VM's programs is a host process in the kernel's group.
Duration KernelProcess::cpu_time() const {
  Duration total{};
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    clockid_t clock{};
    timespec used{};
    if (pid > 0 && getpgid(pid) == pid_ && clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &used) == 0) {
      total += std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
    }
  }
  return total;
}

std::string KernelProcess::last_words() const {
  constexpr size_t kMostBytes = 300;
  std::string log = read_file(console_);
  log.erase(0, log.size() - std::min(log.size(), kMostBytes));
  std::ranges::replace(log, '\n', ' ');
  return log.empty() ? "" : ", after it said: " + log;
}

}  // namespace simclock::vm
