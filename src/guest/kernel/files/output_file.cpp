#include "guest/kernel/files/output_file.h"

#include <sys/wait.h>

#include <array>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/storage/host_io.h"

namespace simclock::kernel {
namespace {

// Whoever has sent the signal may write before its victim gets the core to die on.
void break_off_line_of_the_doomed(Kernel& kernel, guest::OutputStream stream) {
  const Process* writer = kernel.processes().find(kernel.open_lines().writer_of(stream));
  if (writer != nullptr && writer->exit_status && WIFSIGNALED(*writer->exit_status)) {
    kernel.write_output(stream, {});
  }
}

}  // namespace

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
    break_off_line_of_the_doomed(kernel, stream_);
    kernel.write_output(stream_, bytes);
    kernel.open_lines().note_write(stream_, bytes, thread.process().pid);
    done += bytes.size();
    bytes_at_that_instant_ += bytes.size();
  }
  return done;
}

Result<std::shared_ptr<File>> OutputFile::reopen(int flags) {
  return std::make_shared<OutputFile>(stream_, inode_, owner_, flags);
}

}  // namespace simclock::kernel
