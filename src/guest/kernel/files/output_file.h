#pragma once

#include "guest/guest.h"
#include "guest/kernel/core/timer.h"
#include "guest/kernel/files/file.h"

namespace simclock::kernel {

class Kernel;
class Process;

// Standard output or error. To the guest it is a pipe whose reader always keeps up.
class OutputFile final : public File {
 public:
  OutputFile(guest::OutputStream stream, uint64_t inode, uint32_t owner, int flags = O_WRONLY)
      : File(flags), inode_(inode), owner_(owner), stream_(stream) {}

  Result<size_t> read(Thread&, UserBuffer&) override { return 0; }
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Events poll() override { return is_full() ? 0 : EPOLLOUT | EPOLLWRNORM; }
  [[nodiscard]] InodeFacts inode_facts() const override {
    return {Mount::kPipes, inode_, S_IFIFO | 0600, owner_, owner_};
  }
  [[nodiscard]] bool can_signal() const override { return true; }
  [[nodiscard]] std::string link_text() const override { return "pipe:[" + std::to_string(inode_) + "]"; }
  Result<std::shared_ptr<File>> reopen(int flags) override;

 private:
  struct Drain final : Timer {
    Drain(TimerQueue& queue, WaitQueue& writers) : Timer(queue), waiters(writers) {}
    void on_expiry() override { waiters.notify(EPOLLOUT | EPOLLWRNORM); }
    WaitQueue& waiters;
  };

  [[nodiscard]] bool is_full() const { return drain_ && drain_->deadline() != kNever; }

  // What one call writes waits in the arena until the call ends or blocks, so a huge one has to block now and then.
  Instant last_write_at_;
  size_t bytes_at_that_instant_ = 0;
  std::unique_ptr<Drain> drain_;
  uint64_t inode_;
  uint32_t owner_;
  guest::OutputStream stream_;
};

// As guest::OpenLines has them.
void end_lines_of(const Process& process, bool is_by_signal);
void break_off_all_lines(Kernel& kernel);

}  // namespace simclock::kernel
