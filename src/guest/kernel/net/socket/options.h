#pragma once

// The socket options that are just a number to remember. The named ones are those that the stack acts on.

#include <linux/netlink.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <algorithm>

#include <climits>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace simclock::kernel {

struct Option {
  uint16_t level;
  uint8_t name;
  int initial = 0;
  // A value outside these is refused, except that a flag takes any.
  int least = 0;
  int most = 1;
  bool has_default = false;      // -1 asks for the initial value.
  int (*adjust)(int) = nullptr;  // Gives what Linux keeps of a value.

  [[nodiscard]] constexpr bool is_flag() const { return least == 0 && most == 1; }
};

// TCP_DEFER_ACCEPT is kept as the time by which some number of SYN-ACKs have been repeated.
int round_to_handshake_retries(int seconds);

namespace option {

inline constexpr Option kReuseAddress{SOL_SOCKET, SO_REUSEADDR};
inline constexpr Option kReusePort{SOL_SOCKET, SO_REUSEPORT};
inline constexpr Option kBroadcast{SOL_SOCKET, SO_BROADCAST};
inline constexpr Option kKeepAlive{SOL_SOCKET, SO_KEEPALIVE};
inline constexpr Option kPassCredentials{SOL_SOCKET, SO_PASSCRED};
inline constexpr Option kTimestamp{SOL_SOCKET, SO_TIMESTAMP};
inline constexpr Option kTimestampNs{SOL_SOCKET, SO_TIMESTAMPNS};
inline constexpr Option kCountDrops{SOL_SOCKET, SO_RXQ_OVFL};
inline constexpr Option kReceiveLowWater{SOL_SOCKET, SO_RCVLOWAT, 1, INT_MIN, INT_MAX, false, [](int bytes) {
                                           return bytes < 0 ? INT_MAX : std::max(bytes, 1);
                                         }};
inline constexpr Option kPeekOffset{SOL_SOCKET, SO_PEEK_OFF, -1, INT_MIN, INT_MAX};
inline constexpr Option kNoChecksum{SOL_SOCKET, SO_NO_CHECK};
inline constexpr Option kPriority{SOL_SOCKET, SO_PRIORITY, 0, INT_MIN, INT_MAX};
inline constexpr Option kIncomingCpu{SOL_SOCKET, SO_INCOMING_CPU, -1, INT_MIN, INT_MAX};
inline constexpr Option kLockFilter{SOL_SOCKET, SO_LOCK_FILTER};
inline constexpr Option kUrgentInLine{SOL_SOCKET, SO_OOBINLINE};

inline constexpr Option kTos{SOL_IP, IP_TOS, 0, INT_MIN, INT_MAX, false, [](int tos) { return tos & 0xff; }};
inline constexpr Option kTtl{SOL_IP, IP_TTL, 64, 1, 255, true};
inline constexpr Option kMtuDiscovery{SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT, 0, IP_PMTUDISC_OMIT};
inline constexpr Option kPacketInfo{SOL_IP, IP_PKTINFO};
inline constexpr Option kReceiveTtl{SOL_IP, IP_RECVTTL};
inline constexpr Option kReceiveTos{SOL_IP, IP_RECVTOS};
inline constexpr Option kReceiveIpOptions{SOL_IP, IP_RECVOPTS};
inline constexpr Option kReceiveIpOptionsToReturn{SOL_IP, IP_RETOPTS};
inline constexpr Option kReceiveErrors{SOL_IP, IP_RECVERR};
inline constexpr Option kReceiveDestination{SOL_IP, IP_RECVORIGDSTADDR};
inline constexpr Option kFreeBind{SOL_IP, IP_FREEBIND};
inline constexpr Option kBindNoPort{SOL_IP, IP_BIND_ADDRESS_NO_PORT};
inline constexpr Option kMulticastTtl{SOL_IP, IP_MULTICAST_TTL, 1, 0, 255, true};
inline constexpr Option kMulticastLoop{SOL_IP, IP_MULTICAST_LOOP, 1};
inline constexpr Option kMulticastAll{SOL_IP, IP_MULTICAST_ALL, 1};
inline constexpr Option kTransparent{SOL_IP, IP_TRANSPARENT};
inline constexpr Option kLeastTtl{SOL_IP, IP_MINTTL, 0, 0, 255};
inline constexpr Option kReceiveFragmentSize{SOL_IP, IP_RECVFRAGSIZE};

inline constexpr Option kTrafficClass{SOL_IPV6, IPV6_TCLASS, 0, 0, 255, true};
inline constexpr Option kHopLimit{SOL_IPV6, IPV6_UNICAST_HOPS, 64, 0, 255, true};
inline constexpr Option kPacketInfo6{SOL_IPV6, IPV6_RECVPKTINFO};
inline constexpr Option kReceiveHopLimit{SOL_IPV6, IPV6_RECVHOPLIMIT};
inline constexpr Option kReceiveClass{SOL_IPV6, IPV6_RECVTCLASS};
inline constexpr Option kReceiveErrors6{SOL_IPV6, IPV6_RECVERR};
inline constexpr Option kReceiveDestination6{SOL_IPV6, IPV6_RECVORIGDSTADDR};
inline constexpr Option kFreeBind6{SOL_IPV6, IPV6_FREEBIND};
inline constexpr Option kTransparent6{SOL_IPV6, IPV6_TRANSPARENT};
inline constexpr Option kLeastHopLimit{SOL_IPV6, IPV6_MINHOPCOUNT, 0, 0, 255};
inline constexpr Option kMtuDiscovery6{SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_WANT, 0, IPV6_PMTUDISC_OMIT};
inline constexpr Option kMtu6{SOL_IPV6, IPV6_MTU, 0, 0, INT_MAX};
inline constexpr Option kDontFragment6{SOL_IPV6, IPV6_DONTFRAG};

inline constexpr Option kUdpCork{SOL_UDP, UDP_CORK};
inline constexpr Option kUdpSegment{SOL_UDP, UDP_SEGMENT, 0, 0, 65535};
inline constexpr Option kIcmpFilter{SOL_RAW, 1, 0, INT_MIN, INT_MAX};

inline constexpr Option kNoDelay{SOL_TCP, TCP_NODELAY};
inline constexpr Option kTcpCork{SOL_TCP, TCP_CORK};
inline constexpr Option kMaxSegment{SOL_TCP, TCP_MAXSEG, 0, 0, 32767};
inline constexpr Option kKeepAliveIdle{SOL_TCP, TCP_KEEPIDLE, 7200, 1, 32767};
inline constexpr Option kKeepAliveInterval{SOL_TCP, TCP_KEEPINTVL, 75, 1, 32767};
inline constexpr Option kKeepAliveProbes{SOL_TCP, TCP_KEEPCNT, 9, 1, 127};
inline constexpr Option kSynRetries{SOL_TCP, TCP_SYNCNT, 6, 1, 127};
inline constexpr Option kFinTimeout{SOL_TCP, TCP_LINGER2, 60, INT_MIN, INT_MAX, false, [](int seconds) {
                                      return seconds == 0 ? 60 : std::clamp(seconds, -1, 120);
                                    }};
inline constexpr Option kDeferAccept{SOL_TCP, TCP_DEFER_ACCEPT, 0, INT_MIN, INT_MAX, false, round_to_handshake_retries};
inline constexpr Option kReportUnread{SOL_TCP, TCP_INQ};
inline constexpr Option kWindowClamp{SOL_TCP, TCP_WINDOW_CLAMP, 0, INT_MIN, INT_MAX, false, [](int bytes) {
                                       return bytes == 0 ? 0 : std::max(bytes, 1152);
                                     }};
inline constexpr Option kUserTimeout{SOL_TCP, TCP_USER_TIMEOUT, 0, 0, INT_MAX};
inline constexpr Option kUnsentLowWater{SOL_TCP, TCP_NOTSENT_LOWAT, 0, INT_MIN, INT_MAX};
inline constexpr Option kThinTimeouts{SOL_TCP, TCP_THIN_LINEAR_TIMEOUTS};

inline constexpr Option kCapAcknowledgement{SOL_NETLINK, NETLINK_CAP_ACK};
inline constexpr Option kExplainErrors{SOL_NETLINK, NETLINK_EXT_ACK};
inline constexpr Option kReportGroup{SOL_NETLINK, NETLINK_PKTINFO};
inline constexpr Option kStrictRequests{SOL_NETLINK, NETLINK_GET_STRICT_CHK};

// These are kept in the same store, but converted on their way in and out, so `find_option` does not know them.
inline constexpr Option kSendBuffer{SOL_SOCKET, SO_SNDBUF};
inline constexpr Option kReceiveBuffer{SOL_SOCKET, SO_RCVBUF};
inline constexpr Option kSendTimeoutUs{SOL_SOCKET, SO_SNDTIMEO};
inline constexpr Option kReceiveTimeoutUs{SOL_SOCKET, SO_RCVTIMEO};
inline constexpr Option kLingerSeconds{SOL_SOCKET, SO_LINGER, -1};
inline constexpr Option kLastLingerSeconds{SOL_SOCKET, 0};  // It outlasts turning SO_LINGER off.
inline constexpr Option kMulticastInterface{SOL_IP, IP_MULTICAST_IF};
inline constexpr Option kMulticastSource{SOL_IP, 0};  // The address by which that interface was named.
inline constexpr Option kDeviceIndex{SOL_SOCKET, SO_BINDTODEVICE};
inline constexpr Option kCongestion{SOL_TCP, TCP_CONGESTION, -1};
inline constexpr Option kQuickAck{SOL_TCP, TCP_QUICKACK, 1};  // Until there is a connection.
// Bytes a second, or kLimitLifted.
inline constexpr Option kPacingRate{SOL_SOCKET, SO_MAX_PACING_RATE, -1};
inline constexpr int kLimitLifted = -2;

}  // namespace option

// Null if there is no such plain option.
const Option* find_option(int level, int name);

// Whether programs only try this option, and work the same when it is refused.
bool is_only_probed(int level, int name);

// What IP_TOS makes of SO_PRIORITY.
int priority_for(uint8_t tos);

// Holds only what a program has changed, which keeps a socket small.
class OptionStore {
 public:
  static constexpr int64_t kLargest = (int64_t{1} << 46) - 1;

  int64_t operator[](const Option& option) const {
    for (const Setting& setting : settings_) {
      if (setting.is(option)) {
        return setting.value;
      }
    }
    return option.initial;
  }
  [[nodiscard]] bool has(const Option& option) const { return (*this)[option] != 0; }
  [[nodiscard]] uint64_t pace_limit() const {
    const int64_t rate = (*this)[option::kPacingRate];
    return rate < 0 ? UINT64_MAX : rate;
  }

  void put(const Option& option, int64_t value);
  // As setsockopt would.
  Status put_checked(const Option& option, int value);

 private:
  struct Setting {
    uint64_t level : 9;
    uint64_t name : 8;
    int64_t value : 47;

    [[nodiscard]] bool is(const Option& option) const { return level == option.level && name == option.name; }
  };

  std::vector<Setting> settings_;
};

// Fails if only root may set the option so.
Status check_unprivileged_setting(const OptionStore& options, int level, int name, ByteView value);

}  // namespace simclock::kernel
