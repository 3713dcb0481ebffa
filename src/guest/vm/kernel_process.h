#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// The VM cannot go on, and would not on any host. That fails the run, but not the worker.
class VmFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One boot of a guest kernel, as a process of the host. Destroying it cuts the power.
class KernelProcess {
 public:
  struct Message {
    simclock_request request;
    ByteView payload;  // Lasts until the next receive().
  };

  KernelProcess(const std::filesystem::path& kernel, const std::vector<std::string>& arguments,
                const std::filesystem::path& folder, const FileDescriptor& disk, const FileDescriptor& translations);
  KernelProcess(const KernelProcess&) = delete;
  KernelProcess& operator=(const KernelProcess&) = delete;
  ~KernelProcess();

  // Throws VmFailure if the guest has stopped its kernel. If the host has, it ends the worker.
  Message receive();
  void reply(const simclock_reply& reply, ByteView payload = {});
  // Of the kernel, and of the programs that still run.
  [[nodiscard]] Duration cpu_time() const;

 private:
  void end_processes() const;
  [[noreturn]] void end_worker(const std::string& cause) const;
  [[nodiscard]] Message unless_last(const Message& message) const;
  [[nodiscard]] std::string last_words() const;

  std::filesystem::path console_;
  FileDescriptor link_;
  pid_t pid_ = 0;
  std::array<uint8_t, sizeof(simclock_request) + SIMCLOCK_MAX_PAYLOAD> buffer_;
};

}  // namespace simclock::vm
