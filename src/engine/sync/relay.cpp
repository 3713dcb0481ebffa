#include "engine/sync/relay.h"

#include <algorithm>
#include <map>
#include <stdexcept>

#include "base/error.h"
#include "base/serialize.h"
#include "engine/sync/relay_message.h"

namespace simclock::engine {
namespace {

constexpr size_t kGhostsWorthACall = 200;

// A message this often is a small load on a host, and whatever is held back is lookahead lost.
constexpr Duration kStrideThatCostsLittle = 500us;

// Any stride up to the lookahead keeps the run moving.
Duration stride_for(Duration lookahead, bool are_all_waiting) {
  return std::max(std::min(lookahead / (are_all_waiting ? 3 : 2), std::max(lookahead / 4, kStrideThatCostsLittle)),
                  1ns);
}

}  // namespace

Relay::Relay(Exchange& exchange, const Plan& plan, uint32_t own_host, const PlanLayout& layout, Grid grid,
             const Replays& replays, std::function<void()> while_stuck)
    : exchange_(exchange),
      layout_(layout),
      grid_(grid),
      while_stuck_(std::move(while_stuck)),
      host_tree_(exchange, plan, own_host, layout.lookahead, grid),
      peer_by_worker_(plan.workers.size()),
      branch_by_worker_(plan.workers.size(), Way::kNoPeer),
      do_ghosts_ride_the_tree_(plan.tree.least_lookahead != kForever),
      local_(exchange.local_workers().size()),
      own_host_(own_host),
      own_news_heard_(local_.size()),
      kept_(replays.from.value_or(0), replays.most_kept_bytes),
      restored_at_(replays.restored_at),
      is_behind_all_(replays.from.has_value()) {
  std::map<uint32_t, std::vector<WorkerId>> workers_by_host;
  for (WorkerId worker = 0; worker < plan.workers.size(); ++worker) {
    if (const uint32_t host = plan.workers[worker].host; plan.neighbours.at(own_host).contains(host)) {
      workers_by_host[host].push_back(worker);
    } else if (host_tree_.is_branch(host) || replays.fellows.contains(host)) {
      workers_by_host[host];
    }
  }
  for (const auto& [host, workers] : workers_by_host) {
    Peer peer{.host = host, .workers = workers, .states = std::vector<WorkerState>(workers.size())};
    peer.message.resize(preamble_size(peer));
    Duration either_way = kForever;
    for (const WorkerId from : exchange.local_workers()) {
      Lookahead& nearest = peer.lookaheads.emplace_back();
      for (const WorkerId to : workers) {
        nearest.from_guests = std::min(nearest.from_guests, layout.lookahead.between(from, to).from_guests);
        nearest.from_shared = std::min(nearest.from_shared, layout.lookahead.between(from, to).from_shared);
        either_way = std::min({either_way, nearest.least(), layout.lookahead.between(to, from).least()});
        peer_by_worker_[to] = peers_.size();
      }
      peer.least_lookahead = std::min(peer.least_lookahead, nearest.least());
    }
    least_lookahead_ = std::min(least_lookahead_, peer.least_lookahead);
    if (either_way >= plan.tree.least_lookahead && (!workers.empty() || host_tree_.is_branch(host))) {
      peer.branch = host_tree_.shape().branch_towards(host);
    }
    peers_.push_back(std::move(peer));
  }
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (const auto branch = peers_[index].branch; branch && *branch != peers_[index].host) {
      peers_[index_of(*branch)].beyond.push_back(index);
    }
  }
  for (WorkerId worker = 0; worker < plan.workers.size() && plan.tree.least_lookahead != kForever; ++worker) {
    if (const auto branch = host_tree_.shape().branch_towards(plan.workers[worker].host)) {
      branch_by_worker_[worker] = index_of(*branch);
    }
  }
  for (const WorkerId copier : layout.copies.copiers) {
    own_copier_ = plan.workers[copier].host == own_host ? copier : own_copier_;
  }
  for (size_t index = 0; own_copier_ != kNoWorker && index < peers_.size(); ++index) {
    ensure(!do_ghosts_ride_the_tree_ || peers_[index].branch, "a clock could overtake ghosts in the host tree");
    if (!do_ghosts_ride_the_tree_ || host_tree_.is_branch(peers_[index].host)) {
      takers_of_ghosts_.push_back(index);
    }
  }
  if (exchange.hears_all_directly() && !grid.has_window()) {
    promises_.emplace(exchange, plan, layout.lookahead);
  }
  if (replays.from) {
    std::set<size_t> fellows;
    std::ranges::for_each(replays.fellows, [&](uint32_t host) { fellows.insert(index_of(host)); });
    stand_in_.emplace(peers_.size(), fellows, restored_at_);
    // Any peer may have a waybill of the lost host's, even one that this relay never tells while it stands in.
    for (Peer& peer : peers_) {
      peer.is_owed_a_serial = true;
    }
  }
}

size_t Relay::index_of(uint32_t host) const {
  return std::ranges::lower_bound(peers_, host, {}, &Peer::host) - peers_.begin();
}

size_t Relay::preamble_size(const Peer& peer) const {
  return sizeof(RelayHeader) + (peer.workers.empty() ? 0 : local_.size() * sizeof(WorkerState));
}

Relay::Snapshot Relay::follow_workers(const Send& send) {
  // The clocks are read first, so that the packets that they vouch for go with them.
  const Snapshot now = take_snapshot();
  if (promises_) {
    promises_->read_promises(local_);
  }
  collect_packets(send);
  show_promises();
  if (stand_in_) {
    follow_replay(*stand_in_, now.clock);
  }
  return now;
}

void Relay::tell_peers(const Send& send) {
  if (stand_in_) {
    feed_fellows(*stand_in_, send);
  }
  const Snapshot now = follow_workers(send);
  if (promises_) {
    return is_promise_due(now) ? tell_all(now, send) : void();
  }
  for (Peer& peer : peers_) {
    if (may_speak_to(peer) && (is_due(peer, now) || has_news_for_fellow(peer, now))) {
      tell_beyond(peer, now, send);
      tell(peer, now, send);
    }
  }
}

bool Relay::is_promise_due(const Snapshot& now) const {
  const auto hearer = std::ranges::find_if(peers_, std::bind_front(&Relay::may_speak_to, this));
  if (hearer == peers_.end()) {
    return false;
  }
  if (stand_in_ && std::ranges::any_of(peers_, [&](const Peer& peer) {
        return may_speak_to(peer) && (peer.has_missed_bookings || has_news_for_fellow(peer, now));
      })) {
    return true;
  }
  const Peer& any = *hearer;
  const auto [further, is_awaited] = promises_->gain_from_telling(local_);
  if (is_awaited && further >= stride_for(least_lookahead_, now.all_waiting)) {
    return true;
  }
  // While a stand-in has a clock behind the lost host's, peers go by its clocks alone.
  const bool is_held_up_behind = stand_in_ && !stand_in_->is_as_far_as_heard() && now.all_waiting;
  if (interval_start(now.clock) > any.interval || owes_peers_its_clocks_ ||
      (is_held_up_behind && now.clock > any.clock)) {
    return true;
  }
  // Within an interval, the promises skip idle time.
  return now.outlook.next_event > interval_boundary_from(now.clock) &&
         is_news_for_skipping(any.outlook, now.outlook, std::max(now.outlook.sent_until, remote_sent_until_));
}

// Writing to many takes a good part of a flight, so those that will act soonest come first.
void Relay::tell_all(const Snapshot& now, const Send& send) {
  const std::vector<Booking> bookings = promises_->tell(local_);
  std::vector<std::pair<Instant, Peer*>> order;
  for (Peer& peer : peers_) {
    Instant& earliest = order.emplace_back(kNever, &peer).first;
    for (const WorkerId worker : peer.workers) {
      earliest = std::min(earliest, promises_->earliest_of(worker));
    }
  }
  std::ranges::sort(order);
  for (const auto& [earliest, peer] : order) {
    if (!may_speak_to(*peer)) {
      peer->has_missed_bookings = true;
    } else if (std::exchange(peer->has_missed_bookings, false)) {
      tell(*peer, now, send, promises_->all_bookings());
    } else {
      tell(*peer, now, send, bookings);
    }
  }
  owes_peers_its_clocks_ = false;
}

Relay::Snapshot Relay::take_snapshot() {
  Snapshot now{kNotStarted, kNever, {kNever, kNotStarted, kNever}, true};
  for (LocalIndex local = 0; local < local_.size(); ++local) {
    const ClockBoard& board = exchange_.board(exchange_.local_workers()[local]);
    local_[local] = {board.clock.load(), board.outlook()};
    now.clock = std::min(now.clock, local_[local].clock);
    now.outlook.include(local_[local].outlook);
    now.all_waiting &= local_[local].outlook.clock == local_[local].clock;
  }
  // After the clocks, since one that shows a skip may be the last that this host tells for long.
  const Instant idle_until = exchange_.idle_until();
  now.idle_until = idle_until > skips_alone_until_ ? idle_until : std::min(idle_until, remote_idle_until_);
  now.looks_idle = now.outlook.next_event - now.clock > least_lookahead_ * kRoundsWorthSkipping;
  return now;
}

Instant Relay::promise_to(const Peer& peer, const Snapshot& now) const {
  Instant promise = kNever;
  for (LocalIndex local = 0; local < local_.size(); ++local) {
    promise = std::min(promise, grid_.promise(local_[local].clock, peer.lookaheads[local]));
  }
  // A long skip is of no use to the peer until the workers here have agreed to it, and then one message says both.
  return now.idle_until < now.clock + kLongestLead && peer.heeds_skips
             ? std::max(promise, now.idle_until + peer.least_lookahead)
             : promise;
}

bool Relay::has_freight(const Peer& peer) const {
  return peer.message.size() > preamble_size(peer) || !peer.ghosts.empty() || peer.is_owed_a_serial;
}

bool Relay::is_due(const Peer& peer, const Snapshot& now) const {
  const Instant sent_until = std::max(now.outlook.sent_until, remote_sent_until_);
  if (host_tree_.is_branch(peer.host) &&
      host_tree_.is_due(peer.host, host_tree_.state_for(peer.host, {now.clock, now.outlook}), sent_until)) {
    return true;
  }
  if (peer.workers.empty() || (peer.branch && !stand_in_)) {
    return false;
  }
  // Near peers set the pace, so they hear more often.
  const bool is_near = peer.least_lookahead <= 2 * least_lookahead_;
  const Duration stride = is_near ? stride_for(peer.least_lookahead, now.all_waiting) : peer.least_lookahead / 2;
  if (promise_to(peer, now) - peer.promise >= std::max(stride, 1ns)) {
    return true;
  }
  // A checkpoint or a long skip waits to hear that every worker has reached the start of an interval.
  if (interval_start(now.clock) > peer.interval) {
    return true;
  }
  return now.looks_idle && is_news_for_skipping(peer.outlook, now.outlook, sent_until);
}

uint64_t Relay::add_news(ToldNews& told, Bytes& message) {
  if (const uint32_t version = exchange_.news_version(); std::exchange(told.version, version) == version) {
    return 0;
  }
  uint64_t sightings = 0;
  told.sightings.resize(exchange_.sightings().end());
  for (events::Topic topic = 0; topic < told.sightings.size(); ++topic) {
    if (const events::Sighting sighting = exchange_.sightings().read(topic); sighting != told.sightings[topic]) {
      told.sightings[topic] = sighting;
      const bool was_heard = topic < heard_sightings_.size() && heard_sightings_[topic].sighting == sighting;
      append(message, bytes_of(SightingItem{topic, was_heard ? heard_sightings_[topic].origin : own_host_, sighting}));
      ++sightings;
    }
  }
  told.of_workers.resize(exchange_.worker_count());
  for (WorkerId worker = 0; worker < told.of_workers.size(); ++worker) {
    if (const NewsItem item{worker, exchange_.board(worker).news()}; item.news != told.of_workers[worker]) {
      told.of_workers[worker] = item.news;
      append(message, bytes_of(item));
    }
  }
  return sightings;
}

void Relay::tell_beyond(const Peer& branch, const Snapshot& now, const Send& send) {
  for (const size_t index : branch.beyond) {
    if (Peer& peer = peers_[index]; !may_speak_to(peer)) {
      // A fellow passes the clock on to it, so it must know that packets are yet to come.
      has_freight(peer) ? host_tree_.pass_on({own_host_, peer.host, {now.clock, ++messages_told_}}) : void();
    } else if (stand_in_ || has_freight(peer)) {
      tell(peer, now, send);
    }
  }
}

void Relay::tell(Peer& peer, const Snapshot& now, const Send& send, std::span<const Booking> bookings,
                 ByteView receipt) {
  send_ahead_if_long(peer, send);
  RelayHeader header{.idle_until = now.idle_until,
                     .heeds_skips = !stand_in_,
                     .is_for_fellow = is_fellow(peer),
                     .packet_bytes = peer.message.size() - preamble_size(peer),
                     .receipt_bytes = receipt.size(),
                     .bookings = bookings.size()};
  for (const Bytes& load : std::exchange(peer.ghosts, {})) {
    header.ghost_bytes = load.size();
    append(peer.message, load);
  }
  append(peer.message, receipt);
  if (is_fellow(peer)) {
    append(peer.message, bytes_of(ForFellows{{now.clock, now.outlook}, peer.skip_of_fellows = skip_of_fellows_}));
  }
  append(peer.message, ByteView(reinterpret_cast<const uint8_t*>(bookings.data()), bookings.size_bytes()));
  if (host_tree_.is_branch(peer.host)) {
    header.side = host_tree_.state_for(peer.host, {now.clock, now.outlook});
    for (const Waybill& waybill : host_tree_.tell(peer.host, header.side)) {
      append(peer.message, bytes_of(waybill));
      ++header.waybills;
    }
  } else if (peer.branch) {
    const MessageSerial serial{now.clock, ++messages_told_};
    host_tree_.pass_on({own_host_, peer.host, serial});
    // The tree may have clocks from the lost host that vouch for packets which a stand-in has yet to send again. So its
    // messages settle no waybill, and only their own clocks count.
    header.serial = stand_in_ ? MessageSerial{} : serial;
  }
  header.sightings = add_news(peer.news, peer.message);
  std::memcpy(peer.message.data(), &header, sizeof header);
  std::memcpy(peer.message.data() + sizeof header, local_.data(), preamble_size(peer) - sizeof header);
  send(peer.host, peer.message);
  peer.message.resize(preamble_size(peer));
  peer.promise = promise_to(peer, now);
  peer.interval = interval_start(now.clock);
  peer.outlook = now.outlook;
  peer.clock = now.clock;
  peer.bytes_offered = 0;
  peer.is_owed_a_serial = stand_in_.has_value();
}

void Relay::hear(uint32_t host, ByteView message) {
  const size_t index = index_of(host);
  Peer& peer = peers_[index];
  const auto header = load<RelayHeader>(take_bytes(message, sizeof(RelayHeader)).data());
  const ByteView states =
      take_bytes(message, header.has_only_packets != 0 ? 0 : peer.workers.size() * sizeof(WorkerState));
  const ByteView packets = take_bytes(message, header.packet_bytes);
  pass_on(index, packets, take_bytes(message, header.ghost_bytes));
  if (header.has_only_packets != 0) {
    return;
  }
  const ByteView encoded_receipt = take_bytes(message, header.receipt_bytes);
  peer.heard = std::max(peer.heard, header.serial);
  latest_serial_clock_ = std::max(latest_serial_clock_, header.serial.clock);
  const ByteView for_fellows = take_bytes(message, header.is_for_fellow != 0 ? sizeof(ForFellows) : 0);
  hear_bookings(index, take_bytes(message, header.bookings * sizeof(Booking)));
  hear_waybills(take_bytes(message, header.waybills * sizeof(Waybill)));
  hear_news(message, header.sightings, is_fellow(peer) && !stand_in_->awaits_feed_from(index));
  hear_states(peer, states);
  Instant least_clock = kNever;
  for (const WorkerState& known : peer.states) {
    least_clock = std::min(least_clock, known.clock);
  }
  if (host_tree_.is_branch(host)) {
    peer.side = {std::max(peer.side.clock, header.side.clock), header.side.outlook};
    least_clock = std::min(least_clock, peer.side.clock);
  }
  peer.heeds_skips = header.heeds_skips != 0;
  remote_idle_until_ = std::max(remote_idle_until_, header.idle_until);
  if (!stand_in_) {
    show(peer);
    exchange_.raise_idle_until(remote_idle_until_);
    return;
  }
  const bool is_feed = stand_in_->awaits_feed_from(index);
  const bool was_held_back = stand_in_->are_fellows_behind();
  if (is_feed) {
    hear_feed(*stand_in_, index, encoded_receipt, least_clock);
  }
  if (is_fellow(peer) && !for_fellows.empty()) {
    const auto told = load<ForFellows>(for_fellows.data());
    stand_in_->hear_fellow(index, told.state);
    skip_of_fellows_ = std::max(skip_of_fellows_, told.idle_until);
  }
  if (is_feed || (is_fellow(peer) && (was_held_back || is_behind_all_))) {
    std::ranges::for_each(peers_, std::bind_front(&Relay::show, this));
  } else {
    show(peer);
  }
  if (stand_in_->is_fed()) {
    exchange_.raise_idle_until(skip_of_fellows_);
  }
}

// A survivor says that it has sent packets that were due all through what the lost workers had done. Once their
// stand-ins have left the checkpoint they have those, and fellows need not doubt each other's promises for them.
void Relay::hear_bookings(size_t peer, ByteView bookings) {
  while (promises_ && !bookings.empty()) {
    auto booking = load<Booking>(take_bytes(bookings, sizeof(Booking)).data());
    if (stand_in_ && stand_in_->has_fellows() && !stand_in_->is_fellow(peer) && stand_in_->awaits_feed_from(peer) &&
        booking.first == kNotStarted && booking.worker < peer_by_worker_.size() &&
        (exchange_.local_index_of(booking.worker) != exchange_.relay() ||
         stand_in_->is_fellow(peer_by_worker_[booking.worker]))) {
      booking.last = std::min(booking.last, restored_at_);
    }
    promises_->hear(booking);
  }
}

// A host's promises hold only together, so a stand-in's take the place of the lost host's all at once. But no clock
// goes back. What a worker has yet to repeat is thus hidden, and it may wake any other on its host.
void Relay::hear_states(Peer& peer, ByteView told) {
  const auto state_at = [&](size_t at) { return load<WorkerState>(&told[at * sizeof(WorkerState)]); };
  Instant hidden_from = kNever;
  for (size_t at = 0; at < peer.states.size(); ++at) {
    if (const Instant clock = state_at(at).clock; clock < peer.states[at].clock) {
      hidden_from = std::min(hidden_from, clock);
    }
  }
  for (size_t at = 0; at < peer.states.size(); ++at) {
    WorkerState& known = peer.states[at];
    const WorkerState state = state_at(at);
    known = {std::max(known.clock, state.clock), state.outlook, std::min(state.earliest, hidden_from)};
  }
  if (promises_) {
    promises_->hear(peer.workers, peer.states);
    // A packet wakes its receiver only once a clock or a promise is shown, and these may show nothing new.
    for (LocalIndex local = 0; hidden_from != kNever && local < local_.size(); ++local) {
      exchange_.call(local);
    }
  }
}

// What a host hears of its own workers, they have posted already; or, if they are replayed, they must post it again.
// A fellow passes back what they have only just posted, which shows nothing about the lost ones.
void Relay::hear_news(ByteView items, uint64_t sightings, bool may_be_echoes) {
  for (; sightings > 0; --sightings) {
    const auto item = load<SightingItem>(take_bytes(items, sizeof(SightingItem)).data());
    if (item.topic >= SightingBoard::kMaxTopics || (may_be_echoes && item.origin == own_host_)) {
      continue;
    }
    heard_sightings_.resize(std::max<size_t>(heard_sightings_.size(), item.topic + 1));
    if (HeardSighting& best = heard_sightings_[item.topic]; best.sighting < item.sighting) {
      best = {item.sighting, item.origin};
    }
    if (item.origin != own_host_) {
      exchange_.publish_sighting(item.topic, item.sighting);
    }
  }
  while (!items.empty()) {
    const auto item = load<NewsItem>(take_bytes(items, sizeof(NewsItem)).data());
    if (item.worker >= exchange_.worker_count()) {
      continue;
    }
    if (const LocalIndex local = exchange_.local_index_of(item.worker); local == exchange_.relay()) {
      exchange_.publish_news(item.worker, item.news);
    } else if (!may_be_echoes) {
      News& heard = own_news_heard_[local];
      heard = {std::min(heard.settled, item.news.settled), std::min(heard.failed, item.news.failed)};
    }
  }
}

void Relay::hear_waybills(ByteView waybills) {
  while (!waybills.empty()) {
    const auto waybill = load<Waybill>(take_bytes(waybills, sizeof(Waybill)).data());
    latest_serial_clock_ = std::max(latest_serial_clock_, waybill.message.clock);
    if (waybill.to == own_host_) {
      MessageSerial& announced = peers_.at(index_of(waybill.from)).announced;
      announced = std::max(announced, waybill.message);
    } else {
      host_tree_.pass_on(waybill);
    }
  }
}

void Relay::show(Peer& peer) {
  if (stand_in_ && !stand_in_->is_fed()) {
    return;
  }
  show_workers(peer);
  if (host_tree_.is_branch(peer.host)) {
    host_tree_.hear(peer.host, {within_reach_of_fellows(peer.side.clock), outlook_to_show(peer.side)});
    for (const size_t other : peer.beyond) {
      show_workers(peers_[other]);
    }
  }
}

// Packets from beyond a branch come by two ways, and a clock must have come by both.
Instant Relay::clock_to_show(const Peer& peer, size_t at) const {
  const Instant told = peer.states[at].clock;
  if (!peer.branch) {
    return told;
  }
  const Instant side = peers_[index_of(*peer.branch)].side.clock;
  if (*peer.branch == peer.host) {
    return std::max(told, side);
  }
  return std::max(exchange_.board(peer.workers[at]).clock.load(),
                  peer.heard >= peer.announced ? side : std::min(told, side));
}

void Relay::show_workers(Peer& peer) {
  for (size_t at = 0; at < peer.workers.size(); ++at) {
    const WorkerState state{within_reach_of_fellows(clock_to_show(peer, at)),
                            peer.branch ? peers_[index_of(*peer.branch)].side.outlook : peer.states[at].outlook};
    exchange_.board(peer.workers[at]).set_outlook(outlook_to_show(state));
    if (!promises_) {
      exchange_.publish_clock(peer.workers[at], state.clock);
    }
  }
}

void Relay::show_promises() {
  if (promises_ && (!stand_in_ || stand_in_->is_fed())) {
    promises_->show();
  }
}

Outlook Relay::outlook_to_show(const WorkerState& state) {
  note_sent_until(state.outlook);
  return stand_in_ && is_behind_all_ ? stand_in_->outlook_of_others() : state.outlook;
}

void Relay::note_sent_until(const Outlook& outlook) {
  if (outlook.sent_until != kNever) {
    remote_sent_until_ = std::max(remote_sent_until_, outlook.sent_until);
  }
}

void Relay::show_what_was_heard() {
  show_promises();
  // Or it would deal with them only when a packet waits behind them.
  if (ghosts_unseen_ > kGhostsWorthACall) {
    ghosts_unseen_ = 0;
    exchange_.call(exchange_.local_index_of(own_copier_));
  }
  const Snapshot now = take_snapshot();
  if (now.outlook.next_event > now.clock) {
    exchange_.skip_idle_time(std::max(now.clock, now.idle_until));
  }
}

}  // namespace simclock::engine
