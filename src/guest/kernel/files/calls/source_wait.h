#pragma once

// A copy cannot wait. So a call that takes bytes from a program first waits for those of them that lie in mapped pages
// which the disk has yet to read. It ends such an attempt with wait_until_ready, even if its file is nonblocking.

#include <functional>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/files/user_buffer.h"

namespace simclock::kernel {

inline bool awaits_source(const Thread& thread) { return thread.call.source_due != kNever; }

// Whether part of the buffer may be on the disk, and the file would use its bytes.
bool has_cold_source(Thread& thread, File& file, const UserBuffer& buffer);
Result<size_t> take_cold_source(Thread& thread, File& file, UserBuffer& buffer,
                                const std::function<Result<size_t>(UserBuffer&)>& take);

// Hands `take` the buffer, or for a stream or a file one piece after another as they come. If it has to wait, it gives
// what has been taken so far, or EAGAIN, and awaits_source holds.
template <class Take>
Result<size_t> take_source(Thread& thread, File& file, UserBuffer& buffer, Take take) {
  if (awaits_source(thread) || has_cold_source(thread, file, buffer)) [[unlikely]] {
    return take_cold_source(thread, file, buffer, take);
  }
  return take(buffer);
}

// Linux holds a file's lock while a write waits for its source, so that later writes come after it.
struct WriteTurn {
  WriteTurn() = default;
  WriteTurn(const WriteTurn&) = delete;
  ~WriteTurn() { next.notify(); }

  WaitQueue next;
};

// For every call that changes a file's bytes or size. If so, it has to block. The node may be of any kind, or null.
bool waits_for_turn(Thread& thread, const Node* node);

}  // namespace simclock::kernel
