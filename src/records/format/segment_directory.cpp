#include "records/format/segment_directory.h"

#include <utility>

#include "base/hash.h"

namespace simclock::records {
namespace {

void write_instants(const std::vector<Instant>& instants, int64_t interval, ColumnWriter& out) {
  out.number(instants.size());
  Instant previous = start_of(interval + 1);
  for (const Instant instant : instants) {
    out.signed_number((instant - std::exchange(previous, instant)).count());
  }
}

std::vector<Instant> read_instants(uint64_t most, int64_t interval, ColumnReader& in) {
  std::vector<Instant> instants;
  Instant previous = start_of(interval + 1);
  for (uint64_t left = in.number_below(most + 1); left > 0; --left) {
    previous = instants.emplace_back(checked_instant(previous, in.signed_number()));
  }
  return instants;
}

void write_packet_figures(const Block& block, int64_t interval, ColumnWriter& out) {
  out.number(block.dropped);
  if (block.dropped > 0) {
    write_instants(block.late_drops, interval, out);
  }
  if (block.dropped == block.count) {
    return;
  }
  out.signed_number(block.least_lateness.count());
  out.signed_number(block.most_lateness.count());
  write_instants(block.overhang, interval, out);
}

void read_packet_figures(Block& block, int64_t interval, ColumnReader& in) {
  block.dropped = in.number();
  require(block.dropped <= block.count, "a block drops more packets than it has");
  if (block.dropped > 0 && block.version >= kVersionWithTimedDrops) {
    block.late_drops = read_instants(block.dropped, interval, in);
  }
  if (block.dropped == block.count) {
    return;
  }
  block.least_lateness = Duration{in.signed_number()};
  block.most_lateness = Duration{in.signed_number()};
  block.overhang = read_instants(block.count - block.dropped, interval, in);
}

void write_section(const Section& section, ColumnWriter& out, ColumnWriter& hashes) {
  out.number(section.interval);
  for (const uint64_t count : {section.packet_runs, section.outputs, section.grants, section.port_samples,
                               section.file_steps, section.usages, section.blocks.size()}) {
    out.number(count);
  }
  uint32_t previous = 0;
  for (const Block& block : section.blocks) {
    out.number((block.local - std::exchange(previous, block.local)) * kStreamCount + static_cast<size_t>(block.stream));
    out.number(block.count);
    hashes.fixed(block.hash);
    if (block.stream == Stream::kPackets) {
      hashes.fixed(block.bytes_hash);
      hashes.fixed(block.packet_sum);
      out.signed_number(block.more_kept);
      out.number(block.kept_and_lost);
      out.number(block.withheld);
      write_packet_figures(block, section.interval, out);
    }
  }
}

Section read_section(uint32_t version, size_t guests, ColumnReader& in, ColumnReader& hashes) {
  Section section{.interval = static_cast<int64_t>(in.number_below(kNoInterval + 1))};
  for (uint64_t* count :
       {&section.packet_runs, &section.outputs, &section.grants, &section.port_samples, &section.file_steps}) {
    *count = in.number();
  }
  section.usages = version >= kVersionWithUsage ? in.number() : 0;
  uint32_t local = 0;
  for (uint64_t left = in.number(); left > 0; --left) {
    const uint64_t step = in.number_below((guests - local) * kStreamCount);
    local += step / kStreamCount;
    Block& block = section.blocks.emplace_back(Block{.local = local,
                                                     .stream = static_cast<Stream>(step % kStreamCount),
                                                     .count = in.number(),
                                                     .hash = hashes.fixed<uint64_t>()});
    if (block.stream == Stream::kPackets) {
      block.bytes_hash = hashes.fixed<uint64_t>();
      block.packet_sum = version >= kVersionWithPacketSums ? hashes.fixed<uint64_t>() : 0;
      if (version >= kVersionWithTurns) {
        block.more_kept = in.signed_number();
        block.kept_and_lost = in.number();
      }
      block.withheld = version >= kVersionWithFinalFates ? in.number() : 0;
      block.version = version;
      read_packet_figures(block, section.interval, in);
    }
  }
  return section;
}

}  // namespace

std::string_view name_of(Stream stream) {
  static constexpr std::array<std::string_view, kStreamCount> kNames = {"received packets", "sent packets", "stdout",
                                                                        "stderr"};
  return kNames.at(static_cast<size_t>(stream));
}

uint64_t Block::fingerprint(int64_t interval) const {
  const std::array<uint64_t, 5> words = {static_cast<uint64_t>(interval), static_cast<uint64_t>(stream), count, hash,
                                         bytes_hash};
  return hash64(bytes_of(words));
}

void write_directory(const SegmentDirectory& directory, ColumnWriters& columns) {
  ColumnWriter& out = columns[kDirectory];
  out.number(directory.guests.size());
  int64_t previous = 0;
  for (const GuestId guest : directory.guests) {
    out.signed_number(guest - std::exchange(previous, guest));
  }
  out.number(to_ns(directory.run_end));
  out.number(directory.window.count());
  out.number(directory.payloads ? 1 : 0);
  out.number(directory.unresolved.size());
  for (const auto& [interval, packets] : directory.unresolved) {
    out.number(interval);
    out.signed_number(packets);
  }
  out.number(directory.sections.size());
  for (const Section& section : directory.sections) {
    write_section(section, out, columns[kHashes]);
  }
}

SegmentDirectory read_directory(SegmentFile& file) {
  ColumnReader in = file.unpack(kDirectory);
  ColumnReader hashes = file.unpack(kHashes);
  SegmentDirectory directory{.version = file.header().version};
  GuestId guest = 0;
  for (uint64_t left = in.number(); left > 0; --left) {
    guest += static_cast<GuestId>(in.signed_number());
    directory.guests.push_back(guest);
  }
  directory.run_end = checked_instant(kStart, in.number());
  directory.window = Duration{in.number_below(kForever.count())};
  directory.payloads = in.number() != 0;
  for (uint64_t left = in.number(); left > 0; --left) {
    const auto interval = static_cast<int64_t>(in.number_below(kNoInterval));
    directory.unresolved[interval] = in.signed_number();
  }
  int64_t earliest = interval_of(file.header().from);
  for (uint64_t left = in.number(); left > 0; --left) {
    const int64_t interval =
        directory.sections.emplace_back(read_section(file.header().version, directory.guests.size(), in, hashes))
            .interval;
    require(interval >= earliest && (interval < interval_of(file.header().until) || interval == kNoInterval),
            "a segment's intervals are out of order");
    earliest = interval + 1;
  }
  require(file.header().first_interval == (directory.sections.empty() ? kNoInterval : directory.sections[0].interval),
          "a segment's header and directory disagree");
  return directory;
}

}  // namespace simclock::records
