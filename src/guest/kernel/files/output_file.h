#pragma once

#include "guest/guest.h"
#include "guest/kernel/files/file.h"

namespace simclock::kernel {

// Standard output or error. To the guest it is a pipe that never fills.
class OutputFile final : public File {
 public:
  OutputFile(guest::OutputStream stream, uint64_t inode, uint32_t owner, int flags = O_WRONLY)
      : File(flags), inode_(inode), owner_(owner), stream_(stream) {}

  Result<size_t> read(Thread&, UserBuffer&) override { return 0; }
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Events poll() override { return EPOLLOUT | EPOLLWRNORM; }
  [[nodiscard]] InodeFacts inode_facts() const override {
    return {Mount::kPipes, inode_, S_IFIFO | 0600, owner_, owner_};
  }
  [[nodiscard]] bool can_signal() const override { return true; }
  [[nodiscard]] std::string link_text() const override { return "pipe:[" + std::to_string(inode_) + "]"; }
  Result<std::shared_ptr<File>> reopen(int flags) override;

 private:
  uint64_t inode_;
  uint32_t owner_;
  guest::OutputStream stream_;
};

}  // namespace simclock::kernel
