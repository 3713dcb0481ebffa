#include "records/store/tape_reader.h"

#include <fmt/format.h>

#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

bool is_wanted(Column column, const ToDecode& wanted) {
  return (wanted.packets && column >= kRuns && column <= kMishaps) ||
         (wanted.packet_bytes && column >= kSkeletonSlots && column <= kTails) ||
         (wanted.outputs && column >= kOutputs && column <= kOutputText) || (wanted.grants && column == kGrants) ||
         (wanted.ports && column >= kPortNumbers && column <= kPortDrops) || (wanted.usage && column >= kUsers);
}

}  // namespace

TapeReader::TapeReader(std::filesystem::path path, size_t guests_in_run, ToDecode wanted)
    : path_(std::move(path)), guests_in_run_(guests_in_run), wanted_(wanted) {}

void TapeReader::extend(const TapeInfo& info, const Share& share) {
  info_ = info;
  share_ = share;
}

template <class Action>
auto TapeReader::naming_the_tape(Action action) {
  try {
    return action();
  } catch (const DamagedRecords& error) {
    throw DamagedRecords(fmt::format("{}, near byte {}: {}", path_.string(), next_offset_, error.what()));
  }
}

void TapeReader::seek(int64_t interval) {
  naming_the_tape([&] {
    const TapeFile tape(path_);
    for (uint64_t offset = 0; offset < info_.bytes;) {
      const SegmentHeader header = tape.header_at(offset);
      if (interval_of(header.from) >= interval) {
        break;
      }
      // Earlier segments can hold the start of this one's first interval, but nothing later.
      if (header.first_interval < interval && (header.fresh != 0 || !wanted_.packets)) {
        next_offset_ = offset;
      }
      offset += header.size;
    }
  });
}

int64_t TapeReader::next_interval() {
  return naming_the_tape([&] { return find_next_interval(); });
}

void TapeReader::read(int64_t first, int64_t end, RecordVisitor& visitor) {
  naming_the_tape([&] {
    for (int64_t interval = find_next_interval(); interval < end; interval = find_next_interval()) {
      read_section(interval, interval >= first, visitor);
    }
  });
}

int64_t TapeReader::find_next_interval() {
  while (!segment_ || segment_->next_section == segment_->directory.sections.size()) {
    segment_.reset();
    if (next_offset_ >= info_.bytes) {
      return kNoInterval;
    }
    open_next_segment();
  }
  const int64_t interval = segment_->directory.sections[segment_->next_section].interval;
  return interval != kNoInterval ? interval : interval_of_open_section();
}

int64_t TapeReader::interval_of_open_section() const {
  const TapeFile tape(path_);
  for (uint64_t offset = next_offset_; offset < info_.bytes;) {
    const SegmentHeader header = tape.header_at(offset);
    if (header.first_interval != kNoInterval) {
      return header.first_interval;
    }
    offset += header.size;
  }
  return kNoInterval;
}

void TapeReader::open_next_segment() {
  auto segment = std::make_unique<OpenSegment>();
  TapeFile(path_).read_segment(next_offset_, segment->bytes);
  SegmentFile& file = segment->file.emplace(segment->bytes);
  const SegmentHeader& header = file.header();
  if (last_header_) {
    require_succession(*last_header_, header);
  }
  segment->directory = read_directory(file);
  require(segment->directory.guests == info_.guests &&
              (next_offset_ > 0 || (header.sequence == 0 && header.from == info_.from)) &&
              (next_offset_ + header.size < info_.bytes || header.until == info_.until),
          "a segment is missing, or the manifest is wrong");
  for (size_t column = 0; column < kColumnCount; ++column) {
    if (is_wanted(static_cast<Column>(column), wanted_)) {
      segment->columns[column] = file.unpack(static_cast<Column>(column));
    }
  }
  if (wanted_.packets && header.fresh != 0) {
    packets_ = std::make_unique<PacketDecoder>(segment->directory, guests_in_run_, wanted_.packet_bytes);
  }
  require(packets_ || !wanted_.packets, "a tape does not start with a fresh segment");
  last_header_ = header;
  next_offset_ += header.size;
  segment_ = std::move(segment);
}

void TapeReader::read_section(int64_t interval, bool shown, RecordVisitor& visitor) {
  const Section& section = segment_->directory.sections[segment_->next_section++];
  ColumnReaders& columns = segment_->columns;
  ItemCoder& items = segment_->items;
  const std::vector<GuestId>& guests = info_.guests;
  const auto shows = [&](uint32_t local) {
    return shown && interval >= share_.first_intervals[local] && interval < share_.end_interval;
  };

  for (uint64_t i = 0; wanted_.packets && i < section.packet_runs; ++i) {
    if (const auto run = packets_->read(columns); shows(run.local)) {
      visitor.packets(guests[run.local], interval, run.packets);
    }
  }
  for (uint64_t i = 0; wanted_.outputs && i < section.outputs; ++i) {
    if (const Output output = items.read_output(guests.size(), columns); shows(output.local)) {
      output.stream == guest::OutputStream::kNotes ? visitor.note(guests[output.local], output.at, as_text(output.text))
                                                   : visitor.output(guests[output.local], interval, output);
    }
  }
  for (uint64_t i = 0; wanted_.grants && i < section.grants; ++i) {
    if (const Grant grant = items.read_grant(guests.size(), columns); shows(grant.local)) {
      visitor.grant(guests[grant.local], grant);
    }
  }
  const bool shows_ports = shown && interval >= share_.first_port_interval && interval < share_.end_port_interval;
  for (uint64_t i = 0; wanted_.ports && i < section.port_samples; ++i) {
    if (const PortSample sample = items.read_port_sample(last_header_->version, columns); shows_ports) {
      visitor.port(interval, sample);
    }
  }
  for (uint64_t i = 0; wanted_.usage && i < section.usages; ++i) {
    if (const UsageSample sample = items.read_usage(guests.size(), columns); shows(sample.local)) {
      sample.disk ? visitor.disk_usage(guests[sample.local], *sample.disk, sample.figures)
                  : visitor.usage(guests[sample.local], interval, sample.figures);
    }
  }
  for (const Block& block : section.blocks) {
    if (shows(block.local)) {
      visitor.block(guests[block.local], interval, block);
    }
  }
}

}  // namespace simclock::records
