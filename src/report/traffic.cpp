#include "report/traffic.h"

#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for.h>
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

  void operator+=(const LatencyHistogram& other) {
    counts_.resize(std::max(counts_.size(), other.counts_.size()));
    std::ranges::transform(other.counts_, counts_, counts_.begin(), std::plus());
    total_ += other.total_;
    least_ = std::min(least_, other.least_);
    most_ = std::max(most_, other.most_);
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

// A delivered packet.
struct Crossing {
  Instant sent;
  Duration one_way{};
  GuestId source = 0;
  GuestId destination = 0;

  [[nodiscard]] uint64_t pair() const {
    return mix64(uint64_t{std::min(source, destination)} << 32 | std::max(source, destination));
  }
};

// A round trip is a packet's time in the network plus that of the last one going the other way between the same two
// guests. So it has queues in it, but not a program's thinking or a delayed acknowledgement.
class RoundTripMatcher {
 public:
  // In the order of sending.
  std::optional<Duration> match(const Crossing& packet) {
    Unmatched& other = unmatched_[packet.pair()];
    if (other.one_way > 0ns && other.source != packet.source) {
      return packet.one_way + std::exchange(other.one_way, 0ns);
    }
    other = {packet.source, packet.one_way};
    return std::nullopt;
  }

 private:
  struct Unmatched {
    GuestId source = 0;
    Duration one_way{};
  };

  tsl::robin_map<uint64_t, Unmatched> unmatched_;
};

// Pairs of guests are dealt into this many lots, which are sorted and matched side by side.
constexpr int kLotBits = 8;
constexpr size_t kLots = 1 << kLotBits;
constexpr size_t kPacketsWorthMatching = 50'000;

template <class Figures>
void add_each(Figures& sums, const Figures& more) {
  for (size_t at = 0; at < sums.size(); ++at) {
    sums[at] += more[at];
  }
}

// One thread's share of the figures.
class Traffic {
 public:
  explicit Traffic(const records::SavedRun& run)
      : axis_(run.manifest.limit(), 1us),
        packets_(axis_.size()),
        bytes_(axis_.size()),
        round_trips_(axis_.size()),
        guests_(run.guest_count() * kGuestFigures) {}

  void add(const ShownPacket& packet) {
    uint64_t* const sender = &guests_[packet.source * kGuestFigures];
    ++sender[kPacketsOut];
    sender[kBytesOut] += packet.size;
    if (packet.dropped()) {
      ++drops_by(packet.fate)[axis_.bin_of(packet.sent)];
      ++sender[kLost];
    } else if (packet.fate == Fate::kDelivered) {
      const size_t bin = axis_.bin_of(packet.delivered);
      ++packets_[bin];
      bytes_[bin] += packet.size;
      ++guests_[packet.destination * kGuestFigures + kPacketsIn];
      guests_[packet.destination * kGuestFigures + kBytesIn] += packet.size;
      const Crossing crossing{packet.sent, packet.delivered - packet.sent, packet.source, packet.destination};
      unmatched[crossing.pair() >> (64 - kLotBits)].push_back(crossing);
    }
  }

  void add_round_trip(Instant at, Duration round_trip) { round_trips_[axis_.bin_of(at)].add(round_trip); }

  void merge(const Traffic& other) {
    add_each(packets_, other.packets_);
    add_each(bytes_, other.bytes_);
    add_each(round_trips_, other.round_trips_);
    add_each(guests_, other.guests_);
    for (const auto& [fate, counts] : other.drops_) {
      add_each(drops_by(fate), counts);
    }
  }

  [[nodiscard]] Json to_json() const {
    Json json{{"bin", in_seconds(axis_.width())}, {"packets", packets_}, {"bytes", bytes_}, {"drops", Json::object()}};
    for (const auto& [fate, counts] : drops_) {
      json["drops"][std::string(name_of(fate))] = counts;
    }
    LatencyHistogram all;
    for (const LatencyHistogram& bin : round_trips_) {
      all += bin;
    }
    for (const auto& [name, share] : {std::pair{"min", 0.0}, {"p50", 0.5}, {"p99", 0.99}, {"max", 1.0}}) {
      json["round_trip"][name] = all.quantile(share);
      for (const LatencyHistogram& bin : round_trips_) {
        json["round_trips"][name].push_back(bin.quantile(share));
      }
    }
    for (size_t first = 0; first < guests_.size(); first += kGuestFigures) {
      json["guests"].push_back(std::span(guests_).subspan(first, kGuestFigures));
    }
    return json;
  }

  std::array<std::vector<Crossing>, kLots> unmatched;

 private:
  enum GuestFigure : size_t { kPacketsOut, kBytesOut, kPacketsIn, kBytesIn, kLost, kGuestFigures };

  std::vector<uint64_t>& drops_by(Fate fate) { return drops_.try_emplace(fate, axis_.size()).first->second; }

  TimeAxis axis_;
  std::vector<uint64_t> packets_;
  std::vector<uint64_t> bytes_;
  std::map<Fate, std::vector<uint64_t>> drops_;
  std::vector<LatencyHistogram> round_trips_;
  std::vector<uint64_t> guests_;
};

void match_round_trips(tbb::enumerable_thread_specific<Traffic>& shares, std::vector<RoundTripMatcher>& matchers) {
  std::vector<Traffic*> filled;
  std::ranges::transform(shares, std::back_inserter(filled), [](Traffic& share) { return &share; });
  tbb::parallel_for(size_t{0}, kLots, [&](size_t lot) {
    std::vector<Crossing> crossings;
    for (Traffic* share : filled) {
      crossings.insert(crossings.end(), share->unmatched[lot].begin(), share->unmatched[lot].end());
      share->unmatched[lot].clear();
    }
    std::ranges::sort(crossings, {},
                      [](const Crossing& each) { return std::tuple(each.sent, each.source, each.one_way); });
    Traffic& share = shares.local();
    for (const Crossing& crossing : crossings) {
      if (const auto round_trip = matchers[lot].match(crossing)) {
        share.add_round_trip(crossing.sent, *round_trip);
      }
    }
  });
}

}  // namespace

Json traffic_figures(const records::SavedRun& run) {
  tbb::enumerable_thread_specific<Traffic> shares([&] { return Traffic(run); });
  std::vector<RoundTripMatcher> matchers(kLots);
  size_t waiting = 0;
  records::for_each_unsorted_batch(run, {}, [&](const std::vector<std::span<const ShownPacket>>& parts) {
    tbb::parallel_for(size_t{0}, parts.size(), [&](size_t part) {
      Traffic& share = shares.local();
      for (const ShownPacket& packet : parts[part]) {
        share.add(packet);
      }
    });
    for (const std::span<const ShownPacket> part : parts) {
      waiting += part.size();
    }
    if (waiting >= kPacketsWorthMatching) {
      match_round_trips(shares, matchers);
      waiting = 0;
    }
  });
  match_round_trips(shares, matchers);
  Traffic all(run);
  shares.combine_each([&](const Traffic& share) { all.merge(share); });
  return all.to_json();
}

}  // namespace simclock::report
