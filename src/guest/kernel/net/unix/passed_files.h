#pragma once

#include "guest/kernel/core/timer.h"
#include "guest/kernel/net/unix/unix_names.h"

namespace simclock::kernel {

// Closes the files that were sent over a guest's Unix sockets and can never be received.
class PassedFiles final : private Timer {
 public:
  PassedFiles(Kernel& kernel, UnixNames::List& sockets);

  void note_sent(const FileList& files);
  // Sockets that were sent over each other keep each other open. As on Linux, a search for such rings follows the
  // end of any Unix socket.
  void note_socket_gone();
  // Among them may be sockets that hold more, to any depth.
  void close(FileList files);
  // At power loss.
  void close_all();

 private:
  void on_expiry() override;

  Kernel& kernel_;
  UnixNames::List& sockets_;
  Instant next_search_;
  FileList to_close_;
  bool closing_ = false;
  bool sockets_may_be_in_flight_ = false;
};

}  // namespace simclock::kernel
