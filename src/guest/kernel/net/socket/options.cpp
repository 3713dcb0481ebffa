#include "guest/kernel/net/socket/options.h"

#include <linux/pkt_sched.h>
#include <netinet/ip.h>

#include <algorithm>
#include <array>

namespace simclock::kernel {
namespace {

using namespace option;

constexpr uint8_t kSendFlowLabels = 33;  // IPV6_FLOWINFO_SEND, which <netinet/in.h> lacks.

constexpr Option number(uint16_t level, uint8_t name, int initial = 0) {
  return {level, name, initial, INT_MIN, INT_MAX};
}

constexpr std::array kPlainOptions = {
    kReuseAddress, kReusePort, kBroadcast, kKeepAlive, kPassCredentials, kTimestamp, kTimestampNs, kCountDrops,
    kReceiveLowWater, kTos, kTtl, kMtuDiscovery, kPacketInfo, kReceiveTtl, kReceiveTos, kReceiveErrors,
    kReceiveDestination, kFreeBind, kBindNoPort, kMulticastTtl, kMulticastLoop, kMulticastAll, kTrafficClass, kHopLimit,
    kPacketInfo6, kReceiveHopLimit, kReceiveClass, kReceiveErrors6, kReceiveDestination6, kFreeBind6, kUdpCork,
    kUdpSegment, kIcmpFilter, kNoDelay, kTcpCork, kMaxSegment, kKeepAliveIdle, kKeepAliveInterval, kKeepAliveProbes,
    kSynRetries, kFinTimeout, kWindowClamp, kUserTimeout, kUnsentLowWater, kDeferAccept, kReportUnread, kPeekOffset,
    kNoChecksum, kPriority, kIncomingCpu, kLockFilter, kTransparent, kLeastTtl, kReceiveFragmentSize, kTransparent6,
    kLeastHopLimit, kMtuDiscovery6, kMtu6, kDontFragment6, kThinTimeouts, kCapAcknowledgement, kReportGroup,
    kStrictRequests, kExplainErrors, kUrgentInLine, kReceiveIpOptions, kReceiveIpOptionsToReturn,
    // These have nothing to act on: there are no gateways, routing rules, security modules, IPv6 links or netlink news.
    Option{SOL_SOCKET, SO_DEBUG}, Option{SOL_SOCKET, SO_DONTROUTE}, Option{SOL_SOCKET, SO_PASSSEC},
    number(SOL_SOCKET, SO_MARK), Option{SOL_SOCKET, SO_BUSY_POLL, 0, 0, INT_MAX}, Option{SOL_IP, IP_PASSSEC},
    Option{SOL_IPV6, IPV6_MULTICAST_HOPS, 1, 0, 255, true}, Option{SOL_IPV6, IPV6_MULTICAST_LOOP, 1},
    Option{SOL_IPV6, IPV6_MULTICAST_ALL, 1}, number(SOL_IPV6, IPV6_MULTICAST_IF), Option{SOL_IPV6, kSendFlowLabels},
    Option{SOL_IPV6, IPV6_AUTOFLOWLABEL, 1}, number(SOL_IPV6, IPV6_ADDR_PREFERENCES),
    Option{SOL_NETLINK, NETLINK_NO_ENOBUFS},
    // As on a Linux whose net.ipv4.tcp_fastopen is 0, the first grants nothing and the second cannot be set.
    Option{SOL_TCP, TCP_FASTOPEN, 0, 0, INT_MAX}, Option{SOL_TCP, TCP_FASTOPEN_CONNECT}};

}  // namespace

const Option* find_option(int level, int name) {
  const auto* found = std::ranges::find_if(
      kPlainOptions, [&](const Option& option) { return option.level == level && option.name == name; });
  return found == kPlainOptions.end() ? nullptr : found;
}

bool is_only_probed(int level, int name) {
  constexpr std::array<std::pair<int, int>, 5> kProbed = {{{SOL_SOCKET, SO_ZEROCOPY},
                                                           {SOL_SOCKET, SO_SELECT_ERR_QUEUE},
                                                           {SOL_IP, IP_MTU},
                                                           {SOL_TCP, TCP_ULP},
                                                           {SOL_UDP, UDP_GRO}}};
  return std::ranges::count(kProbed, std::pair(level, name)) > 0;
}

int round_to_handshake_retries(int seconds) {
  constexpr int kLongestWait = 120, kMostRetries = 255;
  int total = 0;
  for (int wait = 1, retries = 0; total < seconds && retries < kMostRetries;
       wait = std::min(2 * wait, kLongestWait), ++retries) {
    total += wait;
  }
  return total;
}

int priority_for(uint8_t tos) {
  constexpr std::array kPriorities = {TC_PRIO_BESTEFFORT, TC_PRIO_BULK, TC_PRIO_INTERACTIVE, TC_PRIO_INTERACTIVE_BULK};
  return kPriorities[IPTOS_TOS(tos) / IPTOS_THROUGHPUT];
}

Status check_unprivileged_setting(const OptionStore& options, int level, int name, ByteView value) {
  constexpr int kHighestOpenPriority = 6;
  if (level == SOL_SOCKET && (name == SO_BINDTODEVICE || name == SO_BINDTOIFINDEX) && options.has(kDeviceIndex)) {
    return Errno{EPERM};
  }
  if (value.size() < sizeof(int)) {
    return {};
  }
  const int number = load<int>(value.data());
  if (level == SOL_SOCKET && name == SO_DEBUG && number != 0) {
    return Errno{EACCES};
  }
  const bool is_closed = level == SOL_SOCKET
                             ? name == SO_SNDBUFFORCE || name == SO_RCVBUFFORCE || name == SO_MARK ||
                                   (name == SO_PRIORITY && (number < 0 || number > kHighestOpenPriority))
                             : number != 0 && ((level == SOL_IP && name == IP_TRANSPARENT) ||
                                               (level == SOL_IPV6 && name == IPV6_TRANSPARENT));
  return is_closed ? Errno{EPERM} : Status{};
}

void OptionStore::put(const Option& option, int64_t value) {
  std::erase_if(settings_, [&](const Setting& setting) { return setting.is(option); });
  if (value != option.initial) {
    settings_.push_back({option.level, option.name, value});
  }
}

Status OptionStore::put_checked(const Option& option, int value) {
  if (option.has_default && value == -1) {
    value = option.initial;
  }
  if (!option.is_flag() && (value < option.least || value > option.most)) {
    return Errno{EINVAL};
  }
  if (option.adjust != nullptr) {
    value = option.adjust(value);
  }
  put(option, option.is_flag() ? int{value != 0} : value);
  return {};
}

}  // namespace simclock::kernel
