// replay-records DIR: records a finished run's packets again, one worker's at a time, and prints what that costs in
// time and in each column. So an encoding can be tried on real traffic without running the experiment again.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "records/analysis/saved_run.h"
#include "records/recorder.h"

namespace simclock::records {
namespace {

constexpr std::array<std::string_view, kUsage> kColumnNames = {
    "directory",     "hashes",     "runs",        "flow low",   "flow high",   "new flows", "outcomes",
    "sizes",         "gap low",    "gap mid",     "gap high",   "latencies",   "mishaps",   "skeleton slots",
    "new skeletons", "surprises",  "ids",         "sequences",  "acks",        "windows",   "clocks",
    "echoes",        "checksums",  "tails",       "outputs",    "output text", "grants",    "port numbers",
    "port packets",  "port bytes", "port queues", "port drops", "files",       "users"};
constexpr int64_t kIntervalsInSegment = 2;

struct Costs {
  uint64_t packets = 0;
  uint64_t bytes = 0;
  std::array<uint64_t, kColumnCount> column_bytes{};
  Duration recording{};
  Duration packing{};
};

class Replay final : public RecordVisitor {
 public:
  Replay(const SavedRun& run, TapeReader& tape, Costs& costs)
      : tape_(tape), recorder_(run.scenario, tape.info().guests, kStart), costs_(costs) {
    for (const GuestId guest : tape.info().guests) {
      locals_.emplace(guest, locals_.size());
    }
  }

  void run() {
    for (int64_t interval = tape_.next_interval(); interval != kNoInterval; interval = tape_.next_interval()) {
      tape_.read(0, interval + 1, *this);
      record_interval(interval);
      if ((interval + 1) % kIntervalsInSegment == 0) {
        cut(start_of(interval + 1));
      }
    }
    cut(kNever);
  }

  void packets(GuestId destination, int64_t /*interval*/, std::span<const TracedPacket> packets) override {
    for (const TracedPacket& packet : packets) {
      Pending& pending = pending_.emplace_back(Pending{locals_.at(destination), packet});
      std::ranges::copy(packet.bytes.first(std::min(packet.bytes.size(), pending.headers.size())),
                        pending.headers.begin());
    }
  }

 private:
  struct Pending {
    uint32_t local;
    PacketEvent event;
    std::array<uint8_t, 80> headers{};
  };

  void record_interval(int64_t interval) {
    // A worker meets its guests' packets interleaved.
    std::ranges::stable_sort(pending_, {}, [](const Pending& each) { return each.event.arrival; });
    const WallTime start = WallClock::now();
    for (const auto& [local, event, headers] : pending_) {
      std::ranges::copy(headers, packet_.begin());
      const ByteView bytes = ByteView(packet_).first(event.size);
      recorder_.sent(local, event.sent, event.source);
      recorder_.packet(local,
                       {event.source, event.fate, event.sent, event.arrival, event.delivered, event.dropped_at, bytes});
    }
    recorder_.close_interval(start_of(interval));
    costs_.recording += WallClock::now() - start;
    costs_.packets += pending_.size();
    pending_.clear();
  }

  void cut(Instant until) {
    const WallTime start = WallClock::now();
    const Segment segment = recorder_.take_segment(until);
    costs_.packing += WallClock::now() - start;
    costs_.bytes += segment.file.size();
    const SegmentFile file(segment.file);
    for (size_t column = 0; column < kColumnCount; ++column) {
      costs_.column_bytes[column] += file.stored_size(static_cast<Column>(column));
    }
  }

  TapeReader& tape_;
  Recorder recorder_;
  Costs& costs_;
  std::map<GuestId, uint32_t> locals_;
  std::vector<Pending> pending_;
  Bytes packet_ = Bytes(1 << 16);  // Zeros stand in for the payload.
};

void measure(const SavedRun& run) {
  Costs costs;
  const TapeDeck deck = run.open_tapes({.packets = true, .packet_bytes = true});
  for (TapeReader* tape : deck.tapes()) {
    Replay(run, *tape, costs).run();
  }
  const auto each = [&](auto total) { return static_cast<double>(total) / static_cast<double>(costs.packets); };
  for (size_t column = 0; column < kColumnCount; ++column) {
    if (each(costs.column_bytes[column]) >= 0.005) {
      fmt::print("{:16}{:6.2f}\n", column < kUsage ? kColumnNames[column] : guest::Usage::kNames[column - kUsage],
                 each(costs.column_bytes[column]));
    }
  }
  fmt::print("{} packets, each {:.2f} bytes, {:.0f} ns to record and {:.0f} ns to pack\n", costs.packets,
             each(costs.bytes), each(costs.recording.count()), each(costs.packing.count()));
}

}  // namespace
}  // namespace simclock::records

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: replay-records DIR\n");
    return 2;
  }
  simclock::records::measure(simclock::records::SavedRun(argv[1]));
}
