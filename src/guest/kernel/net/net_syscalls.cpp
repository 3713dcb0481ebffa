#include <linux/netlink.h>
#include <sys/syscall.h>

#include "guest/kernel/ipc/descriptor_pair.h"
#include "guest/kernel/net/inet/icmp.h"
#include "guest/kernel/net/inet/udp.h"
#include "guest/kernel/net/netlink/netlink_socket.h"
#include "guest/kernel/net/socket/socket_call.h"
#include "guest/kernel/net/tcp/tcp_socket.h"
#include "guest/kernel/net/unix/unix_datagram_socket.h"
#include "guest/kernel/net/unix/unix_stream_socket.h"
#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {
namespace {

constexpr int kCreationFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kMaxOptionBytes = 4096;

using NewSocket = Result<std::shared_ptr<Socket>>;

NewSocket make_inet_socket(Kernel& kernel, int family, int type, int protocol) {
  if (protocol < 0 || protocol >= IPPROTO_MAX) {
    return Errno{EINVAL};
  }
  if (type == SOCK_STREAM && (protocol == 0 || protocol == IPPROTO_TCP)) {
    return std::make_shared<TcpSocket>(kernel, family);
  }
  if (type == SOCK_DGRAM && (protocol == 0 || protocol == IPPROTO_UDP)) {
    return std::make_shared<UdpSocket>(kernel, family);
  }
  // ping and its like carry on with IPv4 after this error.
  if (family == AF_INET6 && (type == SOCK_RAW || protocol == IPPROTO_ICMPV6 || protocol == IPPROTO_ICMP)) {
    return Errno{EAFNOSUPPORT};
  }
  if (type == SOCK_DGRAM && protocol == IPPROTO_ICMP) {
    return std::make_shared<PingSocket>(kernel);
  }
  if (type == SOCK_RAW && protocol == IPPROTO_ICMP) {
    return std::make_shared<RawIcmpSocket>(kernel);
  }
  if (type == SOCK_RAW) {
    kernel.warn("raw sockets are supported only for ICMP");
    return Errno{EPERM};
  }
  return Errno{type == SOCK_STREAM || type == SOCK_DGRAM ? EPROTONOSUPPORT : ESOCKTNOSUPPORT};
}

Result<std::shared_ptr<UnixSocket>> make_unix_socket(Kernel& kernel, int type, int protocol) {
  if (protocol != 0 && protocol != PF_UNIX) {
    return Errno{EPROTONOSUPPORT};
  }
  if (type == SOCK_STREAM || type == SOCK_SEQPACKET) {
    return std::make_shared<UnixStreamSocket>(kernel, type);
  }
  if (type == SOCK_DGRAM || type == SOCK_RAW) {
    return std::make_shared<UnixDatagramSocket>(kernel);
  }
  return Errno{ESOCKTNOSUPPORT};
}

NewSocket make_netlink_socket(Kernel& kernel, int type, int protocol) {
  if (type != SOCK_RAW && type != SOCK_DGRAM) {
    return Errno{ESOCKTNOSUPPORT};
  }
  if (protocol != NETLINK_ROUTE && protocol != NETLINK_SOCK_DIAG) {
    return Errno{EPROTONOSUPPORT};
  }
  return std::make_shared<NetlinkSocket>(kernel, type, protocol);
}

NewSocket make_socket(Kernel& kernel, int family, int type_and_flags, int protocol) {
  const int type = type_and_flags & ~kCreationFlags;
  if (type < 0 || type > SOCK_PACKET) {
    return Errno{EINVAL};
  }
  switch (family) {
    case AF_INET:
    case AF_INET6:
      return make_inet_socket(kernel, family, type, protocol);
    case AF_UNIX:
      return TRY(make_unix_socket(kernel, type, protocol));
    case AF_NETLINK:
      return make_netlink_socket(kernel, type, protocol);
    case AF_PACKET:
      kernel.warn("packet sockets are not supported");
      [[fallthrough]];
    default:
      return Errno{EAFNOSUPPORT};
  }
}

Result<int> install(Thread& thread, std::shared_ptr<Socket> socket, int flags) {
  socket->status_flags |= flags & SOCK_NONBLOCK;
  socket->set_creator(thread.process().credentials);
  return thread.add_file(std::move(socket), (flags & SOCK_CLOEXEC) != 0);
}

SyscallResult sys_socket(Thread& thread, int family, int type, int protocol) {
  // Any user may ping, as though the program's file gave it the capability, which only the bounding set prevents.
  if (family == AF_INET && (type & ~kCreationFlags) == SOCK_RAW &&
      (thread.process().credentials.capabilities.bounding >> CAP_NET_RAW & 1) == 0) {
    return Errno{EPERM};
  }
  return install(thread, TRY(make_socket(thread.kernel(), family, type, protocol)), type);
}

SyscallResult sys_socketpair(Thread& thread, int family, int type, int protocol, UserPtr<DescriptorPair> result) {
  std::shared_ptr<Socket> first = TRY(make_socket(thread.kernel(), family, type, protocol));
  std::shared_ptr<Socket> second = TRY(make_socket(thread.kernel(), family, type, protocol));
  if (family != AF_UNIX) {
    return Errno{EOPNOTSUPP};
  }
  static_cast<UnixSocket&>(*first).pair_with(thread.process(), static_cast<UnixSocket&>(*second));
  for (Socket* socket : {first.get(), second.get()}) {
    socket->status_flags |= type & SOCK_NONBLOCK;
    socket->set_creator(thread.process().credentials);
  }
  return add_descriptor_pair(thread, std::move(first), std::move(second), (type & SOCK_CLOEXEC) != 0, result);
}

SyscallResult sys_bind(Thread& thread, int fd, UserBytes address, uint32_t size) {
  Socket& socket = *TRY(find_socket(thread, fd));
  return socket.bind(thread, TRY(SocketAddress::read(address, size)));
}

SyscallResult sys_listen(Thread& thread, int fd, uint32_t backlog) {
  return TRY(find_socket(thread, fd))->listen(thread, std::min(backlog, kMaxBacklog));
}

SyscallResult sys_connect(Thread& thread, int fd, UserBytes address, uint32_t size) {
  Socket& socket = *TRY(find_socket(thread, fd));
  const Status result = socket.connect(thread, TRY(SocketAddress::read(address, size)));
  if (!result.is(EINPROGRESS) && !result.is(EALREADY) && !result.is(EAGAIN)) {
    return result;
  }
  if (const SyscallResult waiting = wait_until_ready(thread, fd, socket, EPOLLOUT); waiting.blocked()) {
    return waiting;
  }
  return thread.call.retried && result.is(EALREADY) ? Errno{EINPROGRESS} : result.error();
}

SyscallResult sys_accept4(Thread& thread, int fd, UserBytes address, UserPtr<int> size, int flags) {
  Socket& listener = *TRY(find_socket(thread, fd));
  if ((flags & ~kCreationFlags) != 0) {
    return Errno{EINVAL};
  }
  // With no descriptor to give, the connection stays in the queue.
  TRY(thread.check_room_for_file());
  SocketAddress peer;
  NewSocket accepted = listener.accept(peer);
  if (!accepted) {
    return accepted.is(EAGAIN) ? wait_until_ready(thread, fd, listener, EPOLLIN) : accepted.error();
  }
  if (address) {
    TRY(peer.write(address, size));
  }
  return install(thread, std::move(*accepted), flags);
}

SyscallResult sys_accept(Thread& thread, int fd, UserBytes address, UserPtr<int> size) {
  return sys_accept4(thread, fd, address, size, 0);
}

SyscallResult sys_shutdown(Thread& thread, int fd, int how) {
  Socket& socket = *TRY(find_socket(thread, fd));
  if (how < SHUT_RD || how > SHUT_RDWR) {
    return Errno{EINVAL};
  }
  return socket.shutdown(how != SHUT_WR, how != SHUT_RD);
}

SyscallResult sys_getsockname(Thread& thread, int fd, UserBytes address, UserPtr<int> size) {
  return TRY(find_socket(thread, fd))->local_address().write(address, size);
}

SyscallResult sys_getpeername(Thread& thread, int fd, UserBytes address, UserPtr<int> size) {
  Socket& socket = *TRY(find_socket(thread, fd));
  return TRY(socket.peer_address()).write(address, size);
}

SyscallResult sys_setsockopt(Thread& thread, int fd, int level, int name, UserBytes value, int size) {
  Socket& socket = *TRY(find_socket(thread, fd));
  if (size < 0) {
    return Errno{EINVAL};
  }
  Bytes bytes(std::min(size, kMaxOptionBytes));
  // IPv6 takes a null pointer for zeros.
  if (value || level != SOL_IPV6) {
    TRY(machine::copy_from_user(bytes, value.address));
  }
  if (!thread.process().credentials.has(CAP_NET_ADMIN)) {
    TRY(check_unprivileged_setting(socket.options(), level, name, bytes));
  }
  return socket.set_option(level, name, bytes);
}

SyscallResult sys_getsockopt(Thread& thread, int fd, int level, int name, UserBytes value, UserPtr<int> size) {
  Socket& socket = *TRY(find_socket(thread, fd));
  const int room = TRY(size.read());
  if (room < 0) {
    return Errno{EINVAL};
  }
  Bytes bytes = TRY(socket.get_option(level, name));
  // Where there is no room for an int, IPv4 gives a small number as one byte.
  if (level == SOL_IP && name != IP_MULTICAST_IF && room < static_cast<int>(sizeof(int)) &&
      bytes.size() == sizeof(int) && load<uint32_t>(bytes.data()) <= UINT8_MAX) {
    bytes.resize(1);
  }
  if (level == SOL_SOCKET && name == SO_MAX_PACING_RATE && room < std::ssize(bytes)) {
    bytes = option_bytes<uint32_t>(std::min<uint64_t>(load<uint64_t>(bytes.data()), UINT32_MAX));
  }
  bytes.resize(std::min<size_t>(bytes.size(), room));
  TRY(machine::copy_to_user(value.address, bytes));
  return size.write(static_cast<int>(bytes.size()));
}

}  // namespace

void add_net_syscalls(SyscallTable& table) {
  add_message_syscalls(table);
  table.add<sys_socket>(SYS_socket);
  table.add<sys_socketpair>(SYS_socketpair);
  table.add<sys_bind>(SYS_bind);
  table.add<sys_listen>(SYS_listen);
  table.add<sys_connect>(SYS_connect);
  table.add<sys_accept>(SYS_accept);
  table.add<sys_accept4>(SYS_accept4);
  table.add<sys_shutdown>(SYS_shutdown);
  table.add<sys_getsockname>(SYS_getsockname);
  table.add<sys_getpeername>(SYS_getpeername);
  table.add<sys_setsockopt>(SYS_setsockopt);
  table.add<sys_getsockopt>(SYS_getsockopt);
}

}  // namespace simclock::kernel
