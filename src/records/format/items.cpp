#include "records/format/items.h"
#include "records/format/interval.h"
#include "records/format/segment_file.h"

#include <utility>

namespace simclock::records {

void ItemCoder::write(const Output& output, ColumnWriters& columns) {
  ColumnWriter& out = columns[kOutputs];
  out.number(output.local);
  out.number(static_cast<uint8_t>(output.stream));
  out.signed_number((output.at - std::exchange(last_output_, output.at)).count());
  out.number(output.text.size());
  columns[kOutputText].raw(output.text);
}

Output ItemCoder::read_output(size_t guests, ColumnReaders& columns) {
  constexpr uint64_t kStreams = static_cast<uint64_t>(guest::OutputStream::kNotes) + 1;
  ColumnReader& in = columns[kOutputs];
  const Output output{.local = static_cast<uint32_t>(in.number_below(guests)),
                      .stream = static_cast<guest::OutputStream>(in.number_below(kStreams)),
                      .at = checked_instant(last_output_, in.signed_number()),
                      .text = columns[kOutputText].raw(in.number())};
  last_output_ = output.at;
  return output;
}

void ItemCoder::write(const Grant& grant, ColumnWriters& columns) {
  ColumnWriter& out = columns[kGrants];
  out.number(grant.local);
  out.signed_number((grant.horizon - std::exchange(last_horizon_, grant.horizon)).count());
  out.signed_number((grant.latest_read - grant.horizon).count());
}

Grant ItemCoder::read_grant(size_t guests, ColumnReaders& columns) {
  ColumnReader& in = columns[kGrants];
  Grant grant{.local = static_cast<uint32_t>(in.number_below(guests))};
  grant.horizon = last_horizon_ = checked_instant(last_horizon_, in.signed_number());
  grant.latest_read = checked_instant(grant.horizon, in.signed_number());
  return grant;
}

void ItemCoder::write(const PortSample& sample, ColumnWriters& columns) {
  columns[kPortNumbers].signed_number(static_cast<int32_t>(sample.port - std::exchange(last_port_, sample.port)));
  columns[kPortNumbers].signed_number(sample.shift);
  columns[kPortPackets].number(sample.packets);
  columns[kPortBytes].number(sample.bytes);
  columns[kPortQueues].number(sample.peak_queue_bytes);
  columns[kPortDrops].number(sample.drops);
  columns[kPortQueues].number(sample.intervals_waited);
  columns[kPortDrops].signed_number(sample.drop_time.count());
  columns[kPortQueues].number(sample.peak_wait.count());
}

PortSample ItemCoder::read_port_sample(uint32_t version, ColumnReaders& columns) {
  last_port_ += static_cast<uint32_t>(columns[kPortNumbers].signed_number());
  const int64_t shift = version >= kVersionWithTurns ? columns[kPortNumbers].signed_number() : 0;
  require(-kNoInterval < shift && shift < kNoInterval, "a sample is of an impossible time");
  PortSample sample{.port = last_port_,
                    .packets = static_cast<uint32_t>(columns[kPortPackets].number()),
                    .drops = static_cast<uint32_t>(columns[kPortDrops].number()),
                    .peak_queue_bytes = static_cast<uint32_t>(columns[kPortQueues].number()),
                    .bytes = columns[kPortBytes].number(),
                    .shift = shift};
  if (version >= kVersionWithTimedDrops) {
    sample.intervals_waited = static_cast<int64_t>(columns[kPortQueues].number_below(kNoInterval));
    sample.drop_time = Duration{columns[kPortDrops].signed_number()};
  }
  if (version >= kVersionWithPeakWaits) {
    sample.peak_wait = Duration{columns[kPortQueues].number_below(kNever.time_since_epoch().count())};
  }
  return sample;
}

// The bits above a guest's number say which of its disks a sample is of. Before version 10 they are all 0.
constexpr int kBitsOfUser = 24;

void ItemCoder::write(const UsageSample& sample, ColumnWriters& columns) {
  const uint32_t user = sample.local | (sample.disk ? *sample.disk + 1U : 0U) << kBitsOfUser;
  columns[kUsers].signed_number(static_cast<int32_t>(user - std::exchange(last_user_, user)));
  for (size_t column = kUsage; const int64_t figure : sample.figures) {
    columns[column++].signed_number(figure);
  }
}

UsageSample ItemCoder::read_usage(size_t guests, ColumnReaders& columns) {
  last_user_ += static_cast<uint32_t>(columns[kUsers].signed_number());
  const uint32_t disk = last_user_ >> kBitsOfUser;
  UsageSample sample{.local = last_user_ - (disk << kBitsOfUser)};
  require(sample.local < guests, "a number is out of range");
  if (disk > 0) {
    sample.disk = disk - 1;
  }
  for (size_t column = kUsage; int64_t & figure : sample.figures) {
    figure = columns[column++].signed_number();
  }
  return sample;
}

void ItemCoder::write(const FileStep& step, ColumnWriters& columns) {
  ColumnWriter& out = columns[kFiles];
  out.number(step.local);
  out.number(static_cast<uint8_t>(step.kind));
  out.number(step.number);
  out.counted(step.bytes);
}

FileStep ItemCoder::read_file_step(size_t guests, ColumnReaders& columns) {
  constexpr uint64_t kKinds = static_cast<uint64_t>(FileStep::Kind::kOnHosts) + 1;
  ColumnReader& in = columns[kFiles];
  return {.local = static_cast<uint32_t>(in.number_below(guests)),
          .kind = static_cast<FileStep::Kind>(in.number_below(kKinds)),
          .number = in.number(),
          .bytes = in.counted()};
}

}  // namespace simclock::records
