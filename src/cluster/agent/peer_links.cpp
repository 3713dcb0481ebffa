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

void PeerLinks::add(Share own, Share peer, std::unique_ptr<Channel> channel) {
  const std::scoped_lock lock(mutex_);
  fit_out(*channel, relays_[own].compressor);
  relays_[own].links.emplace(peer, std::move(channel));
  added_.notify_all();
}

void PeerLinks::call(HostId peer, const std::stop_token& stop) {
  const Session& session = *assignment_.session;
  try {
    add(session.host, peer, session.address_book.call(peer, PeerCall{assignment_.epoch, session.host, peer}, stop));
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
  return await(assignment_.session->host, peers, stop);
}

std::optional<PeerLinks::Links> PeerLinks::await(Share share, const Shares& peers, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Links& links = relays_[share].links;
  if (!added_.wait(lock, stop,
                   [&] { return std::ranges::all_of(peers, [&](Share peer) { return links.contains(peer); }); })) {
    return std::nullopt;
  }
  return std::exchange(links, {});
}

std::optional<PeerLinks::Links> PeerLinks::call_feeders(const Replay& replay, Share share, const Shares& peers,
                                                        const std::stop_token& stop) {
  std::vector<Share> called(peers.begin(), peers.end());
  std::erase_if(called, [&](Share peer) { return replay.lost.contains(peer) && peer > share; });
  in_parallel(called.size(), kCallsAtOnce, [&](size_t item, size_t) {
    const Share peer = called[item];
    const PeerCall purpose{assignment_.epoch, share, peer,
                           replay.lost.contains(peer) ? std::nullopt : std::optional<uint64_t>(replay.checkpoint)};
    add(share, peer, assignment_.session->address_book.call(replay.homes.at(peer), purpose, stop));
  });
  return await(share, peers, stop);
}

}  // namespace simclock::cluster
