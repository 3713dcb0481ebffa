#include "guest/kernel/net/netlink/netlink_socket.h"

#include <linux/netlink.h>

#include <algorithm>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/net/netlink/route_requests.h"
#include "guest/kernel/net/netlink/socket_requests.h"
#include "guest/kernel/net/network_stack.h"

namespace simclock::kernel {
namespace {

SocketAddress netlink_address(uint32_t port, uint32_t groups) {
  return SocketAddress(bytes_of(sockaddr_nl{.nl_family = AF_NETLINK, .nl_pid = port, .nl_groups = groups}));
}

}  // namespace

// Only the kernel ever writes to a socket, so ports need not be unique.
void NetlinkSocket::take_port(Thread& thread, uint32_t wanted) {
  if (port_ == 0) {
    port_ = wanted != 0 ? wanted : thread.process().pid;
  }
}

Status NetlinkSocket::bind(Thread& thread, const SocketAddress& address) {
  const auto wanted = TRY(address.as<sockaddr_nl>());
  if (wanted.nl_family != AF_NETLINK) {
    return Errno{EINVAL};
  }
  take_port(thread, wanted.nl_pid);
  groups_ = wanted.nl_groups;
  return {};
}

Status NetlinkSocket::connect(Thread& thread, const SocketAddress& address) {
  if (TRY(address.as<sockaddr_nl>()).nl_pid != 0) {
    return Errno{EPERM};
  }
  take_port(thread, 0);
  return {};
}

// An address has room only for the first 32 groups.
Status NetlinkSocket::set_option(int level, int name, ByteView value) {
  if (level != SOL_NETLINK || (name != NETLINK_ADD_MEMBERSHIP && name != NETLINK_DROP_MEMBERSHIP)) {
    return Socket::set_option(level, name, value);
  }
  const auto group = TRY(option_value<uint32_t>(value));
  if (group == 0) {
    return Errno{EINVAL};
  }
  const uint32_t bit = group <= 32 ? 1U << (group - 1) : 0;
  groups_ = name == NETLINK_ADD_MEMBERSHIP ? groups_ | bit : groups_ & ~bit;
  return {};
}

SocketAddress NetlinkSocket::local_address() const { return netlink_address(port_, groups_); }

Result<SocketAddress> NetlinkSocket::peer_address() const { return netlink_address(0, 0); }

Result<size_t> NetlinkSocket::send(Thread& thread, UserBuffer& buffer, const Outgoing&) {
  if (buffer.remaining() > buffer_size(option::kSendBuffer)) {
    return Errno{EMSGSIZE};
  }
  take_port(thread, 0);
  Bytes requests(buffer.remaining());
  TRY(buffer.copy_in(requests));
  const netlink::Asker asker{port_, options_.has(option::kCapAcknowledgement), options_.has(option::kStrictRequests),
                             options_.has(option::kExplainErrors)};
  for (ByteView rest = requests; rest.size() >= sizeof(nlmsghdr);) {
    const size_t size = load<nlmsghdr>(rest.data()).nlmsg_len;
    if (size < sizeof(nlmsghdr) || size > rest.size()) {
      break;
    }
    replies_.splice(replies_.end(), kind().protocol == NETLINK_ROUTE
                                        ? answer_route_request(kernel_.network().ip(), asker, rest.first(size))
                                        : answer_socket_request(thread.process(), asker, rest.first(size)));
    rest = rest.subspan(std::min<size_t>(NLMSG_ALIGN(size), rest.size()));
  }
  waiters.notify(kReadable);
  return requests.size();
}

Result<size_t> NetlinkSocket::receive(UserBuffer& buffer, Incoming& message) {
  if (replies_.empty()) {
    return Errno{EAGAIN};
  }
  const Result<size_t> result = copy_message(replies_.front(), buffer, message);
  if (message.source != nullptr) {
    *message.source = netlink_address(0, 0);
  }
  if (message.controls != nullptr && options_.has(option::kReportGroup)) {
    message.controls->add(SOL_NETLINK, NETLINK_PKTINFO, bytes_of(nl_pktinfo{}));
  }
  if (message.controls != nullptr && options_.has(option::kPassCredentials)) {
    message.controls->add(SOL_SOCKET, SCM_CREDENTIALS, bytes_of(ucred{}));
  }
  if (!message.has(MSG_PEEK)) {
    replies_.pop_front();
  }
  return result;
}

}  // namespace simclock::kernel
