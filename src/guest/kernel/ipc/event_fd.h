#pragma once

#include <cstdint>

#include "guest/kernel/files/file.h"

namespace simclock::kernel {

class EventFd final : public File {
 public:
  EventFd(uint64_t count, bool semaphore, int flags) : File(O_RDWR | flags), count_(count), semaphore_(semaphore) {}

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Events poll() override;
  [[nodiscard]] std::string link_text() const override { return "anon_inode:[eventfd]"; }

  // Adds one, for the kernel itself.
  void ring();

 private:
  uint64_t count_;
  bool semaphore_;
};

}  // namespace simclock::kernel
