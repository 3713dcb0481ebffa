#include "engine/plan/host_pool.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/error.h"

namespace simclock::engine {
namespace {

constexpr double kSpeedOfAStraggler = 0.5;
// For agents, and for a stranger that comes later.
constexpr uint32_t kCoresForEachSpare = 16;

uint64_t memory_of(const std::vector<ChosenHost>& hosts) {
  uint64_t total = 0;
  std::ranges::for_each(hosts, [&](const ChosenHost& host) { total += host.memory_bytes; });
  return total;
}

}  // namespace

bool have_memory(const std::vector<ChosenHost>& hosts, uint64_t guests_bytes) {
  const uint64_t total = memory_of(hosts);
  return total == 0 || total >= guests_bytes;
}

// Those with the least memory for their strength go first, and the rest share what they leave.
std::vector<double> fair_shares(const std::vector<ChosenHost>& hosts, uint64_t guests_bytes) {
  std::vector<double> shares(hosts.size());
  std::ranges::transform(hosts, shares.begin(), [](const ChosenHost& host) { return host.cores * host.speed; });
  const double needed = static_cast<double>(guests_bytes);
  if (static_cast<double>(memory_of(hosts)) < needed) {
    return shares;
  }
  std::vector<size_t> order(hosts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t at) { return hosts[at].memory_bytes / shares[at]; });
  double strength_left = std::reduce(shares.begin(), shares.end());
  double bytes_left = needed;
  for (const size_t at : order) {
    const double bytes = std::min<double>(hosts[at].memory_bytes, bytes_left * shares[at] / strength_left);
    strength_left -= shares[at];
    bytes_left -= bytes;
    shares[at] = std::max(bytes, 1.0);
  }
  return shares;
}

HostPool::HostPool(const scenario::Scenario& scenario, const PlanRequest& request)
    : request_(request), sites_(request) {
  std::vector<bool> pinned(request.hosts.size());
  for (const auto& guest : scenario.guests) {
    if (const auto host = pin_of(guest)) {
      pinned[*host] = true;
    }
  }
  pinned_count_ = std::ranges::count(pinned, true);
  std::vector<double> site_strengths(request.hosts.size());
  for (uint32_t host = 0; host < request.hosts.size(); ++host) {
    site_strengths[sites_.site_of(host)] += request.hosts[host].cores * request.hosts[host].speed;
    if (request.hosts[host].cores > 0) {
      by_preference_.push_back(host);
    }
  }
  if (by_preference_.empty()) {
    throw InputError("no host has a core for guests");
  }
  std::ranges::stable_sort(by_preference_, std::greater{}, [&](uint32_t host) {
    const HostOffer& offer = request.hosts[host];
    const uint32_t site = sites_.site_of(host);
    return std::tuple<bool, double, uint32_t, double, Duration>{pinned[host], site_strengths[site], site,
                                                                offer.cores * offer.speed, -offer.core_time};
  });
}

std::vector<uint32_t> HostPool::stragglers() const {
  std::vector<double> speeds(size());
  std::ranges::transform(by_preference_, speeds.begin(), [&](uint32_t host) { return request_.hosts[host].speed; });
  std::ranges::sort(speeds);
  std::vector<uint32_t> stragglers;
  std::ranges::copy_if(by_preference_, std::back_inserter(stragglers), [&](uint32_t host) {
    return request_.hosts[host].speed < speeds[size() / 2] * kSpeedOfAStraggler;
  });
  return stragglers;
}

std::optional<uint32_t> HostPool::pin_of(const scenario::Guest& guest) const {
  const bool usable = guest.host && *guest.host < request_.hosts.size() && request_.hosts[*guest.host].cores > 0;
  return usable ? guest.host : std::nullopt;
}

size_t HostPool::near_count() const {
  const auto is_far = [&](uint32_t host) { return sites_.site_of(host) != sites_.site_of(by_preference_.front()); };
  return std::ranges::find_if(by_preference_, is_far) - by_preference_.begin();
}

HostSelection HostPool::best(size_t count) const {
  std::vector<uint32_t> chosen(by_preference_.begin(), by_preference_.begin() + count);
  std::ranges::sort(chosen);
  std::map<uint32_t, uint32_t> sharing;
  for (const uint32_t host : chosen) {
    ++sharing[request_.hosts[host].machine];
  }
  std::vector<ChosenHost> hosts;
  for (const uint32_t host : chosen) {
    const HostOffer& offer = request_.hosts[host];
    const uint32_t ways = sharing[offer.machine];
    const uint32_t cores =
        std::max(offer.core_limit > 0 ? std::min(offer.core_limit, offer.cores) : offer.cores / ways, 1U);
    const double share_of_a_core = static_cast<double>(offer.cores) / (ways * cores);
    const double speed = share_of_a_core < 1 ? std::min(offer.speed, share_of_a_core) : offer.speed;
    const uint32_t spare = std::clamp(offer.busy_cores, offer.cores / kCoresForEachSpare, offer.cores);
    const uint32_t quiet =
        offer.busy_cores == 0 && ways > 1 ? cores : std::clamp((offer.cores - spare) / ways, 1U, cores);
    hosts.push_back({host, cores, speed, offer.memory_bytes / ways, quiet});
  }
  return {std::move(hosts), sites_.round_trip_among(chosen)};
}

}  // namespace simclock::engine
