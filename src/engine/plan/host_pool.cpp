#include "engine/plan/host_pool.h"

#include <algorithm>
#include <map>

#include "base/error.h"

namespace simclock::engine {
namespace {

constexpr double kSpeedOfAStraggler = 0.5;

}  // namespace

HostPool::HostPool(const scenario::Scenario& scenario, const PlanRequest& request) : request_(request) {
  std::vector<bool> pinned(request.hosts.size());
  for (const auto& guest : scenario.guests) {
    if (const auto host = pin_of(guest)) {
      pinned[*host] = true;
    }
  }
  pinned_count_ = std::ranges::count(pinned, true);
  for (uint32_t host = 0; host < request.hosts.size(); ++host) {
    if (request.hosts[host].cores > 0) {
      by_preference_.push_back(host);
    }
  }
  if (by_preference_.empty()) {
    throw InputError("no host has a core for guests");
  }
  std::ranges::stable_sort(by_preference_, std::greater{}, [&](uint32_t host) {
    const HostOffer& offer = request.hosts[host];
    return std::tuple<bool, double, Duration>{pinned[host], offer.cores * offer.speed, -offer.core_time};
  });
}

size_t HostPool::straggler_count() const {
  std::vector<double> speeds(size());
  std::ranges::transform(by_preference_, speeds.begin(), [&](uint32_t host) { return request_.hosts[host].speed; });
  std::ranges::sort(speeds);
  return std::ranges::lower_bound(speeds, speeds[size() / 2] * kSpeedOfAStraggler) - speeds.begin();
}

std::optional<uint32_t> HostPool::pin_of(const scenario::Guest& guest) const {
  const bool usable = guest.host && *guest.host < request_.hosts.size() && request_.hosts[*guest.host].cores > 0;
  return usable ? guest.host : std::nullopt;
}

std::vector<Host> HostPool::best(size_t count) const {
  std::vector<uint32_t> chosen(by_preference_.begin(), by_preference_.begin() + count);
  std::ranges::sort(chosen);
  std::map<uint32_t, uint32_t> sharing;
  for (const uint32_t host : chosen) {
    ++sharing[request_.hosts[host].machine];
  }
  std::vector<Host> hosts;
  for (const uint32_t host : chosen) {
    const HostOffer& offer = request_.hosts[host];
    const uint32_t ways = sharing[offer.machine];
    const uint32_t cores =
        std::max(offer.core_limit > 0 ? std::min(offer.core_limit, offer.cores) : offer.cores / ways, 1U);
    const double share_of_a_core = static_cast<double>(offer.cores) / (ways * cores);
    const double speed = share_of_a_core < 1 ? std::min(offer.speed, share_of_a_core) : offer.speed;
    hosts.push_back({host, cores, speed, offer.memory_bytes / ways});
  }
  return hosts;
}

}  // namespace simclock::engine
