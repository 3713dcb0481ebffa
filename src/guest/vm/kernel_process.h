#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "guest/vm/link.h"
#include "guest/vm/memory_file.h"
#include "guest/vm/vm_failure.h"

namespace simclock::vm {

// One boot of a guest kernel, as a process of the host. Destroying it cuts the power. Make it in a WorkerScope.
class KernelProcess {
 public:
  using Message = Link::Message;

  KernelProcess(const std::filesystem::path& kernel, const std::vector<std::string>& arguments,
                const std::filesystem::path& folder, std::unique_ptr<MemoryFile> memory);
  KernelProcess(const KernelProcess&) = delete;
  KernelProcess& operator=(const KernelProcess&) = delete;
  ~KernelProcess();

  // Throws VmFailure if the guest has stopped its kernel. If the host has, it ends the worker.
  Message receive();
  void reply(const simclock_reply& reply, ByteView payload = {}) { link_.reply(reply, payload); }
  Link& link() { return link_; }
  [[nodiscard]] const MemoryFile& memory() const { return *memory_; }
  // No other kernel of this worker has had it.
  [[nodiscard]] uint64_t serial() const { return serial_; }
  // Of the kernel and its programs.
  [[nodiscard]] Duration cpu_time() const;

 private:
  void end_processes() const;
  [[noreturn]] void end_worker(const std::string& cause) const;
  [[nodiscard]] Message unless_last(const Message& message) const;
  [[nodiscard]] std::string last_words() const;

  std::filesystem::path console_;
  std::unique_ptr<MemoryFile> memory_;
  Link link_;
  pid_t pid_ = 0;
  uint64_t serial_;
};

}  // namespace simclock::vm
