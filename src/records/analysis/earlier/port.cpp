#include "records/analysis/earlier/port.h"

#include <cmath>

#include "network/cued_links.h"

namespace simclock::records::earlier {

Port::Port(const scenario::Scenario& scenario, const network::LinkHistory& history, const events::Decisions& decisions,
           network::PortId id, bool skips_by_peak_rate)
    : scenario_(scenario),
      history_(history),
      decisions_(decisions),
      id_(id),
      is_uplink_(history.numbering().is_uplink(id)),
      spec_(history.first_spec(id)),
      random_(scenario.seed, history.numbering().unique_name(id)),
      changes_(history.changes(id)),
      foreseen_(spec_.bandwidth) {
  if (const network::BackgroundInflows* inflows = history.background(id)) {
    background_.emplace(*inflows, scenario.network.mtu, random_, history, decisions);
    if (skips_by_peak_rate) {
      peak_rate_ =
          std::ranges::max_element(inflows->begin()->second, {}, &network::BackgroundRates::value_type::second)->second;
    }
  }
}

void Port::follow_access_link(Instant joined, Instant starts) {
  const GuestId id = history_.numbering().guest_of(id_);
  const scenario::Guest& guest = scenario_.guests[id];
  const auto link_in = [&](const events::Timeline& timeline) {
    const scenario::GuestSettings settings = timeline.settings(scenario_, id);
    return is_uplink_ ? settings.uplink : settings.downlink;
  };
  timeline_.hear_cues(guest, decisions_, joined);
  while (timeline_.next_at(guest) <= joined) {
    if (const auto event = timeline_.take(scenario_, id, decisions_, joined); event && event->changes_settings()) {
      spec_ = link_in(timeline_);
      foreseen_ = spec_.bandwidth;
      ahead_ = timeline_;
      ahead_.forget_coming_decisions(scenario_, id);
    }
  }
  while (ahead_.next_at(guest) <= starts) {
    if (const auto event = ahead_.take(guest);
        event && event->changes_settings() &&
        scenario_.changes[event->value].sets(scenario::SettingsChange::kQueuedToo)) {
      foreseen_ = link_in(ahead_).bandwidth;
    }
  }
  spec_.bandwidth = foreseen_;
}

void Port::follow_changes(Instant joined, Instant starts) {
  const network::PortNumbering& numbering = history_.numbering();
  if (numbering.is_access(id_) && scenario_.guests[numbering.guest_of(id_)].fastest_access) {
    follow_access_link(joined, starts);
  }
  for (; !changes_.empty() && changes_.front().at <= starts; changes_ = changes_.subspan(1)) {
    spec_ = scenario_.network.spec_towards(changes_.front().spec, id_);
  }
}

Fate Port::join(Instant now, size_t size) {
  const Instant starts = std::max(now, busy_until_);
  follow_changes(now, starts);
  waiting_.forget_started(now);
  if (spec_.down && !is_uplink_) {
    return Fate::kLinkDown;
  }
  if (starts > now && !is_uplink_) {
    if ((spec_.queue.in_packets ? waiting_.packets() + 1 : waiting_.bytes() + size) > spec_.queue.amount) {
      return Fate::kQueueFull;
    }
    waiting_.add(starts, size);
  }
  busy_until_ = starts + link_time(spec_.bandwidth, size);
  return spec_.down ? Fate::kLinkDown : Fate::kDelivered;
}

void Port::skip_by_peak_rate(Instant now, Background& background) {
  const auto length =
      static_cast<double>(spec_.queue.in_packets ? spec_.queue.amount : spec_.queue.amount / background.packet_size());
  const double load =
      static_cast<double>(peak_rate_.value_or(0)) / static_cast<double>(spec_.bandwidth.bits_per_second);
  const double distance = std::max(std::abs(1 - load), 1e-6);
  const double packets = std::min(2 * length / distance + 40 / (distance * distance), 40 * length + 1000);
  const double memory = packets * static_cast<double>(link_time(spec_.bandwidth, background.packet_size()).count());
  if (static_cast<double>((now - background.drawn_until()).count()) > memory) {
    background.skip_to(now - Duration{static_cast<int64_t>(memory)});
  }
}

void Port::draw_background(Instant now, Background& background) {
  if (peak_rate_) {
    skip_by_peak_rate(now, background);
  }
  while (background.drawn_until() < now) {
    if (peak_rate_) {
      background.begin_stretch(now);
    } else {
      const Instant emptied = std::max(background.drawn_until(), busy_until_);
      follow_changes(background.drawn_until(), emptied);
      background.begin_stretch(changes_.empty() ? now : std::min(now, changes_.front().at));
      background.skip_the_forgotten(emptied, spec_);
    }
    while (const auto comes = background.draw()) {
      join(*comes, background.packet_size());
    }
  }
}

Port::Outcome Port::send(Instant now, Instant sent, size_t size) {
  if (network::is_cued(scenario_.network, id_ / 2)) {
    const std::ptrdiff_t begun = std::ranges::count_if(scenario_.network.cued_links.tracks, [&](const auto& track) {
      return decisions_.instant_of(kStart, {track.cue}) <= sent;
    });
    if (begun > tracks_begun_) {
      tracks_begun_ = begun;
      changes_ = cued_changes_ = network::changes_of_cued_link(scenario_.network, decisions_, id_ / 2, sent);
    }
  }
  if (background_) {
    draw_background(now, *background_);
  }
  const Instant starts = std::max(now, busy_until_);
  if (const Fate fate = join(now, size); fate != Fate::kDelivered) {
    return {.fate = fate, .left = is_uplink_ ? starts : now};
  }
  Outcome outcome{.left = starts};
  if (spec_.loss > 0 && random().chance(spec_.loss)) {
    outcome.fate = Fate::kLoss;
  } else {
    const Duration jitter{spec_.jitter > 0ns ? random().below(spec_.jitter.count() + 1) : 0};
    outcome.arrival = last_arrival_ = std::max(busy_until_ + spec_.latency + jitter, last_arrival_ + 1ns);
  }
  // These were drawn even for a packet that was lost.
  if (!is_uplink_ && spec_.reorder > 0 && random().chance(spec_.reorder)) {
    outcome.arrival += Duration{random().below(spec_.reorder_delay.count() + 1)};
  }
  outcome.arrives_twice = !is_uplink_ && spec_.duplicate > 0 && random().chance(spec_.duplicate);
  return outcome;
}

}  // namespace simclock::records::earlier
