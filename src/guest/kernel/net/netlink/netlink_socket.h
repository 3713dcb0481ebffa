#pragma once

#include <cstdint>
#include <list>

#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

// NETLINK_ROUTE and NETLINK_SOCK_DIAG, to read only. Interfaces never change, so a subscriber hears nothing.
class NetlinkSocket final : public Socket {
 public:
  NetlinkSocket(Kernel& kernel, uint8_t type, uint8_t protocol) : Socket(kernel, {AF_NETLINK, type, protocol}) {}

  Status bind(Thread& thread, const SocketAddress& address) override;
  Status connect(Thread& thread, const SocketAddress& address) override;
  [[nodiscard]] SocketAddress local_address() const override;
  [[nodiscard]] Result<SocketAddress> peer_address() const override;
  Result<size_t> send(Thread& thread, UserBuffer& buffer, const Outgoing& message) override;
  Result<size_t> receive(UserBuffer& buffer, Incoming& message) override;
  Status set_option(int level, int name, ByteView value) override;
  Events poll() override { return kWritable | events_if(!replies_.empty(), kReadable); }

 private:
  [[nodiscard]] Result<size_t> unread_bytes() const override { return Errno{ENOTTY}; }
  [[nodiscard]] bool has_option_level(int level) const override { return level == SOL_NETLINK; }

  void take_port(Thread& thread, uint32_t wanted);

  uint32_t port_ = 0;
  uint32_t groups_ = 0;
  std::list<Bytes> replies_;
};

}  // namespace simclock::kernel
