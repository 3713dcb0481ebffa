#include "records/analysis/packet_order.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_pipeline.h>
#include <tbb/parallel_sort.h>

#include <map>
#include <memory_resource>
#include <tuple>

namespace simclock::records {
namespace {

// Sorts one tape's packets into the intervals in which they are to be shown.
class Collector final : public RecordVisitor {
 public:
  struct Bucket {
    std::vector<ShownPacket> packets;
    std::pmr::monotonic_buffer_resource bytes;
  };
  using Buckets = std::map<int64_t, Bucket>;

  Collector(const Manifest& manifest, const PacketQuery& query) : manifest_(manifest), query_(query) {}

  void packets(GuestId destination, int64_t interval, std::span<const TracedPacket> packets) override {
    const Filter& filter = query_.filter;
    for (const TracedPacket& packet : packets) {
      if ((filter.has(destination) || filter.has(packet.source)) && filter.has(packet.sent) &&
          packet.sent < manifest_.saved_until) {
        collect({packet, destination, packet.sent, interval, ++ordinal_});
      }
    }
  }

  Buckets buckets;

 private:
  void collect(ShownPacket packet) {
    if (packet.dropped() ? packet.recorded_in >= manifest_.end_interval() : packet.delivered >= manifest_.limit()) {
      packet.fate = Fate::kInFlight;
    }
    if (query_.as_captured && !query_.filter.has(packet.source)) {
      if (packet.fate != Fate::kDelivered) {
        return;
      }
      packet.at = packet.delivered;
    }
    Bucket& bucket = buckets[interval_of(packet.at)];
    if (!packet.bytes.empty()) {
      auto* const copy = static_cast<uint8_t*>(bucket.bytes.allocate(packet.bytes.size(), 1));
      copy_bytes(packet.bytes, copy);
      packet.bytes = {copy, packet.bytes.size()};
    }
    bucket.packets.push_back(packet);
  }

  const Manifest& manifest_;
  const PacketQuery& query_;
  uint64_t ordinal_ = 0;
};

// One interval's packets, from every tape.
struct Batch {
  std::vector<Collector::Buckets::node_type> buckets;  // They own the packets' bytes.
  std::vector<ShownPacket> packets;

  void sort() {
    size_t count = 0;
    for (const auto& bucket : buckets) {
      count += bucket.mapped().packets.size();
    }
    packets.reserve(count);
    for (const auto& bucket : buckets) {
      const std::vector<ShownPacket> own = std::move(bucket.mapped().packets);
      packets.insert(packets.end(), own.begin(), own.end());
    }
    tbb::parallel_sort(packets, [](const ShownPacket& a, const ShownPacket& b) {
      return std::tie(a.at, a.source, a.destination, a.recorded_in, a.ordinal) <
             std::tie(b.at, b.source, b.destination, b.recorded_in, b.ordinal);
    });
  }
};

class BatchReader {
 public:
  BatchReader(const SavedRun& run, const PacketQuery& query)
      : deck_(run.open_tapes({.packets = true, .packet_bytes = query.with_bytes}, query.filter.from)),
        lag_(run.manifest.lag),
        first_(interval_of(query.filter.from)),
        end_(std::min(std::min(run.manifest.end_interval(), query.filter.end_interval()) + lag_, kNoInterval)) {
    while (collectors_.size() < deck_.tapes().size()) {
      collectors_.push_back(std::make_unique<Collector>(run.manifest, query));
    }
  }

  // Unsorted. Null after the last.
  std::unique_ptr<Batch> next() {
    // A packet is recorded at most `lag_` intervals after it is to be shown.
    for (int64_t unread = next_interval(deck_); unread < end_ && earliest() >= unread - lag_;
         unread = next_interval(deck_)) {
      tbb::parallel_for(size_t{0}, collectors_.size(),
                        [&](size_t tape) { deck_.tapes()[tape]->read(first_, unread + 1, *collectors_[tape]); });
    }
    const int64_t interval = earliest();
    auto batch = std::make_unique<Batch>();
    for (const auto& collector : collectors_) {
      if (auto bucket = collector->buckets.extract(interval)) {
        batch->buckets.push_back(std::move(bucket));
      }
    }
    return batch->buckets.empty() ? nullptr : std::move(batch);
  }

 private:
  [[nodiscard]] int64_t earliest() const {
    int64_t interval = kNoInterval;
    for (const auto& collector : collectors_) {
      interval = std::min(interval, collector->buckets.empty() ? kNoInterval : collector->buckets.begin()->first);
    }
    return interval;
  }

  TapeDeck deck_;
  int64_t lag_;
  int64_t first_;
  int64_t end_;
  std::vector<std::unique_ptr<Collector>> collectors_;
};

}  // namespace

void for_each_packet_batch(const SavedRun& run, const PacketQuery& query,
                           const std::function<void(std::span<const ShownPacket>)>& take) {
  using Held = std::unique_ptr<Batch>;
  using tbb::filter_mode;
  constexpr size_t kBatchesAtOnce = 4;
  BatchReader reader(run, query);
  const auto read = [&](tbb::flow_control& flow) {
    Held batch = reader.next();
    if (!batch) {
      flow.stop();
    }
    return batch;
  };
  const auto sort = [](Held batch) {
    batch->sort();
    return batch;
  };
  tbb::parallel_pipeline(kBatchesAtOnce, tbb::make_filter<void, Held>(filter_mode::serial_in_order, read) &
                                             tbb::make_filter<Held, Held>(filter_mode::parallel, sort) &
                                             tbb::make_filter<Held, void>(filter_mode::serial_in_order,
                                                                          [&](Held batch) { take(batch->packets); }));
}

}  // namespace simclock::records
