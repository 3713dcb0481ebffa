#include "records/analysis/diff.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <utility>

#include "base/content_id.h"
#include "records/analysis/log_lines.h"
#include "records/analysis/packet_order.h"
#include "records/analysis/text.h"
#include "records/store/guest_files.h"
#include "records/store/guest_output.h"
#include "records/store/tally.h"

namespace simclock::records {
namespace {

using scenario::TraceLevel;

struct Difference {
  Instant at;
  std::string heading;
  std::string in_a;
  std::string in_b;
};

// The first place where two sorted lists part: the item of each, or null for a list that has ended.
template <class T, class Equal>
std::optional<std::pair<const T*, const T*>> first_mismatch(const std::vector<T>& a, const std::vector<T>& b,
                                                            Equal equal) {
  const auto [in_a, in_b] = std::ranges::mismatch(a, b, equal);
  if (in_a == a.end() && in_b == b.end()) {
    return std::nullopt;
  }
  return std::pair(in_a == a.end() ? nullptr : &*in_a, in_b == b.end() ? nullptr : &*in_b);
}

template <class T>
Instant earlier_time(const T* a, const T* b) {
  return std::min(a != nullptr ? a->at : kNever, b != nullptr ? b->at : kNever);
}

struct KeptPacket : ShownPacket {
  Bytes kept;
};

std::vector<KeptPacket> packets_in(const SavedRun& run, const Filter& filter) {
  std::vector<KeptPacket> packets;
  for_each_packet_batch(run, {.filter = filter, .with_bytes = true}, [&](std::span<const ShownPacket> batch) {
    for (const ShownPacket& packet : batch) {
      packets.push_back({packet, Bytes(packet.bytes.begin(), packet.bytes.end())});
    }
  });
  return packets;
}

bool same_journey(const KeptPacket& a, const KeptPacket& b) {
  const bool known = a.fate != Fate::kInFlight && b.fate != Fate::kInFlight;
  return std::tie(a.sent, a.source, a.destination, a.size) == std::tie(b.sent, b.source, b.destination, b.size) &&
         (!known || std::tie(a.fate, a.arrival, a.delivered, a.dropped_at) ==
                        std::tie(b.fate, b.arrival, b.delivered, b.dropped_at));
}

bool same_journey_and_fate(const KeptPacket& a, const KeptPacket& b) { return a.fate == b.fate && same_journey(a, b); }

bool are_traced(const SavedRun& a, const SavedRun& b) {
  return a.scenario.trace != TraceLevel::kOff && b.scenario.trace != TraceLevel::kOff;
}

Filter sendings_recorded_in(const SavedRun& a, const SavedRun& b, int64_t interval) {
  const int64_t lag = std::max(a.manifest.lag, b.manifest.lag);
  return {.from = start_of(std::max<int64_t>(interval - lag, 0)), .until = start_of(interval + 1)};
}

struct BlockDifference {
  int64_t interval = 0;
  GuestId guest = 0;
  Stream stream = Stream::kPackets;
  int64_t since = interval;  // Packets may differ from here on.
  bool is_sure = true;       // Otherwise one run may only have yet to record what the other has.
};

// One run may record a packet an interval or more before the other does. Once both have as many, they must be the same.
class PacketBalances {
 public:
  // False if the guest's packets are sure to differ.
  bool add(GuestId guest, int64_t interval, const Block& in_a, const Block& in_b) {
    Balance& balance = open_.try_emplace(guest, Balance{interval}).first->second;
    balance.count += in_a.count - in_b.count;
    balance.sum += in_a.packet_sum - in_b.packet_sum;
    return balance.count != 0 || (balance.sum == 0 && open_.erase(guest) > 0);
  }

  [[nodiscard]] std::optional<BlockDifference> oldest_doubt(int64_t interval) const {
    const auto oldest = std::ranges::min_element(open_, {}, [](const auto& each) { return each.second.since; });
    if (oldest == open_.end()) {
      return std::nullopt;
    }
    return BlockDifference{interval, oldest->first, Stream::kPackets, oldest->second.since, false};
  }

 private:
  struct Balance {
    int64_t since = 0;
    uint64_t count = 0;
    uint64_t sum = 0;
  };
  std::map<GuestId, Balance> open_;
};

// Before version 5, a packet that a pause cost its guest was hashed as dropped if that was known when it came. So
// blocks whose hashes differ may hold the same packets with the same fates, which only a trace can show.
bool differ_only_in_foresight(const SavedRun& a, const SavedRun& b, const BlockDifference& place, const Block& in_a,
                              const Block& in_b) {
  if (in_a.dropped == in_b.dropped || in_a.count != in_b.count || in_a.bytes_hash != in_b.bytes_hash ||
      !are_traced(a, b)) {
    return false;
  }
  const auto packets_of = [&](const SavedRun& run) {
    auto packets = packets_in(run, sendings_recorded_in(a, b, place.interval));
    std::erase_if(packets, [&](const KeptPacket& packet) {
      return packet.destination != place.guest || packet.recorded_in != place.interval;
    });
    return packets;
  };
  const auto packets_a = packets_of(a);
  return packets_a.size() == in_a.count && std::ranges::equal(packets_a, packets_of(b), same_journey_and_fate);
}

std::optional<BlockDifference> first_different_block(const SavedRun& a, const SavedRun& b, int64_t end) {
  struct Pairs final : RecordVisitor {
    void block(GuestId guest, int64_t /*interval*/, const Block& block) override {
      blocks[{guest, block.stream}][side] = block;
    }
    size_t side = 0;
    std::map<std::pair<GuestId, Stream>, std::array<std::optional<Block>, 2>> blocks;
  } pairs;
  const std::array decks = {a.open_tapes({}), b.open_tapes({})};
  const auto next = [&] { return std::min(next_interval(decks[0]), next_interval(decks[1])); };
  const bool have_sums = std::min(a.segment_version(), b.segment_version()) >= kVersionWithPacketSums;
  PacketBalances balances;
  int64_t last = 0;
  for (int64_t interval = next(); interval < end; last = std::exchange(interval, next())) {
    for (pairs.side = 0; pairs.side < decks.size(); ++pairs.side) {
      for (TapeReader* tape : decks[pairs.side].tapes()) {
        tape->read(0, interval + 1, pairs);
      }
    }
    // An empty block only counts kept packets, whose fates find_other_fate compares, but in old records with no trace.
    const auto fingerprint = [&](const std::optional<Block>& block) {
      return block && (block->count > 0 || (block->version < kVersionWithFinalFates && !are_traced(a, b)))
                 ? block->fingerprint(interval)
                 : 0;
    };
    for (const auto& [owner, blocks] : std::exchange(pairs.blocks, {})) {
      const auto& [in_a, in_b] = blocks;
      BlockDifference place{interval, owner.first, owner.second};
      if (have_sums && place.stream == Stream::kPackets
              ? !balances.add(place.guest, interval, in_a.value_or(Block{}), in_b.value_or(Block{}))
              : fingerprint(in_a) != fingerprint(in_b) &&
                    !(in_a && in_b && differ_only_in_foresight(a, b, place, *in_a, *in_b))) {
        place.since = balances.oldest_doubt(interval).value_or(place).since;
        return place;
      }
    }
  }
  return balances.oldest_doubt(last);
}

// One run may have kept payloads and the other not.
std::optional<size_t> first_different_byte(const KeptPacket& a, const KeptPacket& b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a.kept, b.kept);
  return in_a == a.kept.end() || in_b == b.kept.end() ? std::nullopt : std::optional<size_t>(in_a - a.kept.begin());
}

std::string describe(const SavedRun& run, const KeptPacket* packet) {
  if (packet == nullptr) {
    return "no more packets in this interval";
  }
  return fmt::format("sent {} s, {}:{} > {}:{}, {}, {} bytes, {}{}", seconds_text(packet->sent),
                     run.name_of(packet->source), packet->source_port, run.name_of(packet->destination),
                     packet->destination_port, protocol_name(packet->protocol), packet->size, name_of(packet->fate),
                     packet->fate == Fate::kDelivered ? " " + seconds_text(packet->delivered) + " s" : "");
}

std::optional<Difference> first_different_packet(const SavedRun& a, const SavedRun& b, int64_t interval) {
  if (!are_traced(a, b)) {
    return std::nullopt;
  }
  const Filter filter = sendings_recorded_in(a, b, interval);
  const auto packets_a = packets_in(a, filter);
  const auto packets_b = packets_in(b, filter);
  const auto found = first_mismatch(packets_a, packets_b, [](const KeptPacket& one, const KeptPacket& other) {
    return same_journey(one, other) && !first_different_byte(one, other);
  });
  if (!found) {
    return std::nullopt;
  }
  const auto [in_a, in_b] = *found;
  const bool bytes_only = in_a != nullptr && in_b != nullptr && same_journey(*in_a, *in_b);
  return Difference{earlier_time(in_a, in_b),
                    bytes_only
                        ? fmt::format("in a packet, from byte {}", first_different_byte(*in_a, *in_b).value_or(0))
                        : "in a packet",
                    describe(a, in_a), describe(b, in_b)};
}

struct LogLine {
  Instant at;
  GuestId guest = 0;
  guest::OutputStream stream = guest::OutputStream::kStdout;
  uint64_t number = 0;
  std::string text;

  bool operator==(const LogLine&) const = default;
};

std::vector<LogLine> lines_in(const SavedRun& run, int64_t interval) {
  std::vector<LogLine> lines;
  LogMerger merger(run, {.from = start_of(interval), .until = start_of(interval + 1)}, false,
                   [&](const LogLines& more) {
                     more.for_each([&](uint64_t number, std::string_view text) {
                       lines.push_back({more.at, more.guest, more.stream, number, std::string(text)});
                     });
                   });
  merger.read_all();
  std::ranges::sort(lines, {},
                    [](const LogLine& line) { return std::tie(line.at, line.guest, line.stream, line.number); });
  return lines;
}

std::string describe(const SavedRun& run, const LogLine* line) {
  return line == nullptr ? "no more output in this interval"
                         : fmt::format("{} s, {} {} line {}: {}", seconds_text(line->at), run.name_of(line->guest),
                                       name_of(line->stream), line->number, line->text);
}

std::optional<Difference> first_different_line(const SavedRun& a, const SavedRun& b, int64_t interval) {
  const auto lines_a = lines_in(a, interval);
  const auto lines_b = lines_in(b, interval);
  const auto found = first_mismatch(lines_a, lines_b, std::equal_to());
  if (!found) {
    return std::nullopt;
  }
  return Difference{earlier_time(found->first, found->second), "in a line of output", describe(a, found->first),
                    describe(b, found->second)};
}

std::string report(const SavedRun& a, const SavedRun& b, const std::string& heading, const std::string& in_a,
                   const std::string& in_b) {
  const size_t width = std::max(a.folder.native().size(), b.folder.native().size());
  return fmt::format("{}\n  {:<{}}  {}\n  {:<{}}  {}\n", heading, a.folder.string(), width, in_a, b.folder.string(),
                     width, in_b);
}

struct Receipts {
  std::vector<Totals> by_guest;
  std::vector<uint64_t> withheld;  // By guest. Empty before version 5.
  bool has_kept_any = false;       // While it was paused.
};

Receipts receipts_of(const SavedRun& run) {
  struct Counter final : RecordVisitor {
    explicit Counter(const SavedRun& run) : tallies(run.guest_count(), Tally(1)), limit(run.manifest.limit()) {}
    void block(GuestId guest, int64_t interval, const Block& block) override {
      tallies[guest].add(0, interval, block, limit);
      has_kept_any |= block.more_kept != 0 || block.kept_and_lost != 0;
      if (block.stream == Stream::kPackets && block.version >= kVersionWithFinalFates) {
        withheld.resize(tallies.size());
        withheld[guest] += block.withheld;
      }
    }
    std::vector<Tally> tallies;
    std::vector<uint64_t> withheld;
    Instant limit;
    bool has_kept_any = false;
  } counter(run);
  const TapeDeck deck = run.open_tapes({});
  for (TapeReader* tape : deck.tapes()) {
    tape->read(0, run.manifest.end_interval(), counter);
  }
  Receipts receipts{.withheld = std::move(counter.withheld), .has_kept_any = counter.has_kept_any};
  for (const Tally& tally : counter.tallies) {
    receipts.by_guest.push_back(tally.totals(run.manifest.has_ended()));
  }
  return receipts;
}

// A block counts a packet as delivered once it is due. A pause that never ends, or the run's end, may keep it from the
// guest after all.
std::optional<std::string> find_other_fate(const SavedRun& a, const SavedRun& b) {
  const Receipts of_a = receipts_of(a);
  const Receipts of_b = receipts_of(b);
  const auto counts = first_mismatch(of_a.by_guest, of_b.by_guest, [](const Totals& one, const Totals& other) {
    return one.delivered == other.delivered && one.dropped == other.dropped;
  });
  if ((counts || of_a.has_kept_any || of_b.has_kept_any) && are_traced(a, b)) {
    const Filter filter{.fates = {Fate::kGuestPaused, Fate::kInFlight}};
    const auto packets_a = packets_in(a, filter);
    const auto packets_b = packets_in(b, filter);
    if (const auto found = first_mismatch(packets_a, packets_b, same_journey_and_fate)) {
      const Instant at = earlier_time(found->first, found->second);
      const auto fate_in = [&](const SavedRun& run, const KeptPacket* packet) {
        return packet != nullptr && packet->at == at ? describe(run, packet) : "it is delivered";
      };
      return report(a, b, fmt::format("The runs part at {} s, in a packet's fate:", seconds_text(at)),
                    fate_in(a, found->first), fate_in(b, found->second));
    }
  }
  if (const auto [in_a, in_b] = std::ranges::mismatch(of_a.withheld, of_b.withheld);
      !counts && in_a != of_a.withheld.end() && in_b != of_b.withheld.end()) {
    return fmt::format("The runs differ in which packets {} lost to a pause. With a trace, diff can name one.\n",
                       a.name_of(in_a - of_a.withheld.begin()));
  }
  if (!counts) {
    return std::nullopt;
  }
  const auto text = [](const Totals* totals) {
    return fmt::format("{} delivered, {} dropped", totals->delivered, totals->dropped);
  };
  const GuestId guest = counts->first - of_a.by_guest.data();
  return report(a, b, fmt::format("The runs differ in the fates of packets for {}:", a.name_of(guest)),
                text(counts->first), text(counts->second));
}

// Nothing if the traces settle a doubt.
std::optional<std::string> explain(const SavedRun& a, const SavedRun& b, const BlockDifference& block) {
  std::optional<Difference> packet;
  for (int64_t interval = block.since; interval <= block.interval && !packet; ++interval) {
    packet = first_different_packet(a, b, interval);
  }
  const auto line = first_different_line(a, b, block.interval);
  if (const auto& first = packet && (!line || packet->at <= line->at) ? packet : line) {
    return report(a, b, fmt::format("The runs part at {} s, {}:", seconds_text(first->at), first->heading), first->in_a,
                  first->in_b);
  }
  if (!block.is_sure && are_traced(a, b) && a.manifest.end_interval() != b.manifest.end_interval()) {
    return std::nullopt;
  }
  const bool packets = block.stream == Stream::kPackets || block.stream == Stream::kSends;
  return fmt::format("The runs part between {} and {} s, in the {} of {}. {}\n", seconds_text(start_of(block.since)),
                     seconds_text(start_of(block.interval + 1)), name_of(block.stream), a.name_of(block.guest),
                     packets ? "With `trace: full`, diff can name the packet."
                             : "The lines are the same, but were written in other pieces.");
}

// A Shadow host's processes after the first print to files, such as curl.1001.stdout.
std::map<std::pair<GuestId, std::string>, ContentId> outputs_of_processes(const SavedRun& run) {
  static const RE2 kOfAProcess(R"([^/]*\.\d{4,}\.std(out|err))", RE2::Latin1);
  std::map<std::pair<GuestId, std::string>, ContentId> ids;
  replay_files(run.folder, run.manifest, run.guest_count(), [&](const LeftFile& file) {
    if (RE2::FullMatch(file.path, kOfAProcess)) {
      ids[{file.guest, file.path}] = file.id;
    }
  });
  return ids;
}

std::optional<std::string> find_other_process_output(const SavedRun& a, const SavedRun& b) {
  if (!a.manifest.complete || !b.manifest.complete) {
    return std::nullopt;
  }
  const auto in_a = outputs_of_processes(a);
  const auto in_b = outputs_of_processes(b);
  const auto [one, other] = std::ranges::mismatch(in_a, in_b);
  if (one == in_a.end() && other == in_b.end()) {
    return std::nullopt;
  }
  const bool is_of_a = other == in_b.end() || (one != in_a.end() && one->first < other->first);
  const auto& [guest, name] = (is_of_a ? one : other)->first;
  return fmt::format("The runs have the same packets, but differ in a process's output: guests/{}/files/{}\n",
                     a.name_of(guest), name);
}

}  // namespace

Comparison compare_runs(const SavedRun& a, const SavedRun& b) {
  const auto same_name = [](const scenario::Guest& one, const scenario::Guest& other) {
    return one.name == other.name;
  };
  if (const auto found = first_mismatch(a.scenario.guests, b.scenario.guests, same_name)) {
    const auto name = [](const scenario::Guest* guest) { return guest != nullptr ? guest->name : "no more guests"; };
    return {false, report(a, b, "The runs have different guests:", name(found->first), name(found->second))};
  }
  const int64_t end = std::min(a.manifest.end_interval(), b.manifest.end_interval());
  if (const auto block = first_different_block(a, b, end)) {
    if (auto difference = explain(a, b, *block)) {
      return {false, std::move(*difference)};
    }
  }
  if (a.manifest.end_interval() == b.manifest.end_interval()) {
    if (auto difference = find_other_fate(a, b)) {
      return {false, std::move(*difference)};
    }
    if (auto difference = find_other_process_output(a, b)) {
      return {false, std::move(*difference)};
    }
    return {true, "The runs have the same packets and output.\n"};
  }
  const auto extent = [](const SavedRun& run) {
    return fmt::format("{} {} s", run.manifest.complete ? "ends at" : "is saved until",
                       seconds_text(run.manifest.limit()));
  };
  return {false, report(a, b, "The runs are the same as far as both go:", extent(a), extent(b))};
}

}  // namespace simclock::records
