#include "guest/vm/kernel_process.h"

#include <fcntl.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/child_process.h"
#include "base/error.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/machine/processes/spawning.h"
#include "guest/vm/shared_files.h"
#include "guest/vm/translation/translator.h"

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
                             const std::filesystem::path& folder, std::unique_ptr<MemoryFile> memory)
    : console_(folder / "console"), memory_(std::move(memory)) {
  static uint64_t last_serial = 0;
  serial_ = ++last_serial;
  const FileDescriptor nothing = FileDescriptor::open("/dev/null", O_RDWR);
  const FileDescriptor console = FileDescriptor::open(console_, O_WRONLY | O_CREAT | O_TRUNC);
  // A dead kernel's programs count against the host's limit on processes until someone waits for them.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  pid_ = start_child({
      .arguments = arguments,
      .descriptors = {nothing.get(), nothing.get(), console.get(), link_.file().get(), memory_->descriptor().get(),
                      Translator::of_worker().file().get(), SharedFiles::of_worker().file().get()},
      .program = kernel,
      .folder = folder,
      // The host would bring an rseq area up to date at each switch.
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
    if (const std::optional<Message> message = link_.receive()) {
      return unless_last(*message);
    }
    // The first process ends when any of them does.
    if (machine::spawning::has_died(pid_)) {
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

Duration KernelProcess::cpu_time() const {
  const auto time_of = [](pid_t pid) {
    clockid_t clock{};
    timespec used{};
    return clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &used) == 0
               ? std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec)
               : 0ns;
  };
  Duration total{};
  for (const pid_t pid : link_.host_processes()) {
    total += time_of(pid);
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
