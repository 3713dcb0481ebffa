#include "guest/kernel/net/netlink/socket_requests.h"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/net/netlink/messages.h"
#include "guest/kernel/net/socket_list.h"
#include "tcp/connection.h"

namespace simclock::kernel {
namespace {

using netlink::Reply;

void add_socket(Reply& reply, const Process& asker, const SocketSummary& socket, uint8_t extensions) {
  const Flow& flow = socket.flow;
  const tcp::Listing listing =
      socket.connection != nullptr ? socket.connection->listing(asker.kernel().own_now()) : tcp::Listing{};
  const bool is_resending = listing.timer == tcp::Listing::Timer::kRetransmit;
  inet_diag_msg message{
      .idiag_family = static_cast<uint8_t>(socket.family),
      .idiag_state = socket.state,
      .idiag_timer = static_cast<uint8_t>(listing.timer),
      .idiag_retrans = static_cast<uint8_t>(is_resending ? listing.timeouts : listing.unanswered_probes),
      .id = {.idiag_sport = htons(flow.local.port),
             .idiag_dport = htons(flow.remote.port),
             .idiag_cookie = {socket.inode}},
      .idiag_expires = static_cast<uint32_t>(listing.time_left / 1ms),
      .idiag_rqueue = socket.unread,
      .idiag_wqueue = socket.unsent,
      .idiag_uid = socket.uid,
      .idiag_inode = socket.inode};
  std::ranges::copy(address_words(socket.family, flow.local.host), message.id.idiag_src);
  std::ranges::copy(address_words(socket.family, flow.remote.host), message.id.idiag_dst);
  reply.begin(SOCK_DIAG_BY_FAMILY, bytes_of(message));
  if (socket.connection == nullptr || !listing.has_more) {
    return;
  }
  const auto wants = [extensions](int attribute) { return (extensions >> (attribute - 1) & 1) != 0; };
  if (wants(INET_DIAG_INFO)) {
    reply.attribute(INET_DIAG_INFO, socket.connection->info(asker.kernel().own_now()));
  }
  if (wants(INET_DIAG_CONG)) {
    reply.attribute(INET_DIAG_CONG, tcp::name_of(socket.connection->options().congestion));
  }
}

}  // namespace

// Filter programs are not run. ss applies its filter itself as well.
std::list<Bytes> answer_socket_request(const Process& process, const netlink::Asker& asker, ByteView request) {
  const auto header = load<nlmsghdr>(request.data());
  const netlink::Request<inet_diag_req_v2> body(request.subspan(sizeof header));
  const inet_diag_req_v2& wanted = body.fixed;
  const bool is_dump = header.nlmsg_type == SOCK_DIAG_BY_FAMILY && (header.nlmsg_flags & NLM_F_DUMP) != 0;
  Reply reply(asker, request, is_dump);
  if (!is_dump) {
    return reply.finish(Errno{EOPNOTSUPP});
  }
  // A protocol whose number needs the attribute, such as MPTCP, is not one of ours.
  const int protocol = body.attribute(INET_DIAG_REQ_PROTOCOL).empty() ? wanted.sdiag_protocol : 0;
  for (const SocketSummary& socket : list_sockets(process.kernel().network(), protocol)) {
    if (socket.family == wanted.sdiag_family && (wanted.idiag_states >> socket.state & 1) != 0) {
      add_socket(reply, process, socket, wanted.idiag_ext);
    }
  }
  return reply.finish({});
}

}  // namespace simclock::kernel
