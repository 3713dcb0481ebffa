#include "records/analysis/packet_order.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <map>
#include <memory_resource>
#include <tuple>

#include "events/timeline.h"
#include "records/analysis/past_events.h"
#include "records/analysis/retransmissions.h"

namespace simclock::records {
namespace {

bool has_port(const Filter& filter, const TracedPacket& packet) {
  const auto is_an_end = [&](uint16_t port) { return port == packet.source_port || port == packet.destination_port; };
  return filter.ports.empty() || std::ranges::any_of(filter.ports, is_an_end);
}

// By guest. Empty if none is ever paused, or if the recorded fates are final: old releases had other rules for pauses.
std::vector<guest::Pauses> pauses_of(const SavedRun& run) {
  if (std::ranges::none_of(run.scenario.guests,
                           [](const scenario::Guest& guest) {
                             return std::ranges::count(guest.events, scenario::GuestEvent::Kind::kPause,
                                                       &scenario::GuestEvent::kind) > 0;
                           }) ||
      run.has_old_segments()) {
    return {};
  }
  const events::Decisions decisions = decisions_of(run);
  std::vector<guest::Pauses> pauses;
  for (GuestId guest = 0; guest < run.guest_count(); ++guest) {
    pauses.emplace_back(events::ForeseenOutages().at(run.manifest.limit() - 1ns, run.scenario, guest, decisions));
  }
  return pauses;
}

// Sorts one tape's packets into the intervals in which they are to be shown.
class Collector final : public RecordVisitor {
 public:
  struct Bucket {
    std::vector<ShownPacket> packets;
    std::vector<std::pair<SequenceSpan, std::optional<uint32_t>>> spans;  // With its place in `packets`, if it has one.
    std::pmr::monotonic_buffer_resource bytes;
  };

  Collector(const RecordsManifest& manifest, const PacketQuery& query, const ShownFates& fates)
      : manifest_(manifest), query_(query), fates_(fates) {}

  void packets(GuestId destination, int64_t interval, std::span<const TracedPacket> packets) override {
    const Filter& filter = query_.filter;
    for (const TracedPacket& packet : packets) {
      if (!(filter.has(destination) || filter.has(packet.source)) || !has_port(filter, packet) ||
          packet.sent >= std::min(filter.until, manifest_.saved_until)) {
        continue;
      }
      const bool shown =
          packet.sent >= filter.from && collect({packet, destination, false, packet.sent, interval, ++ordinal_});
      if (const auto span =
              query_.with_retransmissions ? SequenceSpan::of(packet, destination, interval) : std::nullopt) {
        Bucket& bucket = bucket_for(packet.sent);
        bucket.spans.emplace_back(*span, shown ? std::optional<uint32_t>(bucket.packets.size() - 1) : std::nullopt);
      }
    }
  }

  // Its memory is used again, since fresh pages cost more than filling them.
  void retire(int64_t interval) {
    if (auto node = buckets.extract(interval)) {
      node.mapped().packets.clear();
      node.mapped().spans.clear();
      node.mapped().bytes.release();
      retired_.push_back(std::move(node));
    }
  }

  std::map<int64_t, Bucket> buckets;

 private:
  Bucket& bucket_for(Instant at) {
    const int64_t interval = interval_of(at);
    if (!retired_.empty() && !buckets.contains(interval)) {
      retired_.back().key() = interval;
      buckets.insert(std::move(retired_.back()));
      retired_.pop_back();
    }
    return buckets[interval];
  }

  // False if it is not to be shown.
  bool collect(ShownPacket packet) {
    const bool never_arrives = packet.dropped();
    packet.fate = fates_.of(packet, packet.destination, packet.recorded_in);
    if (never_arrives || packet.dropped()) {
      packet.arrival = packet.delivered = kNever;
    }
    if (!chooses(query_.filter, packet)) {
      return false;
    }
    if (query_.as_captured && !query_.filter.has(packet.source)) {
      if (packet.fate != Fate::kDelivered) {
        return false;
      }
      packet.at = packet.delivered;
    }
    Bucket& bucket = bucket_for(packet.at);
    if (!query_.with_bytes) {
      packet.bytes = {};
    } else if (!packet.bytes.empty()) {
      auto* const copy = static_cast<uint8_t*>(bucket.bytes.allocate(packet.bytes.size(), 1));
      copy_bytes(packet.bytes, copy);
      packet.bytes = {copy, packet.bytes.size()};
    }
    bucket.packets.push_back(packet);
    return true;
  }

  const RecordsManifest& manifest_;
  const PacketQuery& query_;
  const ShownFates& fates_;
  uint64_t ordinal_ = 0;
  std::vector<decltype(buckets)::node_type> retired_;
};

// Within an instant, a guest may answer what it gets, so that comes first and in the order of its link. What it sends
// is in the order of sending, which its receivers' records do not keep for a packet that is dropped or overtaken.
auto place_of(const ShownPacket& packet, const PacketQuery& query) {
  const bool is_own = !query.as_captured || query.filter.has(packet.source);
  return std::tuple(packet.at, is_own, is_own ? packet.source : 0, packet.destination, is_own ? packet.turn : 0,
                    packet.recorded_in, packet.ordinal);
}

class Merger {
 public:
  Merger(const SavedRun& run, const PacketQuery& query, size_t tapes)
      : fates_(run), retransmissions_(run.guest_count()) {
    while (collectors_.size() < tapes) {
      collectors_.push_back(std::make_unique<Collector>(run.manifest, query, fates_));
    }
  }

  RecordVisitor& collector(size_t tape) { return *collectors_[tape]; }

  void release_before(int64_t end, const std::function<void(std::span<ShownPacket>)>& take) {
    for (int64_t interval = earliest(); interval < end; interval = earliest()) {
      mark_retransmissions(interval);
      take(gather(interval));
      for (const auto& collector : collectors_) {
        collector->retire(interval);
      }
    }
  }

 private:
  [[nodiscard]] int64_t earliest() const {
    int64_t interval = kNoInterval;
    for (const auto& collector : collectors_) {
      interval = std::min(interval, collector->buckets.empty() ? kNoInterval : collector->buckets.begin()->first);
    }
    return interval;
  }

  void mark_retransmissions(int64_t interval) {
    for (const auto& collector : collectors_) {
      if (const auto bucket = collector->buckets.find(interval); bucket != collector->buckets.end()) {
        for (const auto& [span, place] : bucket->second.spans) {
          retransmissions_.add(span, place ? &bucket->second.packets[*place].is_retransmission : nullptr);
        }
      }
    }
    retransmissions_.judge();
  }

  std::span<ShownPacket> gather(int64_t interval) {
    batch_.clear();
    for (const auto& collector : collectors_) {
      if (const auto bucket = collector->buckets.find(interval); bucket != collector->buckets.end()) {
        batch_.insert(batch_.end(), bucket->second.packets.begin(), bucket->second.packets.end());
      }
    }
    return batch_;
  }

  ShownFates fates_;
  std::vector<ShownPacket> batch_;
  std::vector<std::unique_ptr<Collector>> collectors_;
  Retransmissions retransmissions_;
};

}  // namespace

ShownFates::ShownFates(const SavedRun& run) : manifest_(run.manifest), pauses_(pauses_of(run)) {}

Fate ShownFates::beside_pauses(Instant delivered, GuestId destination) const {
  const Fate fate = pauses_[destination].fate_of(delivered, manifest_.limit());
  return fate == Fate::kInFlight && manifest_.has_ended() ? Fate::kGuestPaused : fate;
}

bool chooses(const Filter& filter, const ShownPacket& packet) {
  return (filter.has(packet.destination) || filter.has(packet.source)) && filter.has(packet.sent) &&
         has_port(filter, packet) && (filter.fates.empty() || std::ranges::count(filter.fates, packet.fate) > 0);
}

void for_each_packet_batch(const SavedRun& run, const PacketQuery& query,
                           const std::function<void(std::span<const ShownPacket>)>& take) {
  const Filter times{.from = query.with_retransmissions ? kStart : query.filter.from, .until = query.filter.until};
  const TapeDeck deck =
      run.open_tapes({.packets = true, .packet_bytes = query.with_bytes || query.with_retransmissions}, times.from);
  Merger merger(run, query, deck.tapes().size());
  read_in_step(run, deck, times, std::bind_front(&Merger::collector, &merger), [&](int64_t whole_before) {
    merger.release_before(whole_before, [&](std::span<ShownPacket> batch) {
      tbb::parallel_sort(
          batch, [&](const ShownPacket& a, const ShownPacket& b) { return place_of(a, query) < place_of(b, query); });
      if (!batch.empty()) {
        take(batch);
      }
    });
  });
}

void read_in_step(const SavedRun& run, const TapeDeck& deck, const Filter& times,
                  const std::function<RecordVisitor&(size_t)>& visitor_for,
                  const std::function<void(int64_t)>& on_whole) {
  const int64_t lag = run.manifest.lag;
  const int64_t end = std::min(std::min(run.manifest.end_interval(), times.end_interval()) + lag, kNoInterval);
  for (int64_t interval = next_interval(deck); interval < end; interval = next_interval(deck)) {
    on_whole(interval - lag);
    tbb::parallel_for(size_t{0}, deck.tapes().size(), [&](size_t tape) {
      deck.tapes()[tape]->read(interval_of(times.from), interval + 1, visitor_for(tape));
    });
  }
  on_whole(kNoInterval);
}

}  // namespace simclock::records
