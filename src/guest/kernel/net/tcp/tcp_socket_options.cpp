// What a program can set on a TCP socket, and ask of it.

#include <linux/sockios.h>

#include "guest/kernel/net/tcp/tcp_protocol.h"
#include "guest/kernel/net/tcp/tcp_socket.h"

namespace simclock::kernel {
namespace {

constexpr size_t kCongestionNameBytes = 16;
constexpr int kLeastSegmentSize = 88;
constexpr int kLargestReceiveBuffer = 6 << 20;  // The last figure of net.ipv4.tcp_rmem.

Status check_tcp_option(int name, int value, bool in_use) {
  const bool refused = (name == TCP_MAXSEG && value != 0 && value < kLeastSegmentSize) ||
                       (name == TCP_WINDOW_CLAMP && value == 0 && in_use) ||
                       ((name == TCP_INQ || name == TCP_FASTOPEN_CONNECT) && value != 0 && value != 1);
  return refused ? Errno{EINVAL} : Status{};
}

}  // namespace

Status TcpSocket::set_option(int level, int name, ByteView value) {
  if (level == SOL_TCP && name == TCP_QUICKACK) {
    const bool quick = TRY(option_value<int>(value)) != 0;
    if (endpoint_) {
      connection().set_quick_ack(protocol().now(), quick);
    } else {
      options_.put(option::kQuickAck, quick);
    }
  } else if (level == SOL_TCP && name == TCP_CONGESTION) {
    if (value.empty()) {
      return Errno{EINVAL};
    }
    const std::string_view wanted = text_before_nul(value);
    const std::optional<tcp::Congestion> congestion = tcp::congestion_named(wanted);
    if (!congestion) {
      return Errno{ENOENT};
    }
    options_.put(option::kCongestion, static_cast<int>(*congestion));
  } else {
    TRY(level == SOL_TCP ? check_tcp_option(name, TRY(option_value<int>(value)), endpoint_ || listener_) : Status{});
    if (level == SOL_TCP && name == TCP_FASTOPEN_CONNECT) {
      return refuse_fast_open();
    }
    TRY(InetSocket::set_option(level, name, value));
    if (level == SOL_SOCKET && name == SO_RCVLOWAT) {
      const int64_t buffer =
          options_.has(option::kReceiveBuffer) ? options_[option::kReceiveBuffer] : kLargestReceiveBuffer;
      options_.put(option::kReceiveLowWater, std::min(options_[option::kReceiveLowWater], buffer / 2));
    }
  }
  if (endpoint_) {
    endpoint_->set_options(options_);
  }
  return {};
}

Result<Bytes> TcpSocket::get_option(int level, int name) {
  switch (level == SOL_TCP ? name : 0) {
    case TCP_INFO:
      return info();
    case TCP_QUICKACK:
      return option_bytes<int>(endpoint_ ? connection().quick_ack() : options_.has(option::kQuickAck));
    case TCP_MAXSEG: {
      const int chosen = options_.has(option::kMaxSegment) ? options_[option::kMaxSegment] : tcp::kDefaultSegmentSize;
      return option_bytes<int>(endpoint_ ? connection().segment_size() : chosen);
    }
    case TCP_CONGESTION: {
      const std::string_view text = tcp::name_of(protocol().congestion_for(options_));
      Bytes padded(text.begin(), text.end());
      padded.resize(kCongestionNameBytes);
      return padded;
    }
    default:
      return InetSocket::get_option(level, name);
  }
}

Bytes TcpSocket::info() const {
  if (endpoint_) {
    return connection().info(protocol().now());
  }
  return listener_ ? tcp::idle_info(TCP_LISTEN, options_.pace_limit(), queued(), backlog())
                   : tcp::idle_info(TCP_CLOSE, options_.pace_limit());
}

SyscallResult TcpSocket::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  if (request == SIOCOUTQNSD) {
    return UserPtr<int>{argument}.write(endpoint_ ? connection().unsent_bytes() : 0);
  }
  if (request == SIOCGSTAMP_OLD || request == SIOCGSTAMPNS_OLD) {
    return Errno{ENOENT};
  }
  return InetSocket::ioctl(thread, request, argument);
}

Result<size_t> TcpSocket::unread_bytes() const {
  return listener_ ? Errno{EINVAL} : Result<size_t>(endpoint_ ? endpoint_->urgent.ordinary_bytes(connection()) : 0);
}

size_t TcpSocket::unsent_bytes() const { return endpoint_ ? connection().unacknowledged_bytes() : 0; }

uint32_t TcpSocket::buffer_size(const Option& which) const {
  const bool sending = which.name == SO_SNDBUF;
  if (options_.has(which)) {
    return options_[which];
  }
  if (endpoint_) {
    return sending ? connection().send_buffer_size() : connection().receive_buffer_size();
  }
  return sending ? tcp::kDefaultSendBuffer : tcp::kDefaultReceiveBuffer;
}

}  // namespace simclock::kernel
