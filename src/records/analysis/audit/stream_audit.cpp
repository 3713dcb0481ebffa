#include "records/analysis/audit/stream_audit.h"

#include <fmt/format.h>

#include <utility>

#include "records/analysis/text.h"
#include "records/format/stream_hash.h"
#include "records/store/guest_output.h"

namespace simclock::records {

using guest::OutputStream;
using scenario::TraceLevel;

namespace {

// An event with a cue is at kNever.
bool may_be_killed_from(Instant from, const scenario::Guest& guest) {
  return std::ranges::any_of(guest.events, [&](const scenario::GuestEvent& event) {
    return event.kind == scenario::GuestEvent::Kind::kKill && event.at >= from;
  });
}

}  // namespace

void OutputDigest::add(ByteView text) {
  if (!state_) {
    state_ = std::make_unique<XXH3_state_t>();
    XXH3_64bits_reset(state_.get());
  }
  XXH3_64bits_update(state_.get(), text.data(), text.size());
  size_ += text.size();
}

StreamAudit::StreamAudit(const SavedRun& run, const events::Decisions& decisions, std::vector<GuestAudit>& guests,
                         Findings& findings)
    : tally(guests.size()),
      balances(guests.size()),
      run_(run),
      decisions_(decisions),
      guests_(guests),
      findings_(findings) {
  for (const auto& guest : run.scenario.guests) {
    const scenario::LinkSpec up = guest.fastest_access.value_or(guest.uplink());
    const scenario::LinkSpec down = guest.fastest_access.value_or(guest.access);
    uplinks_.push_back({up.bandwidth, up.latency});
    downlinks_.push_back({down.bandwidth, down.latency});
  }
}

void StreamAudit::fail(Check check, GuestId destination, const TracedPacket& packet, const std::string& problem) {
  findings_.fail(check, fmt::format("the packet that {} sent to {} at {} s {}", run_.name_of(packet.source),
                                    run_.name_of(destination), seconds_text(packet.sent), problem));
}

void StreamAudit::packets(GuestId destination, int64_t interval, std::span<const TracedPacket> packets) {
  Block& open = guests_[destination].open[static_cast<size_t>(Stream::kPackets)];
  const Instant earliest = start_of(interval - run_.manifest.lag);
  const Instant latest = std::min(start_of(interval + 1), run_.manifest.run_end);
  for (const TracedPacket& packet : packets) {
    guests_[destination].quickest.prefetch(packet.flow);
  }
  for (const TracedPacket& packet : packets) {
    add_packet(open, packet, run_.scenario.trace == TraceLevel::kFull ? hash64(packet.bytes) : 0);
    if (packet.sent < run_.manifest.saved_until) {
      ++balances[packet.source].accounted_for;
      balances[packet.source].hash -= send_hash(packet.sent, destination);
    }
    if (packet.sent < earliest || packet.sent >= latest) [[unlikely]] {
      fail(Check::kOrder, destination, packet, "is recorded at " + seconds_text(start_of(interval)) + " s");
    }
    check_reception(destination, packet);
    if (packet.fate == Fate::kSenderOff && !may_be_killed_from(packet.sent, run_.scenario.guests[packet.source])) {
      fail(Check::kFates, destination, packet, "is called sender_off, but no event explains that");
    }
    if (!packet.dropped()) {
      check_delivery(destination, packet);
    }
    if (packet.delivered >= latest) {
      (packet.dropped() ? open.late_drops : open.overhang).push_back(packet.delivered);
    }
  }
  packets_read += packets.size();
}

void StreamAudit::check_reception(GuestId destination, const TracedPacket& packet) {
  GuestAudit& guest = guests_[destination];
  const guest::Reception::Events events = guest.all_outages.at(kNever, run_.scenario, destination, decisions_);
  const bool was_at_odds = guest.lost_some && guest.took_too_many;
  if (packet.fate == Fate::kGuestOff || packet.fate == Fate::kGuestPaused) {
    guest.lost_some = true;
    if (guest.unsettled_from == kNever && !guest::Reception::could_lose(events, packet.sent, packet.fate)) {
      fail(Check::kFates, destination, packet,
           fmt::format("is called {}, but no event explains that", name_of(packet.fate)));
    }
  } else if (!events.empty() && !packet.dropped() && packet.delivered < guest.unsettled_from) {
    guest.took_too_many |=
        guest.reception.admit(guest.foreseen_outages.at(packet.delivered, run_.scenario, destination, decisions_),
                              kStart + run_.scenario.duration, packet.delivered) != Fate::kDelivered;
  }
  if (!was_at_odds && guest.lost_some && guest.took_too_many) {
    findings_.fail(Check::kFates, run_.name_of(destination) + " was delivered packets that it was off or paused for");
  }
}

void StreamAudit::check_delivery(GuestId destination, const TracedPacket& packet) {
  GuestAudit& guest = guests_[destination];
  if (packet.arrival < guest.last_arrival || packet.delivered < guest.last_delivery) [[unlikely]] {
    fail(Check::kOrder, destination, packet, "came before the packet ahead of it on the link");
  }
  guest.last_arrival = packet.arrival;
  guest.last_delivery = packet.delivered;
  const Duration on_access_links =
      uplinks_[packet.source].crossing(packet.size) + downlinks_[destination].crossing(packet.size);
  guest.quickest.note(packet.flow, {packet.source, packet.arrival - packet.sent - on_access_links, packet.sent});
}

void StreamAudit::output(GuestId guest, int64_t interval, const Output& output) {
  GuestAudit& audit = guests_[guest];
  const auto stream = static_cast<size_t>(output.stream);
  if (output.at < std::exchange(audit.last_output[stream], output.at) || interval_of(output.at) != interval) {
    findings_.fail(Check::kOrder, fmt::format("what {} wrote to {} at {} s is out of order", run_.name_of(guest),
                                              name_of(output.stream), seconds_text(output.at)));
  }
  if (output.stream != OutputStream::kStrace) {
    const Stream hashed = output.stream == OutputStream::kStdout ? Stream::kStdout : Stream::kStderr;
    add_output(audit.open[static_cast<size_t>(hashed)], output.at, output.text);
  }
  if (interval < run_.manifest.end_interval()) {
    audit.outputs[stream].add(output.text);
  }
}

void StreamAudit::grant(GuestId guest, const Grant& grant) {
  if (grant.latest_read > grant.horizon) {
    findings_.fail(Check::kClocks, fmt::format("{} read {} s when its horizon was {} s", run_.name_of(guest),
                                               seconds_text(grant.latest_read), seconds_text(grant.horizon)));
  }
  if (const Instant before = std::exchange(guests_[guest].last_read, grant.latest_read); grant.latest_read < before) {
    findings_.fail(Check::kClocks, fmt::format("the clock of {} went back from {} s to {} s", run_.name_of(guest),
                                               seconds_text(before), seconds_text(grant.latest_read)));
  }
}

bool StreamAudit::matches(const Block& stored, const Block& rebuilt) const {
  const auto figures = [](const Block& block) {
    return std::tie(block.count, block.hash, block.dropped, block.least_lateness, block.most_lateness, block.overhang,
                    block.late_drops);
  };
  const TraceLevel level = run_.scenario.trace;
  const bool has_same_bytes = stored.bytes_hash == rebuilt.bytes_hash &&
                              (stored.version < kVersionWithPacketSums || stored.packet_sum == rebuilt.packet_sum);
  return stored.stream == Stream::kSends || (stored.stream == Stream::kPackets && level == TraceLevel::kOff) ||
         (figures(stored) == figures(rebuilt) && (level != TraceLevel::kFull || has_same_bytes));
}

void StreamAudit::block(GuestId guest, int64_t interval, const Block& block) {
  const auto describe = [&] {
    return fmt::format("the {} of {} in the interval from {} s", name_of(block.stream), run_.name_of(guest),
                       seconds_text(start_of(interval)));
  };
  if (!matches(block, std::exchange(guests_[guest].open[static_cast<size_t>(block.stream)], {}))) {
    findings_.fail(Check::kWhole, describe() + " do not match their hash");
  }
  // The block's figures have just been checked against its packets, and are there even with no trace.
  if (block.least_lateness < 0ns) {
    findings_.fail(Check::kNotEarly, fmt::format("one of {} was delivered before it arrived", describe()));
  }
  if (block.most_lateness > run_.scenario.window) {
    findings_.fail(Check::kNotLate, fmt::format("one of {} was {} ns late, and the window is {} ns", describe(),
                                                block.most_lateness.count(), run_.scenario.window.count()));
  }
  if (interval < run_.manifest.end_interval()) {
    tally.add(guest, interval, block, run_.manifest.limit());
    if (block.stream == Stream::kSends) {
      balances[guest].sent += block.count;
      balances[guest].hash += block.hash;
    }
  }
}

}  // namespace simclock::records
