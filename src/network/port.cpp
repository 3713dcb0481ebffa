#include "network/port.h"

#include <netinet/ip.h>

#include <bit>
#include <utility>
#include "base/checksum.h"

namespace simclock::network {
namespace {

void mark_congestion(MutableByteView packet) {
  auto header = load<iphdr>(packet.data());
  if (IPTOS_ECN(header.tos) == IPTOS_ECN_NOT_ECT) {
    return;
  }
  header.tos |= IPTOS_ECN_CE;
  header.check = 0;
  std::memcpy(packet.data(), &header, sizeof header);
  header.check = checksum_finish(checksum_add(packet.first(header.ihl * 4U)));
  std::memcpy(packet.data(), &header, sizeof header);
}

bool is_simple(const scenario::LinkSpec& spec) {
  const uint64_t bits = spec.bandwidth.bits_per_second;
  const bool fits =
      bits % 1000 == 0 && std::in_range<uint32_t>(bits / 1000) && std::in_range<uint32_t>(spec.latency.count());
  return fits && spec.loss == 0 && spec.jitter == 0ns && !spec.down && !(spec.ecn && spec.ecn->amount == 0);
}

}  // namespace

Port::Port(const scenario::Scenario& scenario, const LinkHistory& history, const events::Picks& picks, PortId id) {
  const PortNumbering numbering(scenario);
  const auto changes = history.changes(id);
  const scenario::LinkSpec& spec = history.first_spec(id);
  std::unique_ptr<AccessLink> access = history.changing_access(id, picks);
  if (changes.empty() && !access && is_simple(spec)) {
    kilobits_a_second_ = spec.bandwidth.bits_per_second / 1000;
    latency_ns_ = spec.latency.count();
  } else {
    // Parallel links share their names, so those between routers add their number.
    const std::string name = numbering.far_name(id ^ 1) + ">" + numbering.far_name(id) +
                             (numbering.is_access(id) ? "" : "#" + std::to_string(id / 2));
    extras(history, id).random = Random(scenario.seed, name);
    extras_->changes = changes;
    extras_->access = std::move(access);
    extras_->specs = &scenario.network.specs;
  }
}

Port::Outcome Port::send_slowly(Instant now, MutableByteView packet, Extras& queue) {
  const Instant start = std::max(now, busy_until_);
  follow_changes(now, start);
  if (spec().down) {
    return {.fate = Fate::kLinkDown};
  }
  while (!queue.waiting.empty() && queue.waiting.front().first <= now) {
    queue.waiting_bytes -= queue.waiting.front().second;
    queue.waiting.pop_front();
  }
  const bool waits = start > now;
  if (waits && backlog_in(spec().queue) + (spec().queue.in_packets ? 1 : packet.size()) > spec().queue.amount) {
    return {.fate = Fate::kQueueFull, .queued_bytes = static_cast<uint32_t>(queue.waiting_bytes)};
  }
  if (spec().ecn && backlog_in(*spec().ecn) >= spec().ecn->amount) {
    mark_congestion(packet);
  }
  if (waits) {
    queue.waiting.emplace_back(start, packet.size());
    queue.waiting_bytes += packet.size();
  }
  busy_until_ = start + link_time(spec().bandwidth, packet.size());
  Outcome outcome = propagate(busy_until_);
  outcome.queued_bytes = static_cast<uint32_t>(queue.waiting_bytes);
  return outcome;
}

Port::Outcome Port::carry_slowly(Instant sent, Instant departed) {
  follow_changes(sent, departed);
  return spec().down ? Outcome{.fate = Fate::kLinkDown} : propagate(departed);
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
  if (extras_->access) {
    extras_->spec = &extras_->access->at(joined);
  }
  auto& changes = extras_->changes;
  for (; !changes.empty() && changes.front().at <= starts; changes = changes.subspan(1)) {
    extras_->spec = &(*extras_->specs)[changes.front().spec];
  }
}

uint64_t Port::backlog_in(const scenario::QueueSize& unit) const {
  return unit.in_packets ? extras_->waiting.size() : extras_->waiting_bytes;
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
    state.last_arrival = extras_->last_arrival;
    state.waiting.assign(extras_->waiting.begin(), extras_->waiting.end());
    state.random = std::bit_cast<decltype(state.random)>(extras_->random);
  }
  return state;
}

void Port::restore(const PortState& state, const LinkHistory& history) {
  busy_until_ = state.busy_until;
  extras(history, state.id).last_arrival = state.last_arrival;
  extras_->random = std::bit_cast<Random>(state.random);
  for (const auto& entry : state.waiting) {
    extras_->waiting.push_back(entry);
    extras_->waiting_bytes += entry.second;
  }
}

}  // namespace simclock::network
