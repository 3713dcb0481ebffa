#pragma once

#include <memory>

#include "guest/kernel/files/terminal/terminal.h"
#include "guest/kernel/files/tree/node_file.h"

namespace simclock::kernel {

// What both sides of a pseudo-terminal answer.
class TerminalFile : public NodeFile {
 public:
  TerminalFile(std::shared_ptr<Node> node, int flags, std::shared_ptr<Terminal> terminal)
      : NodeFile(std::move(node), flags), terminal_(std::move(terminal)) {}

  [[nodiscard]] bool pollable() const final { return true; }
  [[nodiscard]] bool can_signal() const final { return true; }
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;

 protected:
  [[nodiscard]] virtual bool is_master() const = 0;

  std::shared_ptr<Terminal> terminal_;
  WakeForwarder wake_forwarder_{waiters};

 private:
  SyscallResult change(Thread& thread, uint32_t request, uint64_t argument);
  SyscallResult control_session(Process& process, uint32_t request, uint64_t argument);
  Status flush(uint64_t queue);
};

}  // namespace simclock::kernel
