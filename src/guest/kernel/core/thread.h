#pragma once

#include <cstdint>
#include <memory>

#include "base/time.h"
#include "guest/kernel/core/syscall.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

class DescriptorTable;
class File;
class Kernel;
class Process;

// What a signal with a handler does to a blocked call.
enum class OnSignal : uint8_t {
  kRestart,    // EINTR, or begin again under SA_RESTART.
  kInterrupt,  // Always EINTR.
  kIgnore,     // It waits, as for the disk. Only death ends it.
};

// What a call keeps between attempts. It starts cleared.
struct CallState {
  bool retried = false;
  Instant deadline = kNever;   // Set it on the first attempt: the thread is woken then.
  int64_t progress = 0;        // If a signal ends the call and this is positive, it is the result.
  uint32_t stage = 0;          // The handler's own.
  std::shared_ptr<File> file;  // Holds the file open while the call waits, as Linux does.
};

class Thread {
 public:
  Kernel& kernel();
  Process& process();
  DescriptorTable& descriptors();
  [[nodiscard]] int tid() const;

  CallState call;

  // Adds a reason to wake. All are dropped when the attempt ends without blocking, or the thread wakes.
  void wait_on(WaitQueue& queue, Events events = kAnyEvent);
  // Waking may be spurious. A signal wakes the thread for one more attempt, and ends the call if that blocks again.
  Blocked block(OnSignal on_signal = OnSignal::kRestart);
  [[nodiscard]] bool deadline_passed() const;
  [[nodiscard]] bool signal_pending() const;

  // For ppoll and its like: blocks these signals instead until the call, and any handler that it lets in, is over.
  void use_signal_mask_for_call(uint64_t mask);
  // Sends a signal to this thread, from the kernel: SIGPIPE, for one.
  void raise(int signal);
};

}  // namespace simclock::kernel
