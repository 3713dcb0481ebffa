#include "records/analysis/packet_order.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <map>
#include <memory_resource>
#include <numeric>
#include <tuple>

#include "records/analysis/retransmissions.h"

namespace simclock::records {
namespace {

bool has_port(const Filter& filter, const TracedPacket& packet) {
  const auto is_an_end = [&](uint16_t port) { return port == packet.source_port || port == packet.destination_port; };
  return filter.ports.empty() || std::ranges::any_of(filter.ports, is_an_end);
}

// Sorts one tape's packets into the intervals in which they are to be shown.
class Collector final : public RecordVisitor {
 public:
  struct Bucket {
    std::vector<ShownPacket> packets;
    std::pmr::monotonic_buffer_resource bytes;
  };

  Collector(const RecordsManifest& manifest, const PacketQuery& query, Retransmissions& retransmissions)
      : manifest_(manifest), query_(query), retransmissions_(retransmissions) {}

  void packets(GuestId destination, int64_t interval, std::span<const TracedPacket> packets) override {
    const Filter& filter = query_.filter;
    for (const TracedPacket& packet : packets) {
      if (!(filter.has(destination) || filter.has(packet.source)) || !has_port(filter, packet) ||
          packet.sent >= std::min(filter.until, manifest_.saved_until)) {
        continue;
      }
      const Retransmissions::Place place =
          packet.sent >= filter.from ? collect({packet, destination, false, packet.sent, interval, ++ordinal_})
                                     : Retransmissions::Place{};
      if (query_.with_retransmissions) {
        retransmissions_.add(packet, destination, place);
      }
    }
  }

  // Its memory is used again, since fresh pages cost more than filling them.
  void retire(int64_t interval) {
    if (auto node = buckets.extract(interval)) {
      node.mapped().packets.clear();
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

  // Keeps it if it is to be shown.
  Retransmissions::Place collect(ShownPacket packet) {
    if (packet.dropped() ? packet.recorded_in >= manifest_.end_interval() : packet.delivered >= manifest_.limit()) {
      packet.fate = Fate::kInFlight;
    }
    if (!chooses(query_.filter, packet)) {
      return {};
    }
    if (query_.as_captured && !query_.filter.has(packet.source)) {
      if (packet.fate != Fate::kDelivered) {
        return {};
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
    return {&bucket.packets, static_cast<uint32_t>(bucket.packets.size() - 1)};
  }

  const RecordsManifest& manifest_;
  const PacketQuery& query_;
  Retransmissions& retransmissions_;
  uint64_t ordinal_ = 0;
  std::vector<decltype(buckets)::node_type> retired_;
};

// Most packets can be put in order by this alone, which is far quicker to move.
struct SortKey {
  explicit SortKey(const ShownPacket& of)
      : time_and_source(static_cast<uint64_t>((of.at - start_of(interval_of(of.at))).count()) << 32 | of.source),
        packet(&of) {}
  SortKey() = default;

  bool operator<(const SortKey& other) const {
    const auto rest = [](const ShownPacket& of) { return std::tie(of.destination, of.recorded_in, of.ordinal); };
    return time_and_source != other.time_and_source ? time_and_source < other.time_and_source
                                                    : rest(*packet) < rest(*other.packet);
  }

  uint64_t time_and_source = 0;
  const ShownPacket* packet = nullptr;
};
static_assert(kInterval.count() <= UINT32_MAX);

// Packets are mostly spread evenly over time, so dealing them out leaves little to compare.
void sort_by_slices_of_time(std::span<const SortKey> keys, std::vector<SortKey>& sorted) {
  constexpr size_t kKeysInASlice = 16;
  constexpr size_t kSlicesInATask = 64;
  std::vector<size_t> bounds(keys.size() / kKeysInASlice + 2);
  const auto slice_of = [slices = bounds.size() - 1](const SortKey& key) {
    return (key.time_and_source >> 32) * slices / kInterval.count();
  };
  for (const SortKey& key : keys) {
    ++bounds[slice_of(key)];
  }
  std::partial_sum(bounds.begin(), bounds.end(), bounds.begin());
  sorted.resize(keys.size());
  for (const SortKey& key : keys) {
    sorted[--bounds[slice_of(key)]] = key;
  }
  tbb::parallel_for(tbb::blocked_range<size_t>(0, bounds.size() - 1, kSlicesInATask), [&](const auto& slices) {
    for (size_t slice = slices.begin(); slice < slices.end(); ++slice) {
      tbb::parallel_sort(sorted.data() + bounds[slice], sorted.data() + bounds[slice + 1]);
    }
  });
}

class Merger {
 public:
  Merger(const SavedRun& run, const PacketQuery& query, size_t tapes)
      : retransmissions_(query.with_retransmissions ? run.guest_count() : 0) {
    while (collectors_.size() < tapes) {
      collectors_.push_back(std::make_unique<Collector>(run.manifest, query, retransmissions_));
    }
  }

  RecordVisitor& collector(size_t tape) { return *collectors_[tape]; }

  void release_before(int64_t end, const std::function<void(std::span<const ShownPacket>)>& take) {
    retransmissions_.judge_before(end);
    for (int64_t interval = earliest(); interval < end; interval = earliest()) {
      sort_keys(interval);
      hand_over(take);
      for (const auto& collector : collectors_) {
        collector->retire(interval);
      }
    }
  }

 private:
  static constexpr size_t kPacketsInABatch = 1 << 17;
  static constexpr size_t kPacketsInATask = 2048;

  [[nodiscard]] int64_t earliest() const {
    int64_t interval = kNoInterval;
    for (const auto& collector : collectors_) {
      interval = std::min(interval, collector->buckets.empty() ? kNoInterval : collector->buckets.begin()->first);
    }
    return interval;
  }

  void sort_keys(int64_t interval) {
    std::vector<std::pair<std::span<const ShownPacket>, size_t>> parts;  // With the place of its first key.
    size_t count = 0;
    for (const auto& collector : collectors_) {
      if (const auto bucket = collector->buckets.find(interval); bucket != collector->buckets.end()) {
        parts.emplace_back(bucket->second.packets, count);
        count += bucket->second.packets.size();
      }
    }
    keys_.resize(count);
    tbb::parallel_for(size_t{0}, parts.size(), [&](size_t part) {
      std::ranges::transform(parts[part].first, keys_.data() + parts[part].second,
                             [](const ShownPacket& packet) { return SortKey(packet); });
    });
    sort_by_slices_of_time(keys_, sorted_);
  }

  void hand_over(const std::function<void(std::span<const ShownPacket>)>& take) {
    for (std::span<const SortKey> rest = sorted_; !rest.empty(); rest = rest.subspan(batch_.size())) {
      const uint64_t last = rest[std::min(rest.size(), kPacketsInABatch) - 1].time_and_source;
      batch_.resize(std::ranges::upper_bound(rest, last, {}, &SortKey::time_and_source) - rest.begin());
      tbb::parallel_for(tbb::blocked_range<size_t>(0, batch_.size(), kPacketsInATask), [&](const auto& some) {
        for (size_t index = some.begin(); index < some.end(); ++index) {
          batch_[index] = *rest[index].packet;
        }
      });
      take(batch_);
    }
  }

  Retransmissions retransmissions_;
  std::vector<std::unique_ptr<Collector>> collectors_;
  std::vector<SortKey> keys_;
  std::vector<SortKey> sorted_;
  std::vector<ShownPacket> batch_;
};

}  // namespace

bool chooses(const Filter& filter, const ShownPacket& packet) {
  return (filter.has(packet.destination) || filter.has(packet.source)) && filter.has(packet.sent) &&
         has_port(filter, packet) && (filter.fates.empty() || std::ranges::count(filter.fates, packet.fate) > 0);
}

void for_each_packet_batch(const SavedRun& run, const PacketQuery& query,
                           const std::function<void(std::span<const ShownPacket>)>& take) {
  const Instant from = query.with_retransmissions ? kStart : query.filter.from;
  const TapeDeck deck =
      run.open_tapes({.packets = true, .packet_bytes = query.with_bytes || query.with_retransmissions}, from);
  const int64_t lag = run.manifest.lag;
  const int64_t end = std::min(std::min(run.manifest.end_interval(), query.filter.end_interval()) + lag, kNoInterval);
  Merger merger(run, query, deck.tapes().size());
  for (int64_t interval = next_interval(deck); interval < end; interval = next_interval(deck)) {
    merger.release_before(interval - lag, take);
    tbb::parallel_for(size_t{0}, deck.tapes().size(), [&](size_t tape) {
      deck.tapes()[tape]->read(interval_of(from), interval + 1, merger.collector(tape));
    });
  }
  merger.release_before(kNoInterval, take);
}

}  // namespace simclock::records
