#include "guest/kernel/net/proc_net.h"

#include <netinet/ip_icmp.h>
#include <netinet/tcp.h>
#include <boost/algorithm/string.hpp>
#include <map>

#include <algorithm>
#include <cinttypes>

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/system/table_directory.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/net/inet/icmp.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/ip/reassembler.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/socket_list.h"
#include "guest/kernel/net/unix/unix_names.h"
#include "guest/kernel/net/unix/unix_socket.h"
#include "tcp/connection.h"

namespace simclock::kernel {
namespace {

std::string address_text(sa_family_t family, InetAddress address) {
  const auto words = address_words(family, address.host);
  return family == AF_INET6 ? format("%08X%08X%08X%08X:%04X", words[0], words[1], words[2], words[3], address.port)
                            : format("%08X:%04X", words[0], address.port);
}

// Times are in hundredths of a second.
std::string last_tcp_columns(const tcp::Listing& listing) {
  return !listing.has_more
             ? ""
             : format(" %ld %ld %u %u %d", listing.timeout / 10ms, listing.ack_delay / 10ms,
                      2 * listing.quick_acks + (listing.is_dialogue ? 1 : 0), listing.window, listing.threshold);
}

// The two columns after the inode are a count of references and a pointer, which Linux hides too.
// The queues count only data, where Linux's count a SYN or FIN too.
std::string socket_table(const Subject& about, sa_family_t family, int protocol) {
  std::string text = family == AF_INET6
                         ? "  sl  local_address                         remote_address                        "
                         : "  sl  local_address rem_address   ";
  text += "st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode";
  text += protocol == IPPROTO_TCP ? "\n" : " ref pointer drops\n";
  int line = 0;
  for (const SocketSummary& socket : list_sockets(about.kernel.network(), protocol)) {
    if (socket.family != family) {
      continue;
    }
    const tcp::Listing listing =
        socket.connection != nullptr ? socket.connection->listing(about.kernel.own_now()) : tcp::Listing{};
    text += format("%4d: %s %s %02X %08X:%08X %02X:%08lX %08X %5u %8u %u 1 0000000000000000", line++,
                   address_text(family, socket.flow.local).c_str(), address_text(family, socket.flow.remote).c_str(),
                   socket.state, socket.state == TCP_LISTEN ? 0 : socket.unsent, socket.unread,
                   static_cast<unsigned>(listing.timer), listing.time_left / 10ms, listing.timeouts, socket.uid,
                   listing.unanswered_probes, socket.inode);
    text += (protocol == IPPROTO_TCP ? last_tcp_columns(listing) : format(" %u", socket.drops)) + "\n";
  }
  return text;
}

// A line of names, and a line of their values. What cannot happen here is 0.
std::string counter_lines(const std::string& heading, std::string_view names,
                          const std::map<std::string, int64_t>& values) {
  std::string numbers;
  std::vector<std::string> columns;
  for (const std::string& name : boost::split(columns, names, boost::is_space())) {
    const auto found = values.find(name);
    numbers += " " + std::to_string(found != values.end() ? found->second : 0);
  }
  return heading + ": " + std::string(names) + "\n" + heading + ":" + numbers + "\n";
}

std::map<std::string, int64_t> icmp_counters(const IcmpProtocol& icmp, const ProtocolCounters& counted) {
  const std::map<uint8_t, std::string> names = {{ICMP_DEST_UNREACH, "DestUnreachs"},
                                                {ICMP_TIME_EXCEEDED, "TimeExcds"},
                                                {ICMP_PARAMETERPROB, "ParmProbs"},
                                                {ICMP_SOURCE_QUENCH, "SrcQuenchs"},
                                                {ICMP_REDIRECT, "Redirects"},
                                                {ICMP_TIMESTAMP, "Timestamps"},
                                                {ICMP_TIMESTAMPREPLY, "TimestampReps"},
                                                {ICMP_ADDRESS, "AddrMasks"},
                                                {ICMP_ADDRESSREPLY, "AddrMaskReps"},
                                                {ICMP_ECHO, "Echos"},
                                                {ICMP_ECHOREPLY, "EchoReps"}};
  std::map<std::string, int64_t> values;
  const auto add = [&](const std::string& direction, const std::map<uint8_t, uint64_t>& by_type) {
    for (const auto& [type, count] : by_type) {
      values[direction + "Msgs"] += count;
      if (names.contains(type)) {
        values[direction + names.at(type)] = count;
      }
    }
  };
  add("In", icmp.received);
  add("Out", icmp.sent);
  values["InCsumErrors"] += counted.icmp_wrong_checksums;
  values["InErrors"] += counted.icmp_wrong_checksums + counted.icmp_cut_short;
  values["InMsgs"] += values["InErrors"];
  return values;
}

// A connection in TIME_WAIT has no socket, and is counted apart.
ptrdiff_t count_sockets(const Subject& about, sa_family_t family, int protocol) {
  return std::ranges::count_if(list_sockets(about.kernel.network(), protocol), [&](const SocketSummary& socket) {
    return socket.family == family && socket.state != TCP_TIME_WAIT;
  });
}

}  // namespace

std::string proc_net_dev(const Subject& about) {
  const IpLayer& ip = about.kernel.network().ip();
  std::string text =
      "Inter-|   Receive                                                |  Transmit\n"
      " face |bytes    packets errs drop fifo frame compressed multicast|"
      "bytes    packets errs drop fifo colls carrier compressed\n";
  const auto add = [&text](const char* name, InterfaceTraffic in, InterfaceTraffic out) {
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
         route(kAnyAddress, 0) + route(network_of(about.kernel.network().ip().address()), kNetmask);
}

std::string proc_net_snmp(const Subject& about) {
  NetworkStack& network = about.kernel.network();
  const IpLayer& ip = network.ip();
  const auto established = std::ranges::count_if(list_sockets(network, IPPROTO_TCP), [](const SocketSummary& socket) {
    return socket.state == TCP_ESTABLISHED || socket.state == TCP_CLOSE_WAIT;
  });
  const ProtocolCounters& counted = ip.counters;
  const uint64_t received = ip.received.packets + ip.looped.packets;
  const uint64_t refused = counted.wrong_headers + counted.wrong_addresses + counted.unknown_protocols;
  const uint64_t retransmits = network.tcp_retransmits() - counted.earlier_tcp_retransmits;
  const Reassembler::Figures fragments = network.reassembler().figures(about.kernel.own_now());
  constexpr std::string_view kUdpNames =
      "InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors SndbufErrors InCsumErrors IgnoredMulti MemErrors";
  return counter_lines(
             "Ip",
             "Forwarding DefaultTTL InReceives InHdrErrors InAddrErrors ForwDatagrams InUnknownProtos "
             "InDiscards InDelivers OutRequests OutDiscards OutNoRoutes ReasmTimeout ReasmReqds ReasmOKs "
             "ReasmFails FragOKs FragFails FragCreates",
             {{"Forwarding", 2},
              {"DefaultTTL", kDefaultTtl},
              {"InReceives", received},
              {"InHdrErrors", counted.wrong_headers},
              {"InAddrErrors", counted.wrong_addresses},
              {"InUnknownProtos", counted.unknown_protocols},
              {"OutNoRoutes", counted.no_routes},
              {"ReasmTimeout", fragments.timeouts},
              {"ReasmFails", fragments.failures},
              {"InDelivers", received - refused - counted.fragments_received + counted.datagrams_joined},
              {"ReasmReqds", counted.fragments_received},
              {"ReasmOKs", counted.datagrams_joined},
              {"FragOKs", counted.datagrams_cut},
              {"FragCreates", counted.fragments_sent},
              {"OutRequests", ip.sent.packets + ip.looped.packets - counted.fragments_sent + counted.datagrams_cut}}) +
         counter_lines("Icmp",
                       "InMsgs InErrors InCsumErrors InDestUnreachs InTimeExcds InParmProbs InSrcQuenchs InRedirects "
                       "InEchos InEchoReps InTimestamps InTimestampReps InAddrMasks InAddrMaskReps OutMsgs OutErrors "
                       "OutDestUnreachs OutTimeExcds OutParmProbs OutSrcQuenchs OutRedirects OutEchos OutEchoReps "
                       "OutTimestamps OutTimestampReps OutAddrMasks OutAddrMaskReps",
                       icmp_counters(network.icmp(), counted)) +
         counter_lines("Tcp",
                       "RtoAlgorithm RtoMin RtoMax MaxConn ActiveOpens PassiveOpens AttemptFails EstabResets CurrEstab "
                       "InSegs OutSegs RetransSegs InErrs OutRsts InCsumErrors",
                       {{"RtoAlgorithm", 1},
                        {"RtoMin", 200},
                        {"RtoMax", 120'000},
                        {"MaxConn", -1},
                        {"ActiveOpens", counted.tcp_active_opens},
                        {"PassiveOpens", counted.tcp_passive_opens},
                        {"AttemptFails", counted.tcp_failed_opens},
                        {"EstabResets", counted.tcp_connections_reset},
                        {"CurrEstab", established},
                        {"InSegs", counted.tcp_received},
                        {"OutSegs", counted.tcp_sent - std::min(counted.tcp_sent, retransmits)},
                        {"RetransSegs", retransmits},
                        {"InErrs", counted.tcp_wrong_checksums},
                        {"InCsumErrors", counted.tcp_wrong_checksums},
                        {"OutRsts", counted.tcp_resets_sent}}) +
         counter_lines("Udp", kUdpNames,
                       {{"InDatagrams", counted.udp_read},
                        {"NoPorts", counted.udp_no_ports},
                        {"InErrors", counted.udp_overflows + counted.udp_wrong_checksums},
                        {"OutDatagrams", counted.udp_sent},
                        {"RcvbufErrors", counted.udp_overflows},
                        {"InCsumErrors", counted.udp_wrong_checksums}}) +
         counter_lines("UdpLite", kUdpNames, {});
}

// Readers go by the columns' names, which differ from one Linux to the next.
std::string proc_net_netstat(const Subject& about) {
  NetworkStack& network = about.kernel.network();
  const IpLayer& ip = network.ip();
  const auto ip_bytes = [&](const InterfaceTraffic& traffic) { return traffic.ip_bytes() + ip.looped.ip_bytes(); };
  return counter_lines("TcpExt",
                       "SyncookiesSent SyncookiesRecv SyncookiesFailed ListenOverflows ListenDrops TCPTimeouts",
                       {{"SyncookiesSent", ip.counters.tcp_cookies_sent},
                        {"SyncookiesRecv", ip.counters.tcp_cookies_received},
                        {"ListenOverflows", ip.counters.tcp_listen_overflows},
                        {"ListenDrops", ip.counters.tcp_listen_overflows},
                        {"TCPTimeouts", network.tcp_timeouts() - ip.counters.earlier_tcp_timeouts}}) +
         counter_lines("IpExt", "InNoRoutes InTruncatedPkts InOctets OutOctets",
                       {{"InOctets", ip_bytes(ip.received)}, {"OutOctets", ip_bytes(ip.sent)}});
}

std::string proc_net_sockstat(const Subject& about) {
  NetworkStack& network = about.kernel.network();
  const std::vector<SocketSummary> tcp = list_sockets(network, IPPROTO_TCP);
  const ptrdiff_t waiting = std::ranges::count(tcp, TCP_TIME_WAIT, &SocketSummary::state);
  const ptrdiff_t open = std::ssize(tcp) - waiting;
  const ptrdiff_t orphans =
      std::ranges::count(tcp, 0U, &SocketSummary::inode) - std::ranges::count_if(tcp, [](const SocketSummary& socket) {
        return socket.inode == 0 && socket.state == TCP_TIME_WAIT;
      });
  const ptrdiff_t used = open - orphans + std::ssize(list_sockets(network, IPPROTO_UDP)) +
                         std::ranges::distance(network.unix_names().all_sockets());
  const Reassembler::Figures fragments = network.reassembler().figures(about.kernel.own_now());
  return format(
      "sockets: used %td\nTCP: inuse %td orphan %td tw %td alloc %td mem 0\nUDP: inuse %td mem 0\nUDPLITE: inuse "
      "0\nRAW: inuse %td\nFRAG: inuse %zu memory %zu\n",
      used, count_sockets(about, AF_INET, IPPROTO_TCP), orphans, waiting, open,
      count_sockets(about, AF_INET, IPPROTO_UDP), count_sockets(about, AF_INET, IPPROTO_RAW), fragments.waiting,
      fragments.held_bytes);
}

std::string proc_net_sockstat6(const Subject& about) {
  return format("TCP6: inuse %td\nUDP6: inuse %td\nUDPLITE6: inuse 0\nRAW6: inuse 0\nFRAG6: inuse 0 memory 0\n",
                count_sockets(about, AF_INET6, IPPROTO_TCP), count_sockets(about, AF_INET6, IPPROTO_UDP));
}

std::string proc_net_icmp(const Subject& about) { return socket_table(about, AF_INET, IPPROTO_ICMP); }
std::string proc_net_raw(const Subject& about) { return socket_table(about, AF_INET, IPPROTO_RAW); }
std::string proc_net_raw6(const Subject& about) { return socket_table(about, AF_INET6, IPPROTO_RAW); }

std::string proc_net_tcp(const Subject& about) { return socket_table(about, AF_INET, IPPROTO_TCP); }
std::string proc_net_tcp6(const Subject& about) { return socket_table(about, AF_INET6, IPPROTO_TCP); }
std::string proc_net_udp(const Subject& about) { return socket_table(about, AF_INET, IPPROTO_UDP); }
std::string proc_net_udp6(const Subject& about) { return socket_table(about, AF_INET6, IPPROTO_UDP); }

std::string proc_net_unix(const Subject& about) {
  constexpr unsigned kAccepting = 1 << 16;
  std::string text = "Num       RefCount Protocol Flags    Type St Inode Path\n";
  constexpr unsigned kUnconnected = 1, kConnected = 3;
  for (const UnixSocket& socket : about.kernel.network().unix_names().all_sockets()) {
    std::string name = socket.name();
    std::ranges::replace(name, '\0', '@');
    text +=
        format("0000000000000000: 00000002 00000000 %08X %04X %02X %5u%s%s\n", socket.is_listening() ? kAccepting : 0,
               socket.kind().type, socket.peer_address() ? kConnected : kUnconnected, socket.inode(),
               name.empty() ? "" : " ", name.c_str());
  }
  return text;
}

}  // namespace simclock::kernel
