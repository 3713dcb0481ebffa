#pragma once

// The two sides of a pseudo-terminal. The master stands for the keyboard and screen, and programs use the slave.

#include <memory>

#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

inline constexpr uint32_t kTerminalSlaveMajor = 136;

// Opening /dev/ptmx: makes a terminal, and its entry in /dev/pts.
Result<std::shared_ptr<File>> open_new_terminal(Process& process, std::shared_ptr<Node> multiplexer, int flags);
// Opening /dev/tty.
Result<std::shared_ptr<File>> open_controlling_terminal(Process& process, std::shared_ptr<Node> alias, int flags);

}  // namespace simclock::kernel
