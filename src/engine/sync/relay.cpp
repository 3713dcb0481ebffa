// A message is a Header, a WorkerState for each of the sender's workers if it is a neighbour, packets, SightingItems
// and NewsItems.

#include "engine/sync/relay.h"

#include <algorithm>
#include <map>
#include <stdexcept>

namespace simclock::engine {
namespace {

struct Header {
  Instant idle_until;
  WorkerState side;  // For a branch of the host tree.
  uint64_t packet_bytes;
  uint64_t sightings;
};

struct SightingItem {
  uint64_t topic;
  events::Sighting sighting;
};

// News is passed on for third parties too, so that it is never overtaken by an idle_until that came by another way.
struct NewsItem {
  uint64_t worker;
  News news;
};

constexpr size_t kMostBytesHeldBack = 128 << 10;
// A message this often is a small load on a host, and whatever is held back is lookahead lost.
constexpr Duration kStrideThatCostsLittle = 500us;

ByteView take(ByteView& message, size_t size) {
  if (size > message.size()) {
    throw std::runtime_error("a message from another host is cut short");
  }
  const ByteView taken = message.first(size);
  message = message.subspan(size);
  return taken;
}

}  // namespace

Relay::Relay(Exchange& exchange, const Plan& plan, uint32_t own_host, const PlanLayout& layout, Grid grid,
             std::function<void()> while_stuck)
    : exchange_(exchange),
      layout_(layout),
      grid_(grid),
      while_stuck_(std::move(while_stuck)),
      host_tree_(exchange, plan, own_host),
      peer_by_worker_(plan.workers.size()),
      local_(exchange.local_workers().size()) {
  std::map<uint32_t, std::vector<WorkerId>> workers_by_host;
  for (WorkerId worker = 0; worker < plan.workers.size(); ++worker) {
    if (const uint32_t host = plan.workers[worker].host; plan.neighbours.at(own_host).contains(host)) {
      workers_by_host[host].push_back(worker);
    } else if (host_tree_.is_branch(host)) {
      workers_by_host[host];
    }
  }
  for (const auto& [host, workers] : workers_by_host) {
    Peer peer{.host = host, .workers = workers, .news = std::vector<News>(plan.workers.size())};
    peer.message.resize(preamble_size(peer));
    for (const WorkerId from : exchange.local_workers()) {
      Lookahead& nearest = peer.lookaheads.emplace_back();
      for (const WorkerId to : workers) {
        nearest.from_guests = std::min(nearest.from_guests, layout.lookahead[from][to].from_guests);
        nearest.from_shared = std::min(nearest.from_shared, layout.lookahead[from][to].from_shared);
        peer_by_worker_[to] = peers_.size();
      }
      peer.least_lookahead = std::min(peer.least_lookahead, nearest.least());
    }
    least_lookahead_ = std::min(least_lookahead_, peer.least_lookahead);
    peers_.push_back(std::move(peer));
  }
}

size_t Relay::preamble_size(const Peer& peer) const {
  return sizeof(Header) + (peer.workers.empty() ? 0 : local_.size() * sizeof(WorkerState));
}

void Relay::tell_peers(const Send& send) {
  // The clocks are read first, so that the packets that they vouch for go with them.
  const Snapshot now = take_snapshot();
  collect_packets();
  for (Peer& peer : peers_) {
    if (is_due(peer, now)) {
      tell(peer, now, send);
    }
  }
}

Relay::Snapshot Relay::take_snapshot() {
  Snapshot now{exchange_.idle_until(), kNever, {kNever, kNotStarted, kNever}, true};
  for (LocalIndex local = 0; local < local_.size(); ++local) {
    const ClockBoard& board = exchange_.board(exchange_.local_workers()[local]);
    local_[local] = {board.clock.load(), board.outlook()};
    now.clock = std::min(now.clock, local_[local].clock);
    now.outlook.include(local_[local].outlook);
    now.all_waiting &= local_[local].outlook.clock == local_[local].clock;
  }
  now.looks_idle = now.outlook.next_event - now.clock > least_lookahead_ * kRoundsWorthSkipping;
  return now;
}

void Relay::collect_packets() {
  exchange_.receive(exchange_.relay(), [&](ByteView packet) {
    const WorkerId worker = layout_.ports[load<network::Transit>(packet.data()).port].worker;
    append(peers_[peer_by_worker_[worker]].message, packet);
  });
}

Instant Relay::promise_to(const Peer& peer, const Snapshot& now) const {
  Instant promise = kNever;
  for (LocalIndex local = 0; local < local_.size(); ++local) {
    promise = std::min(promise, grid_.promise(local_[local].clock, peer.lookaheads[local]));
  }
  // A long skip is of no use to the peer until the workers here have agreed to it, and then one message says both.
  return now.idle_until < now.clock + kLongestLead ? std::max(promise, now.idle_until + peer.least_lookahead) : promise;
}

bool Relay::is_due(const Peer& peer, const Snapshot& now) const {
  const Instant sent_until = std::max(now.outlook.sent_until, remote_sent_until_);
  if (host_tree_.is_branch(peer.host) &&
      host_tree_.is_due(peer.host, host_tree_.state_for(peer.host, {now.clock, now.outlook}), sent_until)) {
    return true;
  }
  if (peer.workers.empty()) {
    return false;
  }
  // Any stride up to the lookahead keeps the run moving. Near peers set the pace, so they hear more often.
  const bool is_near = peer.least_lookahead <= 2 * least_lookahead_;
  const Duration near_stride = std::min(peer.least_lookahead / (now.all_waiting ? 3 : 2),
                                        std::max(peer.least_lookahead / 4, kStrideThatCostsLittle));
  const Duration stride = is_near ? near_stride : peer.least_lookahead / 2;
  if (promise_to(peer, now) - peer.promise >= std::max(stride, 1ns)) {
    return true;
  }
  // A checkpoint or a long skip waits to hear that every worker has reached the start of an interval.
  if (interval_start(now.clock) > peer.interval || peer.message.size() > kMostBytesHeldBack) {
    return true;
  }
  return now.looks_idle && is_news_for_skipping(peer.outlook, now.outlook, sent_until);
}

uint64_t Relay::add_sightings(Peer& peer) {
  uint64_t added = 0;
  peer.sightings.resize(exchange_.sightings().end());
  for (events::Topic topic = 0; topic < peer.sightings.size(); ++topic) {
    if (const SightingItem item{topic, exchange_.sightings().read(topic)}; item.sighting != peer.sightings[topic]) {
      peer.sightings[topic] = item.sighting;
      append(peer.message, bytes_of(item));
      ++added;
    }
  }
  return added;
}

void Relay::tell(Peer& peer, const Snapshot& now, const Send& send) {
  Header header{.idle_until = now.idle_until, .packet_bytes = peer.message.size() - preamble_size(peer)};
  if (host_tree_.is_branch(peer.host)) {
    header.side = host_tree_.state_for(peer.host, {now.clock, now.outlook});
    host_tree_.told(peer.host, header.side);
  }
  if (const uint32_t version = exchange_.news_version(); version != peer.news_version) {
    peer.news_version = version;
    header.sightings = add_sightings(peer);
    for (WorkerId worker = 0; worker < peer.news.size(); ++worker) {
      if (const NewsItem item{worker, exchange_.board(worker).news()}; item.news != peer.news[worker]) {
        peer.news[worker] = item.news;
        append(peer.message, bytes_of(item));
      }
    }
  }
  std::memcpy(peer.message.data(), &header, sizeof header);
  std::memcpy(peer.message.data() + sizeof header, local_.data(), preamble_size(peer) - sizeof header);
  send(peer.host, peer.message);
  peer.message.resize(preamble_size(peer));
  peer.promise = promise_to(peer, now);
  peer.interval = interval_start(now.clock);
  peer.outlook = now.outlook;
}

void Relay::hear(uint32_t host, ByteView message) {
  const Peer& peer = *std::ranges::find(peers_, host, &Peer::host);
  const auto header = load<Header>(take(message, sizeof(Header)).data());
  ByteView states = take(message, peer.workers.size() * sizeof(WorkerState));
  pass_on(take(message, header.packet_bytes));
  for (uint64_t left = header.sightings; left > 0; --left) {
    const auto item = load<SightingItem>(take(message, sizeof(SightingItem)).data());
    if (item.topic < SightingBoard::kMaxTopics) {
      exchange_.publish_sighting(item.topic, item.sighting);
    }
  }
  while (!message.empty()) {
    const auto item = load<NewsItem>(take(message, sizeof(NewsItem)).data());
    if (item.worker < exchange_.worker_count() && exchange_.local_index_of(item.worker) == exchange_.relay()) {
      exchange_.publish_news(item.worker, item.news);
    }
  }
  for (const WorkerId worker : peer.workers) {
    const auto state = load<WorkerState>(take(states, sizeof(WorkerState)).data());
    exchange_.board(worker).set_outlook(state.outlook);
    exchange_.publish_clock(worker, state.clock);
    note_sent_until(state.outlook);
  }
  if (host_tree_.is_branch(host)) {
    host_tree_.hear(host, header.side);
    note_sent_until(header.side.outlook);
  }
  exchange_.raise_idle_until(header.idle_until);
}

void Relay::note_sent_until(const Outlook& outlook) {
  if (outlook.sent_until != kNever) {
    remote_sent_until_ = std::max(remote_sent_until_, outlook.sent_until);
  }
}

void Relay::pass_on(ByteView packets) {
  while (!packets.empty()) {
    ByteView rest = packets;
    const auto header = load<network::Transit>(take(rest, sizeof(network::Transit)).data());
    const WorkerId worker = header.port < layout_.ports.size() ? layout_.ports[header.port].worker : kNoWorker;
    if (worker == kNoWorker || exchange_.local_index_of(worker) == exchange_.relay() || header.size > kLargestMtu) {
      throw std::runtime_error("another host sent a packet that does not belong here");
    }
    exchange_.send(
        exchange_.relay(), exchange_.local_index_of(worker), take(packets, sizeof header + header.size), [&] {
          while_stuck_();
          if (std::ranges::all_of(peers_, [](const Peer& peer) { return peer.message.size() < kLongestBacklog; })) {
            collect_packets();
          }
        });
  }
}

void Relay::consider_skipping() {
  const Snapshot now = take_snapshot();
  if (now.outlook.next_event > now.clock) {
    exchange_.skip_idle_time(std::max(now.clock, now.idle_until));
  }
}

}  // namespace simclock::engine
