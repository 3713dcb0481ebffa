#include "guest/kernel/net/socket/socket_address.h"

namespace simclock::kernel {

Result<SocketAddress> SocketAddress::read(machine::UserBytes from, uint32_t size) {
  SocketAddress address;
  if (size > address.bytes_.size()) {
    return Errno{EINVAL};
  }
  address.size_ = size;
  TRY(machine::copy_from_user({address.bytes_.data(), size}, from.address));
  return address;
}

Status SocketAddress::write(machine::UserBytes to, uint32_t room) const {
  return machine::copy_to_user(to.address, bytes().first(std::min<size_t>(room, size_)));
}

Status SocketAddress::write(machine::UserBytes to, machine::UserPtr<int> size) const {
  const int room = TRY(size.read());
  if (room < 0) {
    return Errno{EINVAL};
  }
  TRY(write(to, room));
  return size.write(static_cast<int>(size_));
}

}  // namespace simclock::kernel
