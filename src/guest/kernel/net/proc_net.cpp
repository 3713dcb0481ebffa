#include "guest/kernel/net/proc_net.h"

#include <cinttypes>

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/system/table_directory.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/net/inet/udp.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"

namespace simclock::kernel {
namespace {

class SocketList {
 public:
  explicit SocketList(const Subject& about) : uid_(about.process.credentials.uid) {}

  void add(const Flow& flow, int state, size_t unsent, size_t unread, const Socket* socket) {
    text_ += format("%4d: %08X:%04X %08X:%04X %02X %08zX:%08zX 00:00000000 00000000 %5u        0 %u 1 0 0\n", count_++,
                    htonl(flow.local.host.value), flow.local.port, htonl(flow.remote.host.value), flow.remote.port,
                    state, unsent, unread, uid_, socket != nullptr ? socket->inode() : 0);
  }

  std::string take() { return std::move(text_); }

 private:
  uint32_t uid_;
  int count_ = 0;
  std::string text_ =
      "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n";
};

}  // namespace

std::string proc_net_dev(const Subject& about) {
  const IpLayer& ip = about.kernel.network().ip();
  std::string text =
      "Inter-|   Receive                                                |  Transmit\n"
      " face |bytes    packets errs drop fifo frame compressed multicast|"
      "bytes    packets errs drop fifo colls carrier compressed\n";
  const auto add = [&text](const char* name, Traffic in, Traffic out) {
    text += format("%6s: %" PRIu64 " %" PRIu64 " 0 0 0 0 0 0 %" PRIu64 " %" PRIu64 " 0 0 0 0 0 0\n", name, in.bytes,
                   in.packets, out.bytes, out.packets);
  };
  add("lo", ip.looped, ip.looped);
  add("eth0", ip.received, ip.sent);
  return text;
}

std::string proc_net_route(const Subject& about) {
  const auto route = [](Ipv4Address network, uint32_t mask) {
    return format("eth0\t%08X\t00000000\t0001\t0\t0\t0\t%08X\t0\t0\t0\n", htonl(network.value), htonl(mask));
  };
  return "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n" +
         route(kAnyAddress, 0) + route(network_of(about.kernel.spec().address), kNetmask);
}

std::string proc_net_tcp(const Subject& about) {
  const TcpProtocol& tcp = about.kernel.network().tcp();
  SocketList list(about);
  for (const InetSocket* socket : tcp.sockets()) {
    if (socket->is_listening()) {
      list.add(socket->flow(), TCP_LISTEN, 0, 0, socket);
    }
  }
  for (const auto& [flow, endpoint] : tcp.endpoints()) {
    const tcp::Connection& connection = endpoint->connection();
    list.add(flow, static_cast<int>(connection.state()), connection.unacknowledged_bytes(), connection.unread_bytes(),
             endpoint->socket);
  }
  return list.take();
}

std::string proc_net_udp(const Subject& about) {
  SocketList list(about);
  for (const InetSocket* socket : about.kernel.network().udp().ports().sockets()) {
    const int state = socket->flow().remote.port != 0 ? TCP_ESTABLISHED : TCP_CLOSE;
    list.add(socket->flow(), state, 0, static_cast<const UdpSocket*>(socket)->buffered_cost(), socket);
  }
  return list.take();
}

}  // namespace simclock::kernel
