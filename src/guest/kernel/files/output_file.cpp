#include "guest/kernel/files/output_file.h"

#include <sys/wait.h>

#include <array>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/storage/host_io.h"

namespace simclock::kernel {
namespace {

class KernelOutlet final : public guest::OpenLines::Outlet {
 public:
  explicit KernelOutlet(Kernel& kernel) : kernel_(kernel) {}

 private:
  void write_output(guest::OutputStream stream, ByteView text) override { kernel_.write_output(stream, text); }
  void write_note(std::string_view text) override { kernel_.outbox().add_note(kernel_.now(), text); }

  Kernel& kernel_;
};

bool descends_from(const Process& process, int ancestor) {
  const Process* next = &process;
  while (next != nullptr && next->pid != ancestor) {
    next = process.kernel().processes().find(next->parent_pid);
  }
  return next != nullptr;
}

void write_as(const Process& process, guest::OutputStream stream, ByteView text) {
  Kernel& kernel = process.kernel();
  // Whoever has sent a signal may write before its victim gets the core to die on.
  for (const int pid : kernel.open_lines().pids()) {
    const Process* other = kernel.processes().find(pid);
    if (other != nullptr && other->exit_status) {
      end_lines_of(*other, WIFSIGNALED(*other->exit_status));
    }
  }
  KernelOutlet outlet(kernel);
  kernel.open_lines().write(
      outlet, kernel.now(), stream, text,
      {process.pid, process.origin, process.started, [&](int pid) { return descends_from(process, pid); },
       kernel.processes().init->is_of_earlier_life(process)});
}

}  // namespace

void end_lines_of(const Process& process, bool is_by_signal) {
  KernelOutlet outlet(process.kernel());
  process.kernel().open_lines().note_end(outlet, process.pid, is_by_signal);
}

void break_off_all_lines(Kernel& kernel) {
  KernelOutlet outlet(kernel);
  kernel.open_lines().note_kill(outlet);
}

Result<size_t> OutputFile::write(Thread& thread, UserBuffer& buffer) {
  std::array<uint8_t, kChunkBytes> chunk;
  constexpr size_t kMostAtOnce = 16 << 20;
  Kernel& kernel = thread.kernel();
  if (std::exchange(last_write_at_, kernel.now()) != kernel.now()) {
    bytes_at_that_instant_ = 0;
  }
  size_t done = 0;
  while (buffer.remaining() > 0) {
    if (bytes_at_that_instant_ >= kMostAtOnce) [[unlikely]] {
      drain_ = std::make_unique<Drain>(kernel.timers(), waiters);
      drain_->set(kernel.now() + 1ns);
      return done > 0 ? Result<size_t>(done) : Errno{EAGAIN};
    }
    const auto bytes = std::span(chunk).first(std::min(chunk.size(), buffer.remaining()));
    if (!buffer.copy_in(bytes)) {
      return done > 0 ? Result<size_t>(done) : Errno{EFAULT};
    }
    write_as(thread.process(), stream_, bytes);
    done += bytes.size();
    bytes_at_that_instant_ += bytes.size();
  }
  return done;
}

Result<std::shared_ptr<File>> OutputFile::reopen(int flags) {
  return std::make_shared<OutputFile>(stream_, inode_, owner_, flags);
}

}  // namespace simclock::kernel
