// The options that every socket has.

#include <algorithm>

#include "guest/kernel/core/clocks.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kMaxBufferBytes = 4 << 20;  // net.core.rmem_max and wmem_max
constexpr uint32_t kLeastSendBuffer = 4608;
constexpr uint32_t kLeastReceiveBuffer = 2304;

// Linux doubles what is asked for, to cover its own overhead.
Status put_buffer_size(OptionStore& options, const Option& which, uint32_t least, ByteView value, bool forced) {
  const uint32_t asked = TRY(option_value<uint32_t>(value));
  const uint32_t most = !forced ? kMaxBufferBytes : asked > INT_MAX ? 0 : INT_MAX / 2;
  options.put(which, std::max(2 * std::min(asked, most), least));
  return {};
}

// A negative time means no waiting at all.
Status put_timeout(OptionStore& options, const Option& which, ByteView value) {
  const timeval time = TRY(option_value<timeval>(value));
  if (time.tv_usec < 0 || time.tv_usec >= 1'000'000) {
    return Errno{EDOM};
  }
  const int64_t microseconds = time.tv_sec < 0 ? -1 : TRY(to_duration(time)) / 1us;
  options.put(which, microseconds <= OptionStore::kLargest ? microseconds : 0);
  return {};
}

// It may have 32 bits or 64. All ones is no limit.
void put_pacing_rate(OptionStore& options, ByteView value) {
  const bool is_wide = value.size() >= sizeof(uint64_t);
  const uint64_t rate = is_wide ? load<uint64_t>(value.data()) : load<uint32_t>(value.data());
  if (rate != (is_wide ? UINT64_MAX : UINT32_MAX)) {
    options.put(option::kPacingRate, static_cast<int64_t>(std::min<uint64_t>(rate, OptionStore::kLargest)));
  } else if (options[option::kPacingRate] >= 0) {
    options.put(option::kPacingRate, option::kLimitLifted);
  }
}

Bytes timeout_bytes(int64_t microseconds) {
  return option_bytes(to_timeval(std::chrono::microseconds(std::max<int64_t>(microseconds, 0))));
}

}  // namespace

Status Socket::set_option(int level, int name, ByteView value) {
  if (level == SOL_SOCKET) {
    return set_socket_option(name, value);
  }
  if (!has_option_level(level)) {
    return Errno{kind_.family == AF_UNIX ? EOPNOTSUPP : ENOPROTOOPT};
  }
  return set_plain_option(level, name, value);
}

Result<Bytes> Socket::get_option(int level, int name) {
  if (level == SOL_SOCKET) {
    return get_socket_option(name);
  }
  return has_option_level(level) ? get_plain_option(level, name)
                                 : Errno{kind_.family == AF_INET6 ? ENOPROTOOPT : EOPNOTSUPP};
}

Status Socket::set_socket_option(int name, ByteView value) {
  if (name != SO_BINDTODEVICE) {
    TRY(option_value<int>(value));
  }
  switch (name) {
    case SO_SNDBUF:
    case SO_SNDBUFFORCE:
      TRY(put_buffer_size(options_, option::kSendBuffer, kLeastSendBuffer, value, name == SO_SNDBUFFORCE));
      waiters.notify(kWritable);
      return {};
    case SO_RCVBUF:
    case SO_RCVBUFFORCE:
      return put_buffer_size(options_, option::kReceiveBuffer, kLeastReceiveBuffer, value, name == SO_RCVBUFFORCE);
    case SO_TIMESTAMP:
    case SO_TIMESTAMPNS:  // Each replaces the other.
      options_.put(name == SO_TIMESTAMP ? option::kTimestampNs : option::kTimestamp, 0);
      return set_plain_option(SOL_SOCKET, name, value);
    case SO_PEEK_OFF:
      return kind_.family == AF_UNIX ? set_plain_option(SOL_SOCKET, name, value) : Errno{EOPNOTSUPP};
    case SO_DETACH_FILTER:
      return Errno{options_.has(option::kLockFilter) ? EPERM : ENOENT};
    case SO_LOCK_FILTER:
      return options_.has(option::kLockFilter) && load<int>(value.data()) == 0
                 ? Errno{EPERM}
                 : set_plain_option(SOL_SOCKET, name, value);
    case SO_MAX_PACING_RATE:
      put_pacing_rate(options_, value);
      return {};
    case SO_TYPE:
    case SO_DOMAIN:
    case SO_PROTOCOL:
    case SO_ERROR:
    case SO_SNDLOWAT:
      return Errno{ENOPROTOOPT};
    case SO_SNDTIMEO:
      return put_timeout(options_, option::kSendTimeoutUs, value);
    case SO_RCVTIMEO:
      return put_timeout(options_, option::kReceiveTimeoutUs, value);
    case SO_LINGER:
      return set_linger(TRY(option_value<::linger>(value)));
    case SO_BINDTODEVICE:
      return bind_to_device(text_before_nul(value));
    default:
      return set_plain_option(SOL_SOCKET, name, value);
  }
}

Status Socket::set_linger(::linger wanted) {
  const int64_t seconds = static_cast<uint32_t>(wanted.l_linger);
  options_.put(option::kLingerSeconds, wanted.l_onoff != 0 ? seconds : -1);
  if (wanted.l_onoff != 0) {
    options_.put(option::kLastLingerSeconds, seconds);
  }
  return {};
}

Result<Bytes> Socket::get_socket_option(int name) {
  switch (name) {
    case SO_TYPE:
      return option_bytes<int>(kind_.type);
    case SO_DOMAIN:
      return option_bytes<int>(kind_.family);
    case SO_PROTOCOL:
      return option_bytes<int>(kind_.protocol);
    case SO_ERROR:
      return option_bytes<int>(take_error());
    case SO_ACCEPTCONN:
      return option_bytes<int>(is_listening());
    case SO_COOKIE:
      return option_bytes<uint64_t>(inode_);
    case SO_SNDLOWAT:
      return option_bytes<int>(1);
    case SO_SNDBUF:
      return option_bytes<int>(buffer_size(option::kSendBuffer));
    case SO_RCVBUF:
      return option_bytes<int>(buffer_size(option::kReceiveBuffer));
    case SO_SNDTIMEO:
      return timeout_bytes(options_[option::kSendTimeoutUs]);
    case SO_RCVTIMEO:
      return timeout_bytes(options_[option::kReceiveTimeoutUs]);
    case SO_LINGER:
      return option_bytes(
          ::linger{options_[option::kLingerSeconds] >= 0, static_cast<int>(options_[option::kLastLingerSeconds])});
    case SO_GET_FILTER:
      return Bytes{};
    case SO_BINDTOIFINDEX:
      return option_bytes<int>(options_[option::kDeviceIndex]);
    case SO_MAX_PACING_RATE:
      return option_bytes(options_.pace_limit());
    case SO_PEERCRED:
      return option_bytes(ucred{0, ~uid_t{0}, ~gid_t{0}});
    case SO_BINDTODEVICE: {
      const int64_t index = options_[option::kDeviceIndex];
      const std::string_view device =
          index == 0 ? "" : interfaces_of(kernel_.network().ip().address()).at(index - 1).name;
      return Bytes(device.begin(), device.end() + (device.empty() ? 0 : 1));
    }
    default:
      return get_plain_option(SOL_SOCKET, name);
  }
}

Status Socket::set_plain_option(int level, int name, ByteView value) {
  const Option* option = find_option(level, name);
  if (option == nullptr) {
    if (!is_only_probed(level, name)) {
      kernel_.warn("unsupported socket option " + std::to_string(name) + " at level " + std::to_string(level));
    }
    return Errno{ENOPROTOOPT};
  }
  // IPv4's options may be one byte, and most may be none at all, which stands for 0.
  if (level == SOL_IP && value.size() < sizeof(int)) {
    const bool needs_value =
        name == IP_MULTICAST_TTL || name == IP_MULTICAST_LOOP || name == IP_MULTICAST_ALL || name == IP_FREEBIND;
    return value.empty() && needs_value ? Errno{EINVAL} : options_.put_checked(*option, value.empty() ? 0 : value[0]);
  }
  return options_.put_checked(*option, TRY(option_value<int>(value)));
}

Result<Bytes> Socket::get_plain_option(int level, int name) const {
  const Option* option = find_option(level, name);
  return option != nullptr ? Result<Bytes>(option_bytes<int>(options_[*option])) : Errno{ENOPROTOOPT};
}

Status Socket::bind_to_device(std::string_view name) {
  const auto interfaces = interfaces_of(kernel_.network().ip().address());
  const auto* found = std::ranges::find(interfaces, name, &Interface::name);
  if (found == interfaces.end() && !name.empty()) {
    return Errno{ENODEV};
  }
  options_.put(option::kDeviceIndex, name.empty() ? 0 : found->index);
  return {};
}

}  // namespace simclock::kernel
