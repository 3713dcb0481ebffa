// Relay's part that feeds a stand-in, and that follows a replay if its own workers are one.

#include <algorithm>

#include "base/serialize.h"
#include "engine/sync/relay.h"

namespace simclock::engine {
namespace {

// A sign's rank counts back from kNever, and a pick's on from the start.
Instant instant_of(const events::Sighting& sighting) {
  return std::min(sighting.instant_of_sign(), at_ns(sighting.rank));
}

}  // namespace

void Relay::feed(uint32_t host, network::CheckpointNumber since, const Send& send, const Send& send_to_stand_in) {
  const size_t index = index_of(host);
  Peer& peer = peers_[index];
  const Snapshot now = follow_workers(send);
  if (promises_) {
    tell_all(now, send);
  } else {
    tell_beyond(peer, now, send);
    tell(peer, now, send);
  }
  Receipt receipt{.packets = kept_.received(index, since), .latest_clock = latest_serial_clock_};
  for (size_t at = 0; at < peer.workers.size(); ++at) {
    receipt.clocks.push_back(clock_to_show(peer, at));
  }
  if (peer.workers.empty()) {
    receipt.clocks = {peer.side.clock};
  }
  repeat_packets(index, since, send_to_stand_in);
  // The old host may yet go on. Later messages serve both links, so they start from what that one has been told.
  ToldNews told_to_old_host = std::exchange(peer.news, {});
  if (host_tree_.is_branch(host)) {
    host_tree_.repeat_waybills(host);
  }
  peer.heeds_skips = false;
  tell(peer, now, send_to_stand_in, promises_ ? promises_->all_bookings() : std::vector<Booking>{},
       as_view(encode(receipt)));
  peer.news = std::move(told_to_old_host);
  peer.message.shrink_to_fit();
  peer.is_owed_a_serial = true;  // If the old host goes on, it gets the waybill of a message that it did not.
}

void Relay::feed_fellows(StandIn& stand_in, const Send& send) {
  for (size_t index = 0; stand_in.has_fellows() && index < peers_.size(); ++index) {
    if (stand_in.is_fellow(index) && !stand_in.has_fed_fellow(index)) {
      const auto is_branch = [this](size_t peer) { return host_tree_.is_branch(peers_[peer].host); };
      if (const std::optional<Receipt> receipt = stand_in.receipt_for_fellow(index, is_branch)) {
        // It vouches for no clock, since its workers may have begun, and their packets be unbooked or yet to be sent.
        std::ranges::fill(local_, WorkerState{});
        tell(peers_[index], {kNotStarted, kNotStarted}, send, {}, as_view(encode(*receipt)));
      }
    }
  }
}

bool Relay::has_news_for_fellow(const Peer& peer, const Snapshot& now) const {
  // Within an interval, the promises skip idle time.
  const bool looks_idle =
      promises_ ? now.outlook.next_event > interval_boundary_from(now.clock)
                : now.outlook.next_event - now.clock > std::min(least_lookahead_ * kRoundsWorthSkipping, kLongestLead);
  return is_fellow(peer) &&
         (skip_of_fellows_ > peer.skip_of_fellows ||
          stand_in_->is_news_for_fellows({peer.clock, peer.outlook}, {now.clock, now.outlook}, looks_idle));
}

void Relay::hear_feed(StandIn& stand_in, size_t peer, ByteView encoded, Instant least_clock) {
  auto receipt = decode<Receipt>(std::string(as_text(encoded)));
  // A host that is no neighbour has heard only one clock for all.
  receipt.clocks.resize(local_.size(), Instant(receipt.clocks.at(0)));
  stand_in.note_feed(peer, std::move(receipt), least_clock, host_tree_.is_branch(peers_[peer].host));
  skips_alone_until_ = stand_in.others_clock();
  forward_what_was_fed();
}

bool Relay::has_repeated_news(const StandIn& stand_in) const {
  bool has_all = true;
  Instant first_unheard = kNever;
  for (LocalIndex local = 0; local < local_.size(); ++local) {
    const News posted = exchange_.board(exchange_.local_workers()[local]).news();
    for (const auto time : {&News::settled, &News::failed}) {
      has_all &= posted.*time <= own_news_heard_[local].*time;
      first_unheard = std::min(first_unheard, posted.*time < own_news_heard_[local].*time ? posted.*time : kNever);
    }
  }
  for (events::Topic topic = 0; topic < std::max<size_t>(exchange_.sightings().end(), heard_sightings_.size());
       ++topic) {
    const events::Sighting posted = exchange_.sightings().read(topic);
    const events::Sighting heard =
        topic < heard_sightings_.size() ? heard_sightings_[topic].sighting : events::Sighting{};
    has_all &= heard <= posted;
    first_unheard = std::min(first_unheard, heard < posted ? instant_of(posted) : kNever);
  }
  if (first_unheard < stand_in.news_heard_until()) {
    throw ReplayedDifferently("told of an exit or a line that the lost ones had not");
  }
  return has_all;
}

void Relay::follow_replay(StandIn& stand_in, Instant clock) {
  // A quiet worker leaves its clock behind, unless it is called. Fellows trust its promises only once it has moved.
  for (LocalIndex local = 0; promises_ && !has_replayed_ && local < local_.size(); ++local) {
    if (stand_in.is_near_others(clock) || (stand_in.is_fed() && local_[local].clock <= restored_at_)) {
      exchange_.call(local);
    }
  }
  owes_peers_its_clocks_ |= stand_in.has_caught_up_with_another(local_);
  if (is_behind_all_ && stand_in.has_fellows()) {
    skip_of_fellows_ = std::max(skip_of_fellows_, exchange_.idle_until());
  }
  if (stand_in.is_behind_all(clock)) {
    return;
  }
  if (std::exchange(is_behind_all_, false)) {
    std::ranges::for_each(peers_, std::bind_front(&Relay::show, this));
    exchange_.skip_idle_time(std::max(clock, exchange_.idle_until()));
  }
  const bool has_repeated_all = has_replayed_ || (stand_in.has_repeated_packets() && has_repeated_news(stand_in));
  has_replayed_ = has_repeated_all && stand_in.is_as_far_as_heard() && !stand_in.are_fellows_behind();
  if (stand_in.may_heed_skips(clock)) {
    exchange_.raise_idle_until(remote_idle_until_);
  }
  if (!stand_in.is_past_the_loss(clock)) {
    return;
  }
  if (!has_repeated_all) {
    throw ReplayedDifferently("left out a packet, an exit or a line of the lost ones");
  }
  const auto awaits_word = [&](const Peer& peer) { return is_fellow(peer) && peer.clock < stand_in.others_clock(); };
  if (has_replayed_ && std::ranges::none_of(peers_, awaits_word)) {
    stand_in_.reset();
  }
}

}  // namespace simclock::engine
