#include "report/traffic.h"

#include <tsl/robin_map.h>

#include <bit>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/hash.h"
#include "records/analysis/packet_order.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;
using records::ShownPacket;

// Keeps the top eight bits of each duration, so a percentile is within 0.4%.
class LatencyHistogram {
 public:
  void add(Duration latency) {
    const auto nanoseconds = static_cast<uint64_t>(std::max(latency, 0ns).count());
    const int dropped_bits = std::max(static_cast<int>(std::bit_width(nanoseconds)) - kKeptBits, 0);
    const size_t bucket = (dropped_bits << (kKeptBits - 1)) + (nanoseconds >> dropped_bits);
    counts_.resize(std::max(counts_.size(), bucket + 1));
    ++counts_[bucket];
    ++total_;
    least_ = std::min(least_, latency);
    most_ = std::max(most_, latency);
  }

  // In seconds; null if it is empty.
  [[nodiscard]] Json quantile(double share) const {
    if (total_ == 0) {
      return nullptr;
    }
    size_t bucket = 0;
    for (uint64_t seen = counts_[0]; seen == 0 || static_cast<double>(seen) < share * total_;) {
      seen += counts_[++bucket];
    }
    const size_t dropped_bits = std::max<size_t>(bucket >> (kKeptBits - 1), 1) - 1;
    const uint64_t start = (bucket - (dropped_bits << (kKeptBits - 1))) << dropped_bits;
    const Duration middle{start + (uint64_t{1} << dropped_bits) / 2};
    return in_seconds(share == 0 ? least_ : share == 1 ? most_ : std::clamp(middle, least_, most_));
  }

 private:
  static constexpr int kKeptBits = 8;

  std::vector<uint64_t> counts_;
  uint64_t total_ = 0;
  Duration least_ = kForever;
  Duration most_ = -kForever;
};

// A round trip is a packet's time in the network plus that of the last one going the other way between the same two
// guests. So it has queues in it, but not a program's thinking or a delayed acknowledgement.
class RoundTripMatcher {
 public:
  std::optional<Duration> match(const ShownPacket& packet) {
    const auto [low, high] = std::minmax(packet.source, packet.destination);
    Unmatched& other = unmatched_[uint64_t{low} << 32 | high];
    const Duration one_way = packet.delivered - packet.sent;
    if (other.one_way > 0ns && other.source != packet.source) {
      return one_way + std::exchange(other.one_way, 0ns);
    }
    other = {packet.source, one_way};
    return std::nullopt;
  }

 private:
  struct Unmatched {
    GuestId source = 0;
    Duration one_way{};
  };
  struct PairHash {
    size_t operator()(uint64_t pair) const { return mix64(pair); }
  };

  tsl::robin_map<uint64_t, Unmatched, PairHash> unmatched_;
};

class Traffic {
 public:
  explicit Traffic(const records::SavedRun& run)
      : axis_(run.manifest.limit(), 1us),
        packets_(axis_.size()),
        bytes_(axis_.size()),
        round_trips_(axis_.size()),
        guests_(run.guest_count()) {}

  void add(const ShownPacket& packet) {
    const size_t bin = axis_.bin_of(packet.sent);
    ++guests_[packet.source].packets_out;
    guests_[packet.source].bytes_out += packet.size;
    if (packet.dropped()) {
      ++drops_.try_emplace(packet.fate, axis_.size()).first->second[bin];
      ++guests_[packet.source].lost;
    } else if (packet.fate == Fate::kDelivered) {
      add_delivered(packet);
      if (const auto round_trip = matcher_.match(packet)) {
        round_trips_[bin].add(*round_trip);
        all_round_trips_.add(*round_trip);
      }
    }
  }

  [[nodiscard]] Json to_json() const {
    Json json{{"bin", in_seconds(axis_.width())}, {"packets", packets_}, {"bytes", bytes_}, {"drops", Json::object()}};
    for (const auto& [fate, counts] : drops_) {
      json["drops"][std::string(name_of(fate))] = counts;
    }
    for (const auto& [name, share] : {std::pair{"min", 0.0}, {"p50", 0.5}, {"p99", 0.99}, {"max", 1.0}}) {
      json["round_trip"][name] = all_round_trips_.quantile(share);
      for (const LatencyHistogram& bin : round_trips_) {
        json["round_trips"][name].push_back(bin.quantile(share));
      }
    }
    for (const GuestTraffic& guest : guests_) {
      json["guests"].push_back({guest.packets_out, guest.bytes_out, guest.packets_in, guest.bytes_in, guest.lost});
    }
    return json;
  }

 private:
  struct GuestTraffic {
    uint64_t packets_out = 0;
    uint64_t bytes_out = 0;
    uint64_t packets_in = 0;
    uint64_t bytes_in = 0;
    uint64_t lost = 0;
  };

  void add_delivered(const ShownPacket& packet) {
    const size_t bin = axis_.bin_of(packet.delivered);
    ++packets_[bin];
    bytes_[bin] += packet.size;
    ++guests_[packet.destination].packets_in;
    guests_[packet.destination].bytes_in += packet.size;
  }

  TimeAxis axis_;
  std::vector<uint64_t> packets_;
  std::vector<uint64_t> bytes_;
  std::map<Fate, std::vector<uint64_t>> drops_;
  RoundTripMatcher matcher_;
  std::vector<LatencyHistogram> round_trips_;
  LatencyHistogram all_round_trips_;
  std::vector<GuestTraffic> guests_;
};

}  // namespace

Json traffic_figures(const records::SavedRun& run) {
  Traffic traffic(run);
  records::for_each_packet_batch(run, {}, [&](std::span<const ShownPacket> packets) {
    for (const ShownPacket& packet : packets) {
      traffic.add(packet);
    }
  });
  return traffic.to_json();
}

}  // namespace simclock::report
