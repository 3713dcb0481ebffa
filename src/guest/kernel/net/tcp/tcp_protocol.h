#pragma once

#include <cstdint>

#include "guest/kernel/net/inet/icmp_error.h"
#include "guest/kernel/net/inet/port_table.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/tcp/distant_timers.h"
#include "guest/kernel/net/tcp/endpoint_table.h"

namespace simclock::kernel {

class TcpSocket;

// A guest's TCP connections, and the way of each segment to the right one. As a port table it holds the sockets that
// were bound or listen, and also knows the ports that connections are on.
class TcpProtocol final : public PortTable {
 public:
  TcpProtocol(Kernel& kernel, IpLayer& ip);
  ~TcpProtocol() override;

  void receive(const IpPacket& packet);
  // An ICMP error has come about this packet of ours.
  void report(const IcmpError& error);
  // Sends the SYN. A local port of 0 is chosen here.
  Result<EndpointPtr> connect(Flow flow, const OptionStore& options);
  void drop_connections();

  [[nodiscard]] bool is_used(uint16_t port) const override;
  [[nodiscard]] bool conflicts(const InetSocket& socket, InetAddress address) const override;

  [[nodiscard]] const EndpointTable& endpoints() const { return endpoints_; }
  // Into the packets that it has sent.
  [[nodiscard]] uint64_t bytes_copied() const { return bytes_copied_; }
  [[nodiscard]] uint64_t retransmits() const { return retransmits_; }
  [[nodiscard]] uint64_t timeouts() const { return timeouts_; }

  // For endpoints and sockets.
  Kernel& kernel() { return kernel_; }
  DistantTimers& distant_timers() { return distant_timers_; }
  IpLayer& ip() { return ip_; }
  TcpMemory& memory() { return memory_; }
  // Connections go by the guest's own time, which may drift.
  [[nodiscard]] Instant now() const { return kernel_.own_now(); }
  [[nodiscard]] tcp::Congestion congestion_for(const OptionStore& options) const;
  void emit(const Flow& flow, const tcp::Segment& segment, IpMarks marks = {});
  void count(tcp::Incident incident) { ++(incident == tcp::Incident::kTimeout ? timeouts_ : retransmits_); }
  TcpEndpoint* local_peer_of(const Flow& flow) { return endpoints_.find(reversed(flow)); }
  void forget(Flow flow) { endpoints_.remove(flow); }

 private:
  [[nodiscard]] TcpSocket* find_listener(const Flow& flow, int interface) const;
  [[nodiscard]] int64_t least_ttl_for(const Flow& flow, int interface, const TcpEndpoint* endpoint) const;
  [[nodiscard]] uint64_t secret_of(const Flow& flow) const { return mix64(EndpointTable::hash(flow) ^ secret_); }
  [[nodiscard]] tcp::Identity identity_for(const Flow& flow, std::optional<tcp::Sequence> cookie) const;
  EndpointPtr add_endpoint(const Flow& flow, const OptionStore& options, std::optional<tcp::Sequence> cookie = {});
  void receive_for_name_server(const Flow& flow, int interface, const tcp::Segment& segment);
  void answer_syn(const Flow& flow, const TcpSocket& listener, const tcp::Segment& syn);
  void complete_handshake(const EndpointPtr& endpoint, TcpSocket& listener, const tcp::Segment& segment);
  void receive_unmatched(const Flow& flow, int interface, const tcp::Segment& segment);
  void continue_handshake(const EndpointPtr& endpoint, int interface, const tcp::Segment& segment);
  void refuse(const Flow& flow, int interface, const tcp::Segment& segment);
  // Makes a flow free for a new connection, if it can be.
  bool claim(const Flow& flow, bool port_was_chosen);

  Kernel& kernel_;
  IpLayer& ip_;
  DistantTimers distant_timers_;
  TcpMemory memory_{kernel_};
  EndpointTable endpoints_;
  uint64_t secret_;
  uint64_t bytes_copied_ = 0;
  uint64_t retransmits_ = 0;
  uint64_t timeouts_ = 0;
};

}  // namespace simclock::kernel
