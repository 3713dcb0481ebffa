#include "guest/kernel/net/tcp/endpoint_table.h"

#include <netinet/ip.h>

#include "base/prefetch.h"

namespace simclock::kernel {
namespace {

// So that few connections share a place.
constexpr size_t kPlacesForEachEndpoint = 4;

}  // namespace

Flow flow_of_sender(const IpPacket& packet) {
  const auto ports = load<std::array<uint16_t, 2>>(packet.payload.data());
  return {{packet.header.source, ntohs(ports[0])}, {packet.header.destination, ntohs(ports[1])}};
}

void EndpointTable::add(const EndpointPtr& endpoint) {
  const Flow& flow = endpoint->flow();
  ++count_by_port_[flow.local.port];
  endpoints_[flow] = endpoint;
  if (endpoints_.size() * kPlacesForEachEndpoint > index_.size()) {
    index_.assign(2 * index_.size(), nullptr);
    for (const auto& [its_flow, other] : endpoints_) {
      index_[place_of(its_flow)] = other.get();
    }
  }
  index_[place_of(flow)] = endpoint.get();
}

void EndpointTable::remove(Flow flow) {
  if (--count_by_port_[flow.local.port] == 0) {
    count_by_port_.erase(flow.local.port);
  }
  index_[place_of(flow)] = nullptr;
  endpoints_.erase(flow);
}

void EndpointTable::clear() {
  std::ranges::fill(index_, nullptr);
  endpoints_.clear();
  count_by_port_.clear();
}

// A wrong guess costs only time, so the packet is taken for plain TCP without a look at the rest of its header.
void EndpointTable::fetch_for(ByteView packet, int step) const {
  if (step == 0 || packet.size() < kIpHeaderBytes + sizeof(uint32_t)) {
    prefetch(index_);
    return;
  }
  const auto ip = load<iphdr>(packet.data());
  const IpPacket guess{.header = {.source = {ntohl(ip.saddr)}, .destination = {ntohl(ip.daddr)}},
                       .payload = packet.subspan(kIpHeaderBytes)};
  TcpEndpoint* const& endpoint = index_[place_of(reversed(flow_of_sender(guess)))];
  if (step == 1) {
    prefetch_lines<1>(&endpoint);
  } else if (endpoint != nullptr) {
    step == 2 ? prefetch(*endpoint) : endpoint->prefetch_neighbours();
  }
}

}  // namespace simclock::kernel
