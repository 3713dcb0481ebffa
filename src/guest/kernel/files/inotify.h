#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "guest/kernel/files/file.h"

namespace simclock::kernel {

class Inotify final : public File {
 public:
  explicit Inotify(int flags);
  ~Inotify() override;

  // `mask` is as for inotify_add_watch. Gives the watch's number.
  Result<int> watch(const std::shared_ptr<Node>& node, uint32_t mask);
  Status unwatch(int number);

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override;
  Events poll() override { return queue_.empty() ? 0 : EPOLLIN | EPOLLRDNORM; }
  [[nodiscard]] bool can_signal() const override { return true; }
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;
  [[nodiscard]] std::string link_text() const override { return "anon_inode:inotify"; }

 private:
  class Watch;

  void push(int number, uint32_t event, std::string_view name = {}, uint32_t cookie = 0);

  std::map<int, std::unique_ptr<Watch>> watches_;
  std::list<Bytes> queue_;  // Each as the guest will read it.
  int next_number_ = 1;
};

}  // namespace simclock::kernel
