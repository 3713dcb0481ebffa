#include "report/traffic.h"

#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for.h>
#include <tsl/robin_map.h>

#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <nlohmann/json.hpp>
#include <utility>

#include "records/analysis/packet_order.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;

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
  uint64_t pair;       // The lower-numbered guest, and then the other.
  uint64_t departure;  // When it was sent, and then a bit that is set if the higher-numbered sent it.
  Duration one_way;

  [[nodiscard]] GuestId lower() const { return pair >> 32; }
  [[nodiscard]] Instant sent() const { return at_ns(static_cast<int64_t>(departure / 2)); }
  // Without branches, since no processor could predict them.
  bool operator<(const Crossing& other) const {
    __extension__ using Wide = unsigned __int128;
    return (Wide{pair} << 64 | departure) <
           (Wide{other.pair} << 64 | (other.departure + (one_way < other.one_way ? 1 : 0)));
  }
};

// A round trip is a packet's time in the network plus that of the last one going the other way between the same two
// guests. So it has queues in it, but not a program's thinking or a delayed acknowledgement.
// It is for the pairs in which one guest is the lower, since those fit in a core's cache.
class RoundTripMatcher {
 public:
  // In the order of sending.
  std::optional<Duration> match(const Crossing& packet) {
    Duration& other = unmatched_[static_cast<GuestId>(packet.pair)];
    const int way = packet.departure % 2 == 0 ? 1 : -1;
    if (other * way < 0ns) {
      return packet.one_way - std::exchange(other, 0ns) * way;
    }
    other = packet.one_way * way;
    return std::nullopt;
  }

 private:
  tsl::robin_pg_map<GuestId, Duration> unmatched_;  // By the higher guest, and negative if that sent it.
};

// Pairs of guests are dealt into this many lots, which are sorted and matched side by side.
constexpr size_t kLots = 1024;
constexpr size_t kPacketsWorthMatching = 50'000;

template <class Figures>
void add_each(Figures& sums, const Figures& more) {
  for (size_t at = 0; at < sums.size(); ++at) {
    sums[at] += more[at];
  }
}

// One thread's share of the figures.
class Traffic final : public records::RecordVisitor {
 public:
  Traffic(const records::SavedRun& run, const records::ShownFates& fates)
      : fates_(fates),
        saved_until_(run.manifest.saved_until),
        axis_(run.manifest.limit(), 1us),
        packets_(axis_.size()),
        bytes_(axis_.size()),
        round_trips_(axis_.size()),
        guests_(run.guest_count() * kGuestFigures) {}

  void packets(GuestId destination, int64_t interval, std::span<const records::TracedPacket> packets) override {
    uint64_t* const receiver = &guests_[destination * kGuestFigures];
    for (const records::TracedPacket& packet : packets) {
      if (packet.sent >= saved_until_) {
        continue;
      }
      uint64_t* const sender = &guests_[packet.source * kGuestFigures];
      ++sender[kPacketsOut];
      sender[kBytesOut] += packet.size;
      if (const Fate fate = fates_.of(packet, destination, interval); fate == Fate::kDelivered) {
        const size_t bin = axis_.bin_of(packet.delivered);
        ++packets_[bin];
        bytes_[bin] += packet.size;
        ++receiver[kPacketsIn];
        receiver[kBytesIn] += packet.size;
        const auto [lower, higher] = std::minmax(packet.source, destination);
        unmatched[lower % kLots].push_back(
            {uint64_t{lower} << 32 | higher,
             static_cast<uint64_t>(to_ns(packet.sent)) * 2 + (packet.source > destination ? 1 : 0),
             packet.delivered - packet.sent});
        ++unmatched_count;
      } else if (fate != Fate::kInFlight) {
        ++drops_by(fate)[axis_.bin_of(packet.sent)];
        ++sender[kLost];
      }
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
  size_t unmatched_count = 0;  // Only the sum over all shares means anything.

 private:
  enum GuestFigure : size_t { kPacketsOut, kBytesOut, kPacketsIn, kBytesIn, kLost, kGuestFigures };

  std::vector<uint64_t>& drops_by(Fate fate) { return drops_.try_emplace(fate, axis_.size()).first->second; }

  const records::ShownFates& fates_;
  Instant saved_until_;
  TimeAxis axis_;
  std::vector<uint64_t> packets_;
  std::vector<uint64_t> bytes_;
  std::map<Fate, std::vector<uint64_t>> drops_;
  std::vector<LatencyHistogram> round_trips_;
  std::vector<uint64_t> guests_;
};

using Shares = tbb::enumerable_thread_specific<Traffic>;

size_t count_unmatched(const Shares& shares) {
  return std::transform_reduce(shares.begin(), shares.end(), size_t{0}, std::plus{},
                               std::mem_fn(&Traffic::unmatched_count));
}

void match_round_trips(Shares& shares, std::vector<RoundTripMatcher>& matchers, Instant sent_before) {
  std::vector<Traffic*> filled;
  std::ranges::transform(shares, std::back_inserter(filled), [](Traffic& share) { return &share; });
  tbb::parallel_for(tbb::blocked_range<size_t>(0, kLots), [&](const auto& lots) {
    Traffic& own = shares.local();
    std::vector<Crossing> crossings;
    for (size_t lot = lots.begin(); lot < lots.end(); ++lot, crossings.clear()) {
      for (Traffic* share : filled) {
        std::vector<Crossing>& its = share->unmatched[lot];
        const auto due = std::partition(its.rbegin(), its.rend(), [&](const Crossing& each) {
                           return each.sent() < sent_before;
                         }).base();
        crossings.insert(crossings.end(), due, its.end());
        its.erase(due, its.end());
      }
      own.unmatched_count -= crossings.size();
      boost::sort::pdqsort_branchless(crossings.begin(), crossings.end());
      for (const Crossing& crossing : crossings) {
        if (const auto round_trip = matchers[crossing.lower()].match(crossing)) {
          own.add_round_trip(crossing.sent(), *round_trip);
        }
      }
    }
  });
}

}  // namespace

Json traffic_figures(const records::SavedRun& run) {
  const records::ShownFates fates(run);
  Shares shares([&] { return Traffic(run, fates); });
  std::vector<RoundTripMatcher> matchers(run.guest_count());
  size_t left_over = 0;
  const auto match_if_worth_it = [&](int64_t whole_before) {
    if (whole_before == records::kNoInterval ||
        count_unmatched(shares) >= left_over + left_over / 4 + kPacketsWorthMatching) {
      match_round_trips(shares, matchers, records::start_of(whole_before));
      left_over = count_unmatched(shares);
    }
  };
  records::read_in_step(
      run, run.open_tapes({.packets = true}), {}, [&](size_t) -> Traffic& { return shares.local(); },
      match_if_worth_it);
  Traffic all(run, fates);
  shares.combine_each([&](const Traffic& share) { all.merge(share); });
  return all.to_json();
}

}  // namespace simclock::report
