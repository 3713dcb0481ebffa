#include "engine/sync/quiet_horizon.h"

#include <algorithm>
#include <numeric>

#include "engine/sync/grid.h"
#include "scenario/waiting.h"

namespace simclock::engine {
namespace {

std::vector<Duration> shortest_chains_to(WorkerId target, const Lookaheads& lookaheads) {
  std::vector<Duration> chains(lookaheads.from.size(), kForever);
  chains[target] = 0ns;
  std::vector<WorkerId> open(lookaheads.from.size());
  std::iota(open.begin(), open.end(), 0);
  while (!open.empty()) {
    const WorkerId nearest = *std::ranges::min_element(open, {}, [&](WorkerId each) { return chains[each]; });
    std::erase(open, nearest);
    for (const WorkerId from : open) {
      chains[from] = std::min(chains[from], lookaheads.between(from, nearest).least() + chains[nearest]);
    }
  }
  return chains;
}

}  // namespace

QuietHorizon::QuietHorizon(Exchange& exchange, const Lookaheads& lookaheads, WorkerId worker)
    : exchange_(exchange),
      stamp_(exchange.desk(exchange.local_index_of(worker)).stamp),
      chains_(shortest_chains_to(worker, lookaheads)) {
  for (WorkerId other = 0; other < chains_.size(); ++other) {
    if (other != worker) {
      peers_.push_back({.worker = other,
                        .board = &exchange.board(other),
                        .stamp = &exchange.desk(exchange.local_index_of(other)).stamp,
                        .from = chains_[other],
                        .to = lookaheads.between(worker, other).least()});
      shortest_chain_ = std::min(shortest_chain_, peers_.back().from);
      round_trip_ = std::min(round_trip_, peers_.back().to + peers_.back().from);
    }
  }
}

Instant QuietHorizon::Peer::promise() const { return std::min({first_effect, clock + kLongestLead, kNever}); }

Awaited QuietHorizon::Peer::to_promise(Instant wanted) const {
  return first_effect < wanted ? Awaited{worker, wanted - from, true} : Awaited{worker, wanted - kLongestLead};
}

// The boards need not be of one moment, as long as every stamp is read after all of them. A packet that was sent before
// its sender's board was read has then changed its receiver's stamp, and one that was sent later stems from that board.
// So it is with news and its version. The others' promises need no such check, since they end where unseen news begins.
Instant QuietHorizon::look(Instant clock, Instant next_event, Seen seen) {
  const Instant idle_until = exchange_.idle_until();
  for (Peer& peer : peers_) {
    peer.clock = peer.board->clock.load();
    peer.seen = peer.board->stamp_seen.load();
    peer.quiet_until = peer.board->quiet_until.load();
  }
  const bool has_seen_all = stamp_.load() == seen.stamp && exchange_.news_version() == seen.news_version;
  Instant earliest = std::max({clock, idle_until, has_seen_all ? next_event : clock});
  Instant horizon = std::min(earliest + round_trip_, kNever);
  // A skip may be newer than what is known of a peer, whose event may since have led to one of a nearer worker's.
  const Instant after_skip = idle_until + shortest_chain_;
  awaited_from_ = kNever;
  for (Peer& peer : peers_) {
    const bool is_quiet = peer.quiet_until > peer.clock && peer.stamp->load() == peer.seen;
    const Instant its_earliest = is_quiet ? peer.quiet_until : peer.clock;
    peer.first_effect = std::max(its_earliest + peer.from, after_skip);
    horizon = std::min(horizon, peer.promise());
    earliest = std::min(earliest, its_earliest);
    awaited_from_ = std::min(awaited_from_, std::max(its_earliest, idle_until) - peer.to);
  }
  earliest_anywhere_ = std::max({earliest_anywhere_, earliest, idle_until});
  return horizon;
}

Instant QuietHorizon::news_known_until() const { return earliest_anywhere_ + scenario::kNewsDelay; }

Awaited QuietHorizon::hindmost() const {
  const Peer& peer = *std::ranges::min_element(peers_, {}, &Peer::promise);
  return peer.to_promise(peer.promise() + 1ns);
}

const QuietHorizon::Peer* QuietHorizon::last_short_of(Instant wanted) const {
  const Peer* last = nullptr;
  for (const Peer& peer : peers_) {
    if (peer.promise() < wanted && (last == nullptr || peer.promise() > last->promise())) {
      last = &peer;
    }
  }
  return last;
}

std::optional<Awaited> QuietHorizon::last_in_the_way(Instant wanted) const {
  const Peer* last = last_short_of(wanted);
  return last != nullptr ? std::optional(last->to_promise(wanted)) : std::nullopt;
}

// That one may have more to do just before `wanted`, so it need come only halfway.
std::optional<Awaited> QuietHorizon::turns_before(Instant wanted, size_t turns) const {
  const Peer* peer = last_short_of(wanted);
  while (peer != nullptr && --turns > 0) {
    peer = last_short_of(peer->promise());
  }
  return peer != nullptr ? std::optional(peer->to_promise(wanted - (wanted - peer->promise()) / 2)) : std::nullopt;
}

}  // namespace simclock::engine
