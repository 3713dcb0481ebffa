#include "guest/kernel/net/proc_net.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <cinttypes>

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/system/table_directory.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/socket_list.h"
#include "guest/kernel/net/unix/unix_socket.h"

namespace simclock::kernel {
namespace {

std::string address_text(sa_family_t family, InetAddress address) {
  const auto words = address_words(family, address.host);
  return family == AF_INET6 ? format("%08X%08X%08X%08X:%04X", words[0], words[1], words[2], words[3], address.port)
                            : format("%08X:%04X", words[0], address.port);
}

std::string socket_table(const Subject& about, sa_family_t family, int protocol) {
  std::string text = family == AF_INET6
                         ? "  sl  local_address                         remote_address                        "
                         : "  sl  local_address rem_address   ";
  text += "st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n";
  int line = 0;
  for (const SocketSummary& socket : list_sockets(about.kernel.network(), protocol)) {
    if (socket.family != family) {
      continue;
    }
    text += format("%4d: %s %s %02X %08X:%08X 00:00000000 00000000 %5u        0 %u 1 0 0\n", line++,
                   address_text(family, socket.flow.local).c_str(), address_text(family, socket.flow.remote).c_str(),
                   socket.state, socket.state == TCP_LISTEN ? 0 : socket.unsent, socket.unread,
                   about.process.credentials.uid, socket.inode);
  }
  return text;
}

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

// Readers go by the columns' names, so those that nothing counts are left out.
std::string proc_net_snmp(const Subject& about) {
  NetworkStack& network = about.kernel.network();
  const IpLayer& ip = network.ip();
  const auto established = std::ranges::count_if(list_sockets(network, IPPROTO_TCP), [](const SocketSummary& socket) {
    return socket.state == TCP_ESTABLISHED || socket.state == TCP_CLOSE_WAIT;
  });
  return format("Ip: InReceives OutRequests\nIp: %" PRIu64 " %" PRIu64 "\n", ip.received.packets + ip.looped.packets,
                ip.sent.packets + ip.looped.packets) +
         format("Tcp: CurrEstab RetransSegs\nTcp: %td %" PRIu64 "\n", established, network.tcp_retransmits());
}

std::string proc_net_tcp(const Subject& about) { return socket_table(about, AF_INET, IPPROTO_TCP); }
std::string proc_net_tcp6(const Subject& about) { return socket_table(about, AF_INET6, IPPROTO_TCP); }
std::string proc_net_udp(const Subject& about) { return socket_table(about, AF_INET, IPPROTO_UDP); }
std::string proc_net_udp6(const Subject& about) { return socket_table(about, AF_INET6, IPPROTO_UDP); }

// Only those that are bound, which is what programs look for.
std::string proc_net_unix(const Subject& about) {
  constexpr unsigned kAccepting = 1 << 16;
  std::string text = "Num       RefCount Protocol Flags    Type St Inode Path\n";
  for (const UnixSocket* socket : about.kernel.network().unix_names().sockets()) {
    std::string name = socket->name();
    std::ranges::replace(name, '\0', '@');
    text += format("0000000000000000: 00000002 00000000 %08X %04X 01 %5u %s\n", socket->is_listening() ? kAccepting : 0,
                   socket->kind().type, socket->inode(), name.c_str());
  }
  return text;
}

}  // namespace simclock::kernel
