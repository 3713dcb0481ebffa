#include "network/port.h"

#include <bit>
#include <utility>

#include "base/error.h"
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
  const scenario::LinkSpec& spec = history.first_spec(id);
  const BackgroundInflows* background = history.background(id);
  if (!history.has_events(id) && background == nullptr && is_simple(spec)) {
    kilobits_a_second_ = spec.bandwidth.bits_per_second / 1000;
    latency_ns_ = spec.latency.count();
    return;
  }
  const std::string name = history.numbering().unique_name(id);
  Extras& queue = extras(history, id);
  queue.random = Random(scenario.seed, name);
  if (history.has_events(id)) {
    queue.holding = std::make_unique<Holding>();
    queue.holding->events = history.events(id, decisions);
    queue.holding->spec = spec;
    queue.holding->first_spec = &spec;
    queue.holding->fault_salt = scenario.seed ^ scenario.fault_seed;
    queue.holding->holds_all_that_wait = queue.is_uplink && history.has_open_partition(id);
    queue.spec = &queue.holding->spec;
  }
  if (background != nullptr) {
    const size_t mtu = scenario.network.mtu;
    queue.background = std::make_unique<Loaded>(
        Loaded{std::make_unique<Background>(*background, mtu, Background::random_for(scenario, id), history, decisions),
               mtu, history.mark_of_spacer(id)});
  }
}

[[gnu::always_inline]] inline Fate Port::join(Instant now, size_t size, uint64_t& backlog) {
  Extras& queue = *extras_;
  const Instant start = std::max(now, busy_until_);
  const bool waits = start > now;
  queue.waiting.forget_started(now);
  if (!queue.is_uplink) {
    if (spec().down) {
      return Fate::kLinkDown;
    }
    if (waits && backlog_in(spec().queue) + (spec().queue.in_packets ? 1 : size) > spec().queue.amount) {
      return Fate::kQueueFull;
    }
    backlog = spec().ecn ? backlog_in(*spec().ecn) : 0;
  }
  if (waits) {
    queue.waiting.add(start, size);
  }
  busy_until_ = start + link_time(spec().bandwidth, size);
  return Fate::kDelivered;
}

void Port::draw_background(Instant until, const std::optional<Background::Newcomer>& newcomer) {
  Loaded& background = *extras_->background;
  background.source->draw_until(until, newcomer, busy_until_, spec(), [&](Instant comes) {
    if (uint64_t backlog = 0; join(comes, background.packet_size, backlog) == Fate::kDelivered) {
      background.departs = busy_until_;
    }
  });
}

bool Port::must_hold_last(bool waits) const {
  const Holding& holding = *extras_->holding;
  return !holding.packets.empty() || (waits && holding.holds_all_that_wait) || holding.events->is_open() ||
         holding.events->next_at() < busy_until_;
}

Port::Outcome Port::send_slowly(Instant now, MutableByteView packet, PortId came_from, Trail* trail, Extras& queue) {
  const Loaded* background = is_plain() ? nullptr : queue.background.get();
  if (background != nullptr) {
    draw_background(now, Background::Newcomer{came_from, packet.size(), trail != nullptr ? *trail : Trail{}});
  }
  const Instant starts = std::max(now, busy_until_);
  uint64_t backlog = 0;
  if (const Fate fate = join(now, packet.size(), backlog); fate != Fate::kDelivered) {
    return {.fate = fate,
            .queued_bytes = fate == Fate::kQueueFull ? static_cast<uint32_t>(queue.waiting.bytes()) : 0,
            .left = now};
  }
  if (background != nullptr && trail != nullptr) {
    trail->spacers |= background->mark;
    const Instant last = std::clamp(background->departs, busy_until_ - Duration{Trail::kLongestLead}, busy_until_);
    trail->lead = (busy_until_ - last).count();
  }
  if (spec().ecn && backlog >= spec().ecn->amount && !queue.is_uplink) {
    mark_congestion(packet);
  }
  Outcome outcome{.fate = Fate::kInFlight};
  if (queue.holding && must_hold_last(starts > now)) {
    queue.holding->packets.push_back({starts, busy_until_, static_cast<uint32_t>(packet.size())});
  } else {
    outcome = propagate(spec(), starts, busy_until_, packet.size());
  }
  outcome.queued_bytes = static_cast<uint32_t>(queue.waiting.bytes());
  return outcome;
}

bool Port::strikes(const scenario::LinkSpec& link, double scenario::LinkSpec::*chance) {
  const Holding* holding = extras_->holding.get();
  if (holding == nullptr || holding->fault_salt == 0 || link.*chance == holding->first_spec->*chance) {
    return extras_->random.chance(link.*chance);
  }
  return dice_of_fault().chance(link.*chance);
}

Duration Port::draw_delay(const scenario::LinkSpec& link, Duration scenario::LinkSpec::*longest) {
  const Holding* holding = extras_->holding.get();
  const uint64_t choices = (link.*longest).count() + 1;
  const bool is_fault = holding != nullptr && holding->fault_salt != 0 && holding->salts_delays &&
                        link.*longest != holding->first_spec->*longest;
  return Duration{is_fault ? dice_of_fault().below(choices) : extras_->random.below(choices)};
}

Random Port::dice_of_fault() { return Random(extras_->holding->fault_salt, as_text(bytes_of(extras_->random.next()))); }

Port::Outcome Port::propagate(const scenario::LinkSpec& link, Instant started, Instant departed, size_t size) {
  if (is_plain()) {
    return {.arrival = departed + plain_latency(), .left = started};
  }
  if (link.down) {
    return {.fate = Fate::kLinkDown, .left = started};
  }
  if (link.loss > 0 && strikes(link, &scenario::LinkSpec::loss)) {
    return {.fate = Fate::kLoss, .left = started};
  }
  Instant arrival = departed + link.latency;
  if (link.jitter > 0ns) {
    // Jitter brings packets no closer than the link can send them.
    const Duration behind_the_last = extras_->last_arrival + link_time(link.bandwidth, size) - arrival;
    arrival += std::clamp(behind_the_last, draw_delay(link, &scenario::LinkSpec::jitter), link.jitter);
  }
  // A link never reorders, whatever its jitter or a drop in its latency.
  arrival = extras_->last_arrival = std::max(arrival, extras_->last_arrival + 1ns);
  if (!extras_->is_uplink && link.reorder > 0 && strikes(link, &scenario::LinkSpec::reorder)) {
    arrival += draw_delay(link, &scenario::LinkSpec::reorder_delay);
  }
  return {.arrival = arrival,
          .arrives_twice = !extras_->is_uplink && link.duplicate > 0 && strikes(link, &scenario::LinkSpec::duplicate),
          .left = started};
}

Instant Port::next_release() const {
  if (!extras_ || !extras_->holding || extras_->holding->packets.empty()) {
    return kNever;
  }
  const Holding& holding = *extras_->holding;
  const Instant leaves = holding.packets.front().departs - 1ns;
  return std::min({leaves, holding.events->next_at(), holding.events->next_cue()});
}

std::optional<Port::Outcome> Port::release_slowly(Instant now, Instant end, Holding& holding) {
  holding.reached = now;
  holding.events->hear(now);
  for (;;) {
    const Instant next_change = holding.events->next_at();
    if (!holding.packets.empty() && holding.packets.front().departs <= std::min(now + 1ns, next_change)) {
      const HeldPacket first = holding.packets.front();
      holding.packets.pop_front();
      const std::optional<scenario::LinkSpec> begun_under = std::exchange(holding.begun_under, {});
      return first.fate == Fate::kDelivered
                 ? propagate(begun_under ? *begun_under : spec(), first.starts, first.departs, first.size)
                 : Outcome{.fate = first.fate, .left = first.starts};
    }
    if (next_change > now) {
      return std::nullopt;
    }
    change(next_change, next_change >= end, holding);
  }
}

// It comes before any packet that would join or start at that instant.
void Port::change(Instant at, bool has_run_ended, Holding& holding) {
  if (extras_->background) {
    draw_background(at, std::nullopt);
  }
  if (!holding.packets.empty() && holding.packets.front().starts < at && !holding.begun_under) {
    holding.begun_under = spec();
  }
  const Bandwidth before = spec().bandwidth;
  LinkEvents::Change change = holding.events->take(spec());
  change.loses_power = change.loses_power && !has_run_ended;
  holding.spec = change.spec;

  Backlog& waiting = extras_->waiting;
  waiting.forget_started(at - 1ns);
  if (change.loses_power || (spec().down && !extras_->is_uplink)) {
    busy_until_ = std::min(busy_until_, change.loses_power ? at : waiting.next_start());
    waiting.clear();
    for (HeldPacket& packet : holding.packets) {
      if (packet.fate == Fate::kDelivered && packet.departs > busy_until_) {
        packet = {std::min(packet.starts, at), at, packet.size,
                  change.loses_power ? Fate::kSenderOff : Fate::kLinkDown};
      }
    }
  }
  auto next = holding.packets.begin();
  waiting.retime(at, busy_until_, before, spec().bandwidth,
                 [&](Instant was_to_depart, Instant starts, Instant departs) {
                   next = std::ranges::find(next, holding.packets.end(), Fate::kDelivered, &HeldPacket::fate);
                   if (next != holding.packets.end() && next->departs == was_to_depart) {
                     next->starts = next->starts < at ? next->starts : starts;
                     (next++)->departs = departs;
                   }
                 });
}

uint64_t Port::backlog_in(const scenario::QueueSize& unit) const {
  return unit.in_packets ? extras_->waiting.packets() : extras_->waiting.bytes();
}

Port::Extras& Port::extras(const LinkHistory& history, PortId id) {
  if (!extras_) {
    extras_ = std::make_unique<Extras>();
    extras_->spec = &history.first_spec(id);
    extras_->is_uplink = history.numbering().is_uplink(id);
  }
  return *extras_;
}

PortState Port::save(PortId id) const {
  PortState state{.id = id, .busy_until = busy_until_};
  if (!extras_) {
    return state;
  }
  state.last_arrival = extras_->last_arrival;
  extras_->waiting.visit([&](Instant starts, uint32_t size) {
    state.waiting.emplace_back(starts, size);
    return true;
  });
  state.random = is_plain() ? state.random : std::bit_cast<decltype(state.random)>(extras_->random);
  if (extras_->background) {
    state.background = dynamic_cast<const Background&>(*extras_->background->source).save();
    state.background_departs = extras_->background->departs;
  }
  if (const Holding* holding = extras_->holding.get()) {
    state.reached = holding->reached;
    state.held.assign(holding->packets.begin(), holding->packets.end());
    state.begun_under = holding->begun_under;
  }
  return state;
}

// It may have been saved under other events to come, and so have been plain only then, or be plain only now.
void Port::restore(const PortState& state, const LinkHistory& history) {
  busy_until_ = state.busy_until;
  Extras& queue = extras(history, state.id);
  queue.last_arrival = state.last_arrival;
  if (state.random != PortState{}.random) {
    queue.random = std::bit_cast<Random>(state.random);
  }
  for (const auto& [starts, size] : state.waiting) {
    queue.waiting.add(starts, size);
  }
  if (queue.background && state.background) {
    dynamic_cast<Background&>(*queue.background->source).restore(*state.background);
    queue.background->departs = state.background_departs;
  }
  ensure(queue.holding || state.held.empty(), "a port holds packets for an event that it does not have");
  if (Holding* holding = queue.holding.get()) {
    holding->reached = state.reached;
    holding->packets.assign(state.held.begin(), state.held.end());
    holding->begun_under = state.begun_under;
    holding->events->pass(state.reached, holding->spec);
  }
}

}  // namespace simclock::network
