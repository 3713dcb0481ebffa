#include "testbed.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "guest/kernel/process_guest.h"
#include "plain_image.h"

namespace simclock::testing {
namespace {

constexpr size_t kDestinationOffset = 16;
// Random grants last up to 2 to this power nanoseconds, and each power is as likely as any other.
constexpr uint64_t kLongestCutBits = 20;

// The first twelve packed arenas are then over 16 MiB apart. So a dead pointer whose low three bytes have been written
// over does not pass for a pointer into another guest's.
uint32_t slot_of(GuestId id) {
  constexpr uint32_t kStride = 27;
  constexpr uint32_t kSlotsUsed = 299;
  static_assert(std::gcd(kStride, kSlotsUsed) == 1 && kSlotsUsed <= guest::kSlotCount);
  return id * kStride % kSlotsUsed;
}

const std::string& name_of(GuestId id) { return guest::world().scenario().guests[id].name; }

}  // namespace

uint64_t RunState::hash() const {
  uint64_t result = 0;
  for (const Member& member : members) {
    result = hash64(bytes_of(member.hash), result);
  }
  return result;
}

Testbed::Testbed(RunState& state, const Options& options)
    : state_(state), options_(options), cuts_(options.cut_seed, "cuts") {
  state.members.resize(guest::world().scenario().guests.size());
  state.end = std::min(state.end, Instant{guest::world().scenario().duration});
  for (GuestId id = 0; id < state.members.size(); ++id) {
    PlainImage source(std::exchange(state.members[id].image, {}));
    const uint32_t slot = slots_.emplace_back(slot_of(id));
    guests_.push_back(source.text.empty() ? guest::start_process_guest(id, slot)
                                          : guest::restore_process_guest(id, slot, source));
    ensure(source.unread() == 0, "a restore read less than was saved");
    if (state.members[id].settled) {
      restored_as_settled_.insert(id);
    }
  }
}

Instant Testbed::next_event() const {
  const Instant wakeup = std::ranges::min_element(state_.members, {}, &RunState::Member::next_wakeup)->next_wakeup;
  return state_.in_flight.empty() ? wakeup : std::min(wakeup, state_.in_flight.begin()->first.first);
}

Instant Testbed::choose_horizon(Instant next) {
  const Duration lookahead = guests_.size() > 1 ? options_.latency : kForever;
  const Duration cut =
      options_.cut_seed != 0 ? Duration{1 + cuts_.below(uint64_t{1} << cuts_.below(kLongestCutBits))} : kForever;
  return next + std::min({lookahead, cut, scenario::kEndDelay});
}

void Testbed::run_until(Instant limit) {
  for (Instant next = next_event(); next < std::min(limit, state_.end); next = next_event()) {
    grant(std::min({choose_horizon(next), limit, state_.end}));
  }
}

void Testbed::grant(Instant horizon) {
  auto& in_flight = state_.in_flight;
  for (; !in_flight.empty() && in_flight.begin()->first.first < horizon; in_flight.erase(in_flight.begin())) {
    const auto& [key, packet] = *in_flight.begin();
    ensure(guests_[packet.to]->deliver(key.first, packet.bytes) == key.first, "a packet was late");
    state_.members[packet.to].next_wakeup = std::min(state_.members[packet.to].next_wakeup, key.first);
  }
  for (running_ = 0; running_ < guests_.size(); ++running_) {
    if (state_.members[running_].next_wakeup < horizon) {
      const guest::GrantResult result = guests_[running_]->run(horizon, *this);
      ensure(result.latest_read < horizon && result.next_wakeup >= horizon, "a guest did not keep to its grant");
      state_.members[running_].next_wakeup = result.next_wakeup;
      restored_as_settled_.erase(running_);
    }
  }
}

void Testbed::save() {
  for (GuestId id = 0; id < guests_.size(); ++id) {
    PlainImage sink;
    guests_[id]->save(sink);
    state_.members[id].image = std::move(sink.text);
  }
}

void Testbed::finish() {
  for (GuestId id = 0; id < guests_.size(); ++id) {
    const guest::Report report = guests_[id]->report();
    for (const std::string& unmet : report.unmet_expectations) {
      state_.problems.push_back(name_of(id) + ": " + unmet);
    }
    if (options_.print) {
      for (const std::string& warning : report.warnings) {
        std::fprintf(stderr, "%s: warning: %s\n", name_of(id).c_str(), warning.c_str());
      }
      for (const auto& [chore, count] : report.chores) {
        std::fprintf(stderr, "%s: %" PRIu64 " %s\n", name_of(id).c_str(), count, chore.c_str());
      }
      std::fprintf(stderr, "%s: %" PRIu64 " calls, %" PRIu64 " bytes of kernel memory\n", name_of(id).c_str(),
                   report.system_calls, report.kernel_bytes);
    }
  }
}

void Testbed::absorb(Instant at, uint64_t kind, ByteView bytes) {
  uint64_t& hash = state_.members[running_].hash;
  hash = hash64(bytes, hash64(bytes_of(at), hash + kind));
}

void Testbed::transmit(Instant sent, Instant departed, ByteView packet) {
  absorb(sent, to_ns(departed), packet);
  if (const auto to = guest::world().find(Ipv4Address{ntohl(load<uint32_t>(&packet[kDestinationOffset]))})) {
    state_.in_flight.emplace(std::pair{departed + options_.latency, running_},
                             RunState::Packet{*to, {packet.begin(), packet.end()}});
  }
}

void Testbed::output(Instant at, guest::OutputStream stream, ByteView text) {
  absorb(at, static_cast<uint64_t>(stream), text);
  if (!options_.print) {
    return;
  }
  std::FILE* file = stream == guest::OutputStream::kStdout ? stdout : stderr;
  if (stream == guest::OutputStream::kStrace) {
    std::fprintf(file, "%.9f %s ", static_cast<double>(to_ns(at)) / 1e9, name_of(running_).c_str());
  }
  std::fwrite(text.data(), 1, text.size(), file);
  std::fflush(file);
}

void Testbed::settled(Instant at) {
  // A restored guest says so again in its first grant, and a worker too then keeps the first time.
  if (restored_as_settled_.contains(running_)) {
    return;
  }
  absorb(at, 0, {});
  state_.members[running_].settled = true;
  state_.last_settled = std::max(state_.last_settled, at);
  if (std::ranges::all_of(state_.members, &RunState::Member::settled)) {
    state_.end = std::min(state_.end, state_.last_settled + scenario::kEndDelay);
  }
}

void Testbed::failed(Instant at, std::string_view reason) {
  absorb(at, 0, as_view(reason));
  state_.problems.push_back(name_of(running_) + ": " + std::string(reason));
  state_.end = std::min(state_.end, at + scenario::kEndDelay);
}

}  // namespace simclock::testing
