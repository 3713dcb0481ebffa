#include "cluster/agent/peer_links.h"

#include <algorithm>

#include "base/parallel.h"

namespace simclock::cluster {
namespace {

constexpr size_t kCallsAtOnce = 16;
// A host this far is behind a tunnel or a long line, where a byte costs more to send than to compress.
constexpr Duration kRoundTripWorthCompressing = 300us;

}  // namespace

void PeerLinks::fit_out(Channel& channel, std::shared_ptr<Compressor> compressor) const {
  // A stalled run sends nothing, so only the kernel's probes can tell a cut from a wait.
  break_when_cut_off(channel.descriptor(), assignment_.session->address_book.host_timeout);
  if (least_round_trip(channel.descriptor()) >= kRoundTripWorthCompressing) {
    channel.compress_with(std::move(compressor));
  }
}

void PeerLinks::add(HostId peer, std::unique_ptr<Channel> channel) {
  fit_out(*channel, compressor_);
  const std::scoped_lock lock(mutex_);
  links_.emplace(peer, std::move(channel));
  added_.notify_all();
}

void PeerLinks::call(HostId peer, const std::stop_token& stop) {
  const Session& session = *assignment_.session;
  try {
    add(peer, session.address_book.call(peer, PeerCall{assignment_.epoch, session.host}, stop));
  } catch (const NetworkError& error) {
    if (!stop.stop_requested()) {
      assignment_.tell(cannot_reach(peer, host_name(peer), error));
    }
    throw;
  }
}

std::optional<PeerLinks::Links> PeerLinks::connect(const Hosts& peers, const std::stop_token& stop) {
  const std::vector<HostId> lower(peers.begin(), peers.lower_bound(assignment_.session->host));
  try {
    in_parallel(lower.size(), kCallsAtOnce, [&](size_t item, size_t) { call(lower[item], stop); });
  } catch (const NetworkError&) {
    return std::nullopt;
  }
  std::unique_lock lock(mutex_);
  if (!added_.wait(lock, stop,
                   [&] { return std::ranges::all_of(peers, [&](HostId peer) { return links_.contains(peer); }); })) {
    return std::nullopt;
  }
  return std::exchange(links_, {});
}

PeerLinks::Links PeerLinks::call_feeders(const Replay& replay, Share share, const Shares& peers,
                                         const std::stop_token& stop) {
  const std::vector<Share> feeders(peers.begin(), peers.end());
  in_parallel(feeders.size(), kCallsAtOnce, [&](size_t item, size_t) {
    const PeerCall purpose{assignment_.epoch, share, feeders[item], replay.checkpoint};
    add(feeders[item], assignment_.session->address_book.call(replay.homes.at(feeders[item]), purpose, stop));
  });
  const std::scoped_lock lock(mutex_);
  return std::exchange(links_, {});
}

}  // namespace simclock::cluster
