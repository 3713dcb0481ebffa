#include "guest/kernel/net/socket/control_messages.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/net/inet/inet_address.h"
#include "guest/kernel/net/ip/interfaces.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMaxControlBytes = 20480;  // net.core.optmem_max
constexpr size_t kMaxFiles = 253;           // SCM_MAX_FD

template <class T>
Result<T> exactly(ByteView data) {
  return data.size() == sizeof(T) ? Result<T>(load<T>(data.data())) : Errno{EINVAL};
}

Status take_files(Thread& thread, ByteView data, FileList& files) {
  if (files.size() + data.size() / sizeof(int) > kMaxFiles) {
    return Errno{EINVAL};
  }
  for (; data.size() >= sizeof(int); data = data.subspan(sizeof(int))) {
    files.push_back(TRY(thread.share_any_file(load<int>(data.data()))));
    if (!files.back()->can_be_passed()) {
      return Errno{EINVAL};
    }
  }
  return {};
}

Result<uint8_t> byte_from(int value, int least = 0) {
  return value >= least && value <= UINT8_MAX ? Result<uint8_t>(value) : Errno{EINVAL};
}

Status check_claim(const Process& sender, const ucred& claim) {
  if (claim.uid == ~uid_t{0} || claim.gid == ~gid_t{0}) {
    return Errno{EINVAL};
  }
  const Credentials& own = sender.credentials;
  const bool has_uid = claim.uid == own.uid || claim.uid == own.effective_uid || claim.uid == own.saved_uid;
  const bool has_gid = claim.gid == own.gid || claim.gid == own.effective_gid || claim.gid == own.saved_gid;
  if ((claim.pid != sender.pid && !own.has(CAP_SYS_ADMIN)) || (!has_uid && !own.has(CAP_SETUID)) ||
      (!has_gid && !own.has(CAP_SETGID))) {
    return Errno{EPERM};
  }
  return sender.kernel().processes().find_by_any_id(claim.pid) != nullptr ? Status{} : Errno{ESRCH};
}

Status take_socket_control(Thread& thread, int type, ByteView data, SendControls& controls) {
  switch (type) {
    case SCM_RIGHTS:
      return take_files(thread, data, controls.files);
    case SCM_CREDENTIALS:
      return check_claim(thread.process(), controls.credentials.emplace(TRY(exactly<ucred>(data))));
    default:
      return Errno{EINVAL};
  }
}

Status take_source(const GivenAddress& source, int interface, SendControls& controls) {
  controls.interface = interface;
  // IPv4's wildcard undoes the bound address, and leaves the choice to the route. IPv6's changes nothing.
  if (source.versions != IpVersions::kBoth) {
    controls.source = source.host;
  }
  return source.versions != IpVersions::kNone ? Status{} : Errno{EINVAL};
}

Status take_ip_control(int type, ByteView data, SendControls& controls) {
  switch (type) {
    case IP_PKTINFO: {
      const auto info = TRY(exactly<in_pktinfo>(data));
      return take_source(GivenAddress::from(info.ipi_spec_dst), info.ipi_ifindex, controls);
    }
    case IP_TTL:
      controls.ipv4.ttl = TRY(byte_from(TRY(exactly<int>(data)), 1));
      return {};
    case IP_TOS:
      controls.ipv4.tos = data.size() == 1 ? data[0] : TRY(byte_from(TRY(exactly<int>(data))));
      return {};
    default:
      return Errno{EINVAL};
  }
}

Status take_ipv6_control(int type, ByteView data, SendControls& controls) {
  if (type == IPV6_PKTINFO) {
    const auto info = TRY(exactly<in6_pktinfo>(data));
    return take_source(GivenAddress::from(info.ipi6_addr), static_cast<int>(info.ipi6_ifindex), controls);
  }
  if (type == IPV6_DONTFRAG) {
    controls.dont_fragment6 = TRY(exactly<int>(data)) != 0;
    return {};
  }
  if (type != IPV6_HOPLIMIT && type != IPV6_TCLASS) {
    return Errno{EINVAL};
  }
  // -1 leaves it to the socket.
  if (const int value = TRY(exactly<int>(data)); value != -1) {
    (type == IPV6_HOPLIMIT ? controls.ipv6.ttl : controls.ipv6.tos) = TRY(byte_from(value));
  }
  return {};
}

}  // namespace

Result<SendControls> SendControls::read(Thread& thread, int family, UserBytes from, size_t size) {
  if (size > kMaxControlBytes) {
    return Errno{ENOBUFS};
  }
  Bytes bytes(size);
  TRY(machine::copy_from_user(bytes, from.address));
  SendControls controls;
  for (ByteView rest = bytes; rest.size() >= sizeof(cmsghdr);) {
    const auto header = load<cmsghdr>(rest.data());
    if (header.cmsg_len < sizeof header || header.cmsg_len > rest.size()) {
      return Errno{EINVAL};
    }
    const ByteView data = rest.first(header.cmsg_len).subspan(sizeof header);
    // What is meant for another family is passed over.
    const bool is_inet = family == AF_INET || family == AF_INET6;
    if (header.cmsg_level == SOL_SOCKET) {
      if (!is_inet || (header.cmsg_type != SCM_RIGHTS && header.cmsg_type != SCM_CREDENTIALS)) {
        TRY(take_socket_control(thread, header.cmsg_type, data, controls));
      }
    } else if (header.cmsg_level == SOL_IP && is_inet) {
      TRY(take_ip_control(header.cmsg_type, data, controls));
    } else if (header.cmsg_level == SOL_IPV6 && family == AF_INET6) {
      TRY(take_ipv6_control(header.cmsg_type, data, controls));
    } else if (header.cmsg_level == SOL_UDP && header.cmsg_type == UDP_SEGMENT) {
      controls.segment_size = TRY(exactly<uint16_t>(data));
    }
    rest = rest.subspan(std::min(CMSG_ALIGN(header.cmsg_len), rest.size()));
  }
  return controls;
}

void ControlWriter::add(int level, int type, ByteView data) {
  const size_t left = room_ - bytes_.size();
  truncated_ = truncated_ || left < CMSG_LEN(data.size());
  if (left < sizeof(cmsghdr)) {
    return;
  }
  const cmsghdr header{.cmsg_len = std::min(CMSG_LEN(data.size()), left), .cmsg_level = level, .cmsg_type = type};
  append(bytes_, bytes_of(header));
  append(bytes_, data);
  bytes_.resize(std::min(CMSG_ALIGN(bytes_.size()), room_));
}

void ControlWriter::add_files(const FileList& files) {
  Bytes descriptors;
  for (const std::shared_ptr<File>& file : files) {
    const bool fits = bytes_.size() + CMSG_LEN(descriptors.size() + sizeof(int)) <= room_;
    const Result<int> descriptor =
        fits ? thread_.descriptors().add(thread_.process(), file, close_on_exec_) : Errno{ENOBUFS};
    if (!descriptor) {
      truncated_ = true;
      break;
    }
    append(descriptors, bytes_of(*descriptor));
  }
  if (!descriptors.empty()) {
    add(SOL_SOCKET, SCM_RIGHTS, descriptors);
  }
}

}  // namespace simclock::kernel
