#include "network/port.h"

#include <bit>
#include <utility>

#include "network/header_changes.h"

namespace simclock::network {
namespace {

bool is_simple(const scenario::LinkSpec& spec) {
  const uint64_t bits = spec.bandwidth.bits_per_second;
  const bool fits =
      bits % 1000 == 0 && std::in_range<uint32_t>(bits / 1000) && std::in_range<uint32_t>(spec.latency.count());
  return fits && spec.loss == 0 && spec.jitter == 0ns && !spec.down && spec.reorder == 0 && spec.duplicate == 0 &&
         !(spec.ecn && spec.ecn->amount == 0);
}

}  // namespace

Port::Port(const scenario::Scenario& scenario, const LinkHistory& history, const events::Decisions& decisions,
           PortId id) {
  const PortNumbering numbering(scenario);
  const auto changes = history.changes(id);
  const scenario::LinkSpec& spec = history.first_spec(id);
  std::unique_ptr<AccessLink> access = history.changing_access(id, decisions);
  const BackgroundRates* background = history.background(id);
  if (changes.empty() && !access && background == nullptr && is_simple(spec)) {
    kilobits_a_second_ = spec.bandwidth.bits_per_second / 1000;
    latency_ns_ = spec.latency.count();
  } else {
    // Parallel links share their names, so those between routers add their number.
    const std::string name = numbering.far_name(id ^ 1) + ">" + numbering.far_name(id) +
                             (numbering.is_access(id) ? "" : "#" + std::to_string(id / 2));
    extras(history, id).random = Random(scenario.seed, name);
    extras_->changes = changes;
    extras_->access = std::move(access);
    extras_->network = &scenario.network;
    extras_->id = id;
    if (std::ranges::binary_search(scenario.network.cued_links.links, id / 2)) {
      extras_->cued = std::make_unique<CuedLink>(scenario.network, decisions, id / 2);
    }
    if (background != nullptr) {
      extras_->background.emplace(*background, scenario.network.mtu);
    }
  }
}

void Port::Extras::hear_cues(Instant sent) {
  if (cued && cued->hear(sent)) [[unlikely]] {
    changes = cued->changes();
    spec = &network->spec_towards(network->links[id / 2].spec, id);
  }
}

[[gnu::always_inline]] inline Fate Port::join(Instant now, size_t size, uint64_t& backlog) {
  Extras& queue = *extras_;
  const Instant start = std::max(now, busy_until_);
  if (!is_plain()) {
    follow_changes(now, start);
  }
  if (spec().down) {
    return Fate::kLinkDown;
  }
  queue.waiting.forget_started(now);
  const bool waits = start > now;
  if (waits && backlog_in(spec().queue) + (spec().queue.in_packets ? 1 : size) > spec().queue.amount) {
    return Fate::kQueueFull;
  }
  backlog = spec().ecn ? backlog_in(*spec().ecn) : 0;
  if (waits) {
    queue.waiting.add(start, size);
  }
  busy_until_ = start + link_time(spec().bandwidth, size);
  return Fate::kDelivered;
}

// A stretch at a time, in each of which the rate and the link stay the same.
void Port::draw_background(Instant now, Extras& queue) {
  Background& background = *queue.background;
  while (background.drawn_until < now) {
    const Instant emptied = std::max(background.drawn_until, busy_until_);
    follow_changes(background.drawn_until, emptied);
    background.begin_stretch(emptied, queue.changes.empty() ? now : std::min(now, queue.changes.front().at), spec(),
                             queue.random);
    draw_stretch(queue);
  }
}

void Port::draw_background_by_peak_rate(Instant now) {
  if (!extras_ || !extras_->background) {
    return;
  }
  Background& background = *extras_->background;
  background.skip_by_peak_rate(now, spec());
  while (background.drawn_until < now) {
    background.begin_whole_stretch(now);
    draw_stretch(*extras_);
  }
}

void Port::draw_stretch(Extras& queue) {
  while (const auto comes = queue.background->draw(queue.random)) {
    uint64_t backlog = 0;
    join(*comes, queue.network->mtu, backlog);
  }
}

Port::Outcome Port::send_slowly(Instant now, Instant sent, MutableByteView packet, Extras& queue) {
  if (!is_plain()) {
    queue.hear_cues(sent);
    if (queue.background) {
      draw_background(now, queue);
    }
  }
  uint64_t backlog = 0;
  if (const Fate fate = join(now, packet.size(), backlog); fate != Fate::kDelivered) {
    return {.fate = fate, .queued_bytes = fate == Fate::kQueueFull ? static_cast<uint32_t>(queue.waiting.bytes()) : 0};
  }
  if (spec().ecn && backlog >= spec().ecn->amount) {
    mark_congestion(packet);
  }
  Outcome outcome = propagate(busy_until_);
  outcome.queued_bytes = static_cast<uint32_t>(queue.waiting.bytes());
  if (spec().reorder > 0 && queue.random.chance(spec().reorder)) {
    outcome.arrival += Duration{queue.random.below(spec().reorder_delay.count() + 1)};
  }
  outcome.arrives_twice = spec().duplicate > 0 && queue.random.chance(spec().duplicate);
  return outcome;
}

Port::Outcome Port::carry_slowly(Instant sent, Instant departed, size_t size, Extras& queue) {
  if (!is_plain()) {
    follow_changes(sent, departed);
  }
  queue.waiting.forget_started(sent);
  if (busy_until_ > sent) {
    queue.waiting.add(busy_until_, size);
  }
  busy_until_ = departed;
  Outcome outcome = spec().down ? Outcome{.fate = Fate::kLinkDown} : propagate(departed);
  outcome.queued_bytes = static_cast<uint32_t>(queue.waiting.bytes());
  return outcome;
}

Port::Outcome Port::propagate(Instant departed) {
  if (is_plain()) {
    return {departed + plain_latency()};
  }
  Instant arrival = departed + spec().latency;
  if (spec().loss > 0 && extras_->random.chance(spec().loss)) {
    return {.fate = Fate::kLoss};
  }
  if (spec().jitter > 0ns) {
    arrival += Duration{extras_->random.below(spec().jitter.count() + 1)};
  }
  // A link never reorders, whatever its jitter or a drop in its latency.
  extras_->last_arrival = std::max(arrival, extras_->last_arrival + 1ns);
  return {extras_->last_arrival};
}

void Port::follow_changes(Instant joined, Instant starts) {
  // Whom a later event will pick may not be known yet, so an access link goes by when the packet joined its queue.
  // Only its bandwidth is foreseen, or a queue that filled at a low one would keep the link slow for long.
  if (extras_->access) {
    extras_->spec = &extras_->access->at(joined, starts);
  }
  auto& changes = extras_->changes;
  for (; !changes.empty() && changes.front().at <= starts; changes = changes.subspan(1)) {
    extras_->spec = &extras_->network->spec_towards(changes.front().spec, extras_->id);
  }
}

uint64_t Port::backlog_in(const scenario::QueueSize& unit) const {
  return unit.in_packets ? extras_->waiting.packets() : extras_->waiting.bytes();
}

Port::Extras& Port::extras(const LinkHistory& history, PortId id) {
  if (!extras_) {
    extras_ = std::make_unique<Extras>();
    extras_->spec = &history.first_spec(id);
  }
  return *extras_;
}

PortState Port::save(PortId id) const {
  PortState state{.id = id, .busy_until = busy_until_};
  if (extras_) {
    state.background_until = extras_->background ? extras_->background->drawn_until : kStart;
    state.heard_until = extras_->cued ? extras_->cued->heard_until() : kStart;
    state.last_arrival = extras_->last_arrival;
    extras_->waiting.visit([&](Instant starts, uint32_t size) {
      state.waiting.emplace_back(starts, size);
      return true;
    });
    state.random = is_plain() ? state.random : std::bit_cast<decltype(state.random)>(extras_->random);
  }
  return state;
}

void Port::restore(const PortState& state, const LinkHistory& history) {
  busy_until_ = state.busy_until;
  extras(history, state.id).last_arrival = state.last_arrival;
  if (extras_->background) {
    extras_->background->drawn_until = state.background_until;
  }
  if (extras_->cued) {
    extras_->cued->restore(state.heard_until);
  }
  // It may have been plain under the events to come that it was saved with.
  if (state.random != PortState{}.random) {
    extras_->random = std::bit_cast<Random>(state.random);
  }
  for (const auto& [starts, size] : state.waiting) {
    extras_->waiting.add(starts, size);
  }
}

}  // namespace simclock::network
