#include "records/analysis/exports.h"

#include <fmt/compile.h>
#include <tbb/parallel_for.h>
#include <tbb/parallel_pipeline.h>

#include <limits>
#include <utility>

#include "base/error.h"
#include "network/port_id.h"
#include "records/analysis/journeys.h"
#include "records/analysis/packet_order.h"
#include "records/analysis/port_samples.h"
#include "records/analysis/text.h"

namespace simclock::records {
namespace {

using scenario::TraceLevel;
using Text = fmt::memory_buffer;

// Formats rows on all cores, and writes them in order.
template <class Row, class Format>
void write_rows(std::span<const Row> rows, ByteSink& out, Format format) {
  constexpr size_t kRowsInPiece = 2048;
  constexpr size_t kPiecesAtOnce = 64;
  const auto cut = [&](tbb::flow_control& flow) {
    if (rows.empty()) {
      flow.stop();
    }
    const auto piece = rows.first(std::min(rows.size(), kRowsInPiece));
    rows = rows.subspan(piece.size());
    return piece;
  };
  const auto format_piece = [&](std::span<const Row> piece) {
    Text text;
    for (const Row& row : piece) {
      format(row, text);
    }
    return text;
  };
  const auto write = [&](const Text& text) { out.write(as_view({text.data(), text.size()})); };
  tbb::parallel_pipeline(kPiecesAtOnce,
                         tbb::make_filter<void, std::span<const Row>>(tbb::filter_mode::serial_in_order, cut) &
                             tbb::make_filter<std::span<const Row>, Text>(tbb::filter_mode::parallel, format_piece) &
                             tbb::make_filter<Text, void>(tbb::filter_mode::serial_in_order, write));
}

// Reads the tapes an interval at a time, and hands over the rows that their collectors found, in the order of `less`.
template <class Collector, class Less, class Take>
void for_each_row_batch(const SavedRun& run, const Filter& filter, ToDecode wanted, Less less, Take take) {
  const TapeDeck deck = run.open_tapes(wanted, filter.from, filter.guests);
  std::vector<Collector> collectors(deck.tapes().size());
  const int64_t end = std::min(run.manifest.end_interval(), filter.end_interval());
  for (int64_t interval = next_interval(deck); interval < end; interval = next_interval(deck)) {
    tbb::parallel_for(size_t{0}, collectors.size(), [&](size_t tape) {
      deck.tapes()[tape]->read(interval_of(filter.from), interval + 1, collectors[tape]);
    });
    decltype(Collector::rows) rows;
    for (Collector& collector : collectors) {
      rows.insert(rows.end(), collector.rows.begin(), collector.rows.end());
      collector.rows.clear();
    }
    std::stable_sort(rows.begin(), rows.end(), less);
    take(interval, std::span(std::as_const(rows)));
  }
}

std::vector<std::string> guest_fields(const SavedRun& run) {
  std::vector<std::string> fields;
  for (const auto& guest : run.scenario.guests) {
    fields.push_back(csv_field(guest.name));
  }
  return fields;
}

bool was_dropped_by_a_link(const ShownPacket& packet) {
  return packet.fate == Fate::kQueueFull || packet.fate == Fate::kLoss || packet.fate == Fate::kLinkDown ||
         packet.fate == Fate::kTtlExpired || packet.fate == Fate::kSenderOff;
}

std::string name_of_port(const scenario::Scenario& scenario, network::PortId port) {
  const network::PortNumbering ports(scenario);
  require(port < ports.count(), "a packet was dropped at a port that the network does not have");
  return csv_field(ports.far_name(port ^ 1) + ">" + ports.far_name(port));
}

void add_ends_and_fate(const ShownPacket& packet, const std::vector<std::string>& names, Text& text) {
  fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{},{},{},{},{},"), names[packet.source],
                 names[packet.destination], protocol_name(packet.protocol), packet.source_port, packet.destination_port,
                 packet.size, name_of(packet.fate));
}

// The classic pcap format, with nanoseconds.
struct PcapHeader {
  uint32_t magic = 0xa1b23c4d;
  uint16_t major_version = 2;
  uint16_t minor_version = 4;
  uint64_t unused = 0;
  uint32_t most_bytes = std::numeric_limits<uint16_t>::max();
  uint32_t link_type = 101;  // LINKTYPE_RAW: packets start with their IP header.
};

struct PcapRecord {
  uint32_t seconds;
  uint32_t nanoseconds;
  uint32_t captured_bytes;
  uint32_t original_bytes;
};

}  // namespace

void write_packets_csv(const SavedRun& run, const Filter& filter, ByteSink& out) {
  run.require_trace(TraceLevel::kHeaders, "packets");
  const std::vector<std::string> names = guest_fields(run);
  std::optional<SavedRun> with_network;  // It may be large, and only drops need it.
  out.write(as_view(
      "sent_ns,arrival_ns,delivered_ns,src,dst,protocol,src_port,dst_port,bytes,fate,dropped_on,retransmission\n"));
  for_each_packet_batch(run, {.filter = filter, .with_retransmissions = true},
                        [&](std::span<const ShownPacket> packets) {
                          if (!with_network && std::ranges::any_of(packets, was_dropped_by_a_link)) {
                            with_network.emplace(run).load_network();
                          }
                          write_rows(packets, out, [&](const ShownPacket& packet, Text& text) {
                            if (packet.fate == Fate::kDelivered) {
                              fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{},"), to_ns(packet.sent),
                                             to_ns(packet.arrival), to_ns(packet.delivered));
                            } else {
                              fmt::format_to(fmt::appender(text), FMT_COMPILE("{},,,"), to_ns(packet.sent));
                            }
                            add_ends_and_fate(packet, names, text);
                            if (with_network && was_dropped_by_a_link(packet)) {
                              text.append(name_of_port(with_network->scenario, packet.dropped_at));
                            }
                            text.append(std::string_view(packet.is_retransmission ? ",1\n" : ",0\n"));
                          });
                        });
}

void write_hops_csv(const SavedRun& run, const Filter& filter, ByteSink& out) {
  constexpr size_t kBytesInAWrite = 1 << 16;
  run.require_trace(TraceLevel::kHeaders, "hops");
  const std::vector<std::string> names = guest_fields(run);
  const network::PortNumbering ports(run.scenario);
  Text text;
  text.append(
      std::string_view("sent_ns,src,dst,protocol,src_port,dst_port,bytes,fate,hop,from,to,joined_ns,queued_ns,arrived_"
                       "ns,matches_trace\n"));
  for_each_journey(run, filter, [&](const Journey& journey) {
    const auto begin_row = [&] {
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{},"), to_ns(journey.packet.sent));
      add_ends_and_fate(journey.packet, names, text);
    };
    if (journey.hops.empty()) {
      begin_row();
      text.append(std::string_view(",,,,,,0\n"));
    }
    for (size_t number = 0; const Journey::Hop& hop : journey.hops) {
      begin_row();
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{},{},{},{},{:d}\n"), number++,
                     csv_field(ports.far_name(hop.port ^ 1)), csv_field(ports.far_name(hop.port)), to_ns(hop.joined),
                     hop.queued.count(), hop.arrived == kNever ? "" : std::to_string(to_ns(hop.arrived)),
                     journey.matches_trace);
    }
    if (text.size() >= kBytesInAWrite) {
      out.write(as_view({text.data(), text.size()}));
      text.clear();
    }
  });
  out.write(as_view({text.data(), text.size()}));
}

void write_pcap(const SavedRun& run, const Filter& filter, ByteSink& out) {
  run.require_trace(TraceLevel::kHeaders, "packets");
  const Instant end = std::min({run.manifest.limit(), filter.until, kStart + run.scenario.duration});
  if (!std::in_range<uint32_t>(run.scenario.epoch_seconds + (end - kStart) / 1s)) {
    throw InputError(
        "a pcap file holds dates from 1970 to 2106-02-07, and this run's lie outside; use --format csv, or run with "
        "another `epoch`");
  }
  const auto format = [&](const ShownPacket& packet, Text& text) {
    const Duration time = packet.at - kStart;
    const PcapRecord record{static_cast<uint32_t>(run.scenario.epoch_seconds + time / 1s),
                            static_cast<uint32_t>((time % 1s).count()), static_cast<uint32_t>(packet.bytes.size()),
                            packet.size};
    text.append(as_text(bytes_of(record)));
    text.append(as_text(packet.bytes));
  };
  out.write(bytes_of(PcapHeader{}));
  for_each_packet_batch(run, {.filter = filter, .with_bytes = true, .as_captured = true},
                        [&](auto packets) { write_rows(packets, out, format); });
}

void write_grants_csv(const SavedRun& run, const Filter& filter, ByteSink& out) {
  run.require_trace(TraceLevel::kFull, "grants");
  using Row = std::pair<GuestId, Grant>;
  struct Collector final : RecordVisitor {
    void grant(GuestId guest, const Grant& grant) override { rows.emplace_back(guest, grant); }
    std::vector<Row> rows;
  };
  const std::vector<std::string> names = guest_fields(run);
  const auto format = [&](const Row& row, Text& text) {
    const auto& [guest, grant] = row;
    if (filter.has(guest) && filter.has(std::max(grant.horizon - 1ns, kStart))) {
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{}\n"), names[guest], to_ns(grant.horizon),
                     to_ns(grant.latest_read));
    }
  };
  out.write(as_view("guest,horizon_ns,latest_read_ns\n"));
  for_each_row_batch<Collector>(
      run, filter, {.grants = true}, [](const Row& a, const Row& b) { return a.first < b.first; },
      [&](int64_t /*interval*/, auto rows) { write_rows(rows, out, format); });
}

namespace {

void require_usage(const SavedRun& run) {
  if (run.segment_version() < kVersionWithUsage) {
    throw InputError(
        fmt::format("the run in {} did not record usage: a release before 0.8.0 made it", run.folder.string()));
  }
}

}  // namespace

void write_usage_csv(const SavedRun& run, const Filter& filter, ByteSink& out) {
  using guest::Usage;
  require_usage(run);
  using Row = std::pair<GuestId, Usage::Figures>;
  struct Collector final : RecordVisitor {
    void usage(GuestId guest, int64_t /*interval*/, const Usage::Figures& figures) override {
      rows.emplace_back(guest, figures);
    }
    std::vector<Row> rows;
  };
  const std::vector<std::string> names = guest_fields(run);
  const auto write_interval = [&](int64_t interval, std::span<const Row> rows) {
    write_rows(rows, out, [&](const Row& row, Text& text) {
      if (!filter.has(row.first)) {
        return;
      }
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{}"), to_ns(start_of(interval)), names[row.first]);
      for (const int64_t figure : row.second) {
        text.push_back(',');
        if (figure != Usage::kUnknown) {
          fmt::format_to(fmt::appender(text), FMT_COMPILE("{}"), figure);
        }
      }
      text.push_back('\n');
    });
  };
  out.write(as_view(fmt::format("time_ns,guest,{}\n", fmt::join(Usage::kNames, ","))));
  for_each_row_batch<Collector>(
      run, filter, {.usage = true}, [](const Row& a, const Row& b) { return a.first < b.first; }, write_interval);
}

void write_disks_csv(const SavedRun& run, const Filter& filter, ByteSink& out) {
  using guest::Usage;
  require_usage(run);
  // With no disk, a row is the whole guest's. That is its disk's too, if it has only one.
  using Row = std::pair<std::pair<GuestId, std::optional<size_t>>, Usage::Figures>;
  struct Collector final : RecordVisitor {
    void usage(GuestId guest, int64_t /*interval*/, const Usage::Figures& figures) override {
      rows.push_back({{guest, std::nullopt}, figures});
    }
    void disk_usage(GuestId guest, size_t disk, const Usage::Figures& figures) override {
      rows.push_back({{guest, disk}, figures});
    }
    std::vector<Row> rows;
  };
  const std::vector<std::string> names = guest_fields(run);
  const auto write_interval = [&](int64_t interval, std::span<const Row> rows) {
    write_rows(rows, out, [&](const Row& row, Text& text) {
      const auto& [guest, disk] = row.first;
      const std::vector<scenario::NamedDisk>& disks = run.scenario.guests[guest].disks;
      const auto is_zero = [&](Usage::Figure figure) { return row.second[figure] == 0; };
      if (!filter.has(guest) || (!disk && !disks.empty()) || std::ranges::all_of(Usage::kOfDisk, is_zero)) {
        return;
      }
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{}"), to_ns(start_of(interval)), names[guest],
                     csv_field(disk > 0U ? disks.at(*disk - 1).name : "/"));
      for (const Usage::Figure figure : Usage::kOfDisk) {
        fmt::format_to(fmt::appender(text), FMT_COMPILE(",{}"), row.second[figure]);
      }
      text.push_back('\n');
    });
  };
  std::string head = "time_ns,guest,disk";
  for (const Usage::Figure figure : Usage::kOfDisk) {
    head.append(",").append(Usage::kNames[figure]);
  }
  out.write(as_view(head + "\n"));
  for_each_row_batch<Collector>(
      run, filter, {.usage = true}, [](const Row& a, const Row& b) { return a.first < b.first; }, write_interval);
}

void write_links_csv(const SavedRun& run, const Filter& filter, ByteSink& out) {
  run.require_trace(TraceLevel::kHeaders, "link figures");
  const network::PortNumbering ports(run.scenario);
  const auto write_interval = [&](int64_t interval, std::span<const PortSample> samples) {
    write_rows(samples, out, [&](const PortSample& sample, Text& text) {
      if (filter.guests.empty() || (ports.is_access(sample.port) && filter.has(ports.guest_of(sample.port)))) {
        fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{},{},{},{},{},{}\n"), to_ns(start_of(interval)),
                       sample.port, csv_field(ports.far_name(sample.port ^ 1)), csv_field(ports.far_name(sample.port)),
                       sample.packets, sample.bytes, sample.drops, sample.peak_queue_bytes);
      }
    });
  };
  out.write(as_view("start_ns,port,from,to,packets,bytes,drops,peak_queue_bytes\n"));
  for_each_port_sample_batch(run, filter, write_interval);
}

}  // namespace simclock::records
