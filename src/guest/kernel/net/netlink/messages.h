#pragma once

// Reading and writing netlink's framing.

#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstdint>
#include <list>
#include <string_view>

#include "base/bytes.h"
#include "base/packet.h"
#include "base/result.h"

namespace simclock::kernel::netlink {

// The socket that a request came from.
struct Asker {
  uint32_t port;
  bool caps_errors;  // An error quotes only the request's header.
  bool is_strict;    // A dump heeds the filters in its request.
  bool wants_reasons;
};

// Builds the answer to one request. Each message is a datagram of its own, so any reader's buffer holds it.
class Reply {
 public:
  Reply(const Asker& asker, ByteView request, bool is_dump)
      : asker_(asker),
        request_(load<nlmsghdr>(request.data())),
        body_(request.subspan(sizeof request_)),
        is_dump_(is_dump) {}

  void begin(uint16_t type, ByteView body, uint16_t flags = 0) {
    flags |= is_dump_ ? NLM_F_MULTI : 0;
    append(datagrams_.emplace_back(), bytes_of(nlmsghdr{0, type, flags, request_.nlmsg_seq, asker_.port}));
    extend(body);
  }

  void attribute(uint16_t type, ByteView value) {
    extend(bytes_of(rtattr{static_cast<uint16_t>(RTA_LENGTH(value.size())), type}));
    extend(value);
  }
  void attribute(uint16_t type, Ipv4Address address) { attribute(type, bytes_of(htonl(address.value))); }
  // The text is a literal, so it has its terminator.
  void attribute(uint16_t type, std::string_view text) { attribute(type, as_view({text.data(), text.size() + 1})); }

  // Ends a dump that cannot be made.
  std::list<Bytes> refuse_dump(Errno error, std::string_view reason) {
    begin(NLMSG_DONE, bytes_of(-int{error.code}), asker_.wants_reasons ? NLM_F_ACK_TLVS : 0);
    if (asker_.wants_reasons) {
      attribute(NLMSGERR_ATTR_MSG, reason);
    }
    return std::move(datagrams_);
  }

  // Adds the end of a dump, an error, or the acknowledgement that was asked for.
  std::list<Bytes> finish(const Status& outcome) {
    if (is_dump_) {
      begin(NLMSG_DONE, bytes_of(int{0}));
    } else if (!outcome || (request_.nlmsg_flags & NLM_F_ACK) != 0) {
      const bool is_capped = outcome || asker_.caps_errors;
      begin(NLMSG_ERROR, bytes_of(nlmsgerr{-outcome.error().code, request_}), is_capped ? NLM_F_CAPPED : 0);
      extend(is_capped ? ByteView{} : body_);
    }
    return std::move(datagrams_);
  }

 private:
  void extend(ByteView more) {
    Bytes& message = datagrams_.back();
    append(message, more);
    message.resize(NLMSG_ALIGN(message.size()));
    copy_bytes(bytes_of(static_cast<uint32_t>(message.size())), message.data());
  }

  Asker asker_;
  nlmsghdr request_;
  ByteView body_;
  bool is_dump_;
  std::list<Bytes> datagrams_;
};

// What follows a request's header: a fixed part, which a short request leaves zero, and attributes.
template <class Fixed>
struct Request {
  explicit Request(ByteView body) : attributes(body.subspan(std::min(body.size(), sizeof fixed))) {
    std::ranges::copy(body.first(body.size() - attributes.size()), mutable_bytes_of(fixed).begin());
  }

  [[nodiscard]] ByteView attribute(uint16_t type) const {
    for (ByteView rest = attributes; rest.size() >= sizeof(rtattr);) {
      const auto header = load<rtattr>(rest.data());
      if (header.rta_len < sizeof header || header.rta_len > rest.size()) {
        break;
      }
      if (header.rta_type == type) {
        return rest.first(header.rta_len).subspan(sizeof header);
      }
      rest = rest.subspan(std::min<size_t>(RTA_ALIGN(header.rta_len), rest.size()));
    }
    return {};
  }

  Fixed fixed{};
  ByteView attributes;
};

}  // namespace simclock::kernel::netlink
