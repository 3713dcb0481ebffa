#pragma once

#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "guest/vm/linux/board/link.h"

namespace simclock::vm {

// The worker's end of the memory through which a VM's kernel speaks. The kernel has the first turn.
class Link {
 public:
  struct Message {
    simclock_request request;
    ByteView payload;  // Lasts until the kernel has its turn again.
  };

  Link();
  Link(const Link&) = delete;
  ~Link();

  // For the kernel to map.
  [[nodiscard]] const FileDescriptor& file() const { return file_; }
  // The next request. When all have been read, the kernel gets a turn. Nothing if that has not ended after a while.
  std::optional<Message> receive();
  // The kernel reads it in its next turn.
  void reply(const simclock_reply& reply, ByteView payload);
  // False if there is no room for it.
  bool offer(simclock_arrival arrival, ByteView packet);
  // Gives how many of them the kernel has taken.
  size_t withdraw_offers();
  simclock_uplink& uplink() { return shared_.uplink; }
  [[nodiscard]] const simclock_workspace& workspace() const { return shared_.workspace; }
  // All of the kernel's.
  [[nodiscard]] std::span<const int> host_processes() const;

 private:
  void pass_turn();
  bool await_turn();
  void share_cores();

  FileDescriptor file_;
  simclock_link& shared_;
  size_t read_ = 0;  // Of the requests' bytes.
  int core_ = -1;    // Where the worker was at the last turn.
  bool has_turn_ = false;
};

}  // namespace simclock::vm
