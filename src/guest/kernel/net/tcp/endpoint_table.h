#pragma once

#include <tsl/robin_map.h>

#include <vector>

#include "base/hash.h"
#include "guest/kernel/net/tcp/tcp_endpoint.h"

namespace simclock::kernel {

// A guest's connections, by flow. In front of the map stands a lossy index, whose lines can be asked for in advance.
class EndpointTable {
 public:
  static uint64_t hash(const Flow& flow) {
    return mix64((flow.remote.packed() << 16 | flow.local.port) + flow.local.host.value);
  }

  TcpEndpoint* find(const Flow& flow) {
    TcpEndpoint*& guess = index_[place_of(flow)];
    if (guess == nullptr || guess->flow() != flow) [[unlikely]] {
      const auto found = endpoints_.find(flow);
      return found == endpoints_.end() ? nullptr : guess = found->second.get();
    }
    return guess;
  }
  void add(const EndpointPtr& endpoint);
  void remove(Flow flow);
  void clear();

  [[nodiscard]] const auto& all() const { return endpoints_; }
  [[nodiscard]] bool uses_port(uint16_t port) const { return count_by_port_.contains(port); }

  // From a packet to all that it will touch is a chain of this many cache misses. Each step asks for one link, and
  // should come once the step before has had time.
  static constexpr int kFetchSteps = 4;
  void fetch_for(ByteView packet, int step) const;

 private:
  struct FlowHash {
    size_t operator()(const Flow& flow) const { return hash(flow); }
  };
  // An empty robin_map would point at a static of its own, outside the arena.
  static constexpr size_t kInitialBuckets = 16;

  [[nodiscard]] size_t place_of(const Flow& flow) const { return hash(flow) & (index_.size() - 1); }

  std::vector<TcpEndpoint*> index_ = std::vector<TcpEndpoint*>(kInitialBuckets);
  tsl::robin_map<Flow, EndpointPtr, FlowHash> endpoints_{kInitialBuckets};
  tsl::robin_map<uint16_t, uint32_t> count_by_port_{kInitialBuckets};
};

// As its sender sees it. The payload begins with the two ports.
Flow flow_of_sender(const IpPacket& packet);
inline Flow reversed(const Flow& flow) { return {flow.remote, flow.local}; }

}  // namespace simclock::kernel
