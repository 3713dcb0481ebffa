#include "network/routes.h"

#include <netinet/in.h>
#include <netinet/ip.h>

#include "network/router_graph.h"

namespace simclock::network {
namespace {

Duration routing_latency(const scenario::LinkSpec& spec) { return spec.down ? kForever : spec.latency; }

}  // namespace

Routes::Routes(const scenario::Scenario& scenario, const GuestOrder& order) {
  const auto& network = scenario.network;
  const std::vector<Duration> all_up = initial_latencies(network);

  // A state is named by how it differs from all_up, so that a link that flaps costs two tables.
  using State = std::map<scenario::LinkId, Duration>;
  std::map<State, uint32_t> table_of;
  const auto table_for = [&](const State& state) {
    const auto [found, is_new] = table_of.try_emplace(state, tables_.size());
    if (is_new) {
      std::vector<Duration> latencies = all_up;
      for (const auto& [link, latency] : state) {
        latencies[link] = latency;
      }
      tables_.emplace_back(scenario, order, latencies);
    }
    return found->second;
  };
  State state;
  const auto set = [&](scenario::LinkId link, uint32_t spec) {
    state.erase(link);
    if (const Duration latency = routing_latency(network.specs[spec]); latency != all_up[link]) {
      state[link] = latency;
    }
  };

  table_for(state);
  for (scenario::LinkId link = 0; link < network.links.size(); ++link) {
    set(link, network.links[link].spec);
  }
  in_force_from_[kStart] = table_for(state);
  for (size_t next = 0; next < network.changes.size();) {
    const Instant at = network.changes[next].at;
    for (; next < network.changes.size() && network.changes[next].at == at; ++next) {
      set(network.changes[next].link, network.changes[next].spec);
    }
    in_force_from_[at + network.reconverge] = table_for(state);
  }
}

uint32_t flow_hash(ByteView packet, uint64_t seed) {
  const auto header = load<iphdr>(packet.data());
  const size_t header_bytes = header.ihl * 4U;
  const bool has_ports = (header.protocol == IPPROTO_TCP || header.protocol == IPPROTO_UDP) &&
                         (ntohs(header.frag_off) & (IP_MF | IP_OFFMASK)) == 0 && packet.size() >= header_bytes + 4;
  const uint64_t ports = has_ports ? load<uint32_t>(packet.data() + header_bytes) : 0;
  const uint64_t addresses = uint64_t{header.saddr} << 32 | header.daddr;
  return static_cast<uint32_t>(mix64(mix64(addresses + mix64(seed)) + (ports << 8 | header.protocol)));
}

}  // namespace simclock::network
