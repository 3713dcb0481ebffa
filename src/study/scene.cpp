#include "study/scene.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>

#include "records/analysis/fault_spans.h"
#include "records/analysis/lines_around.h"
#include "records/analysis/packet_order.h"
#include "records/analysis/text.h"
#include "scenario/units.h"

namespace simclock::study {
namespace {

constexpr Duration kPacketsWithin = 1s;
constexpr size_t kRowsBefore = 10;
constexpr size_t kRowsAfter = 6;

using Rows = std::vector<std::pair<Instant, std::string>>;

// Nothing for a bare acknowledgement.
std::optional<std::string> describe_contents(const records::ShownPacket& packet) {
  constexpr size_t kMostShown = 60;
  constexpr size_t kOtherHeader = 8;
  constexpr size_t kTcpOffsetAt = 12;
  const ByteView bytes = packet.bytes;
  const size_t ip = bytes.empty() ? 0 : (bytes.front() & 0xfU) * 4;
  const bool is_tcp = packet.protocol == IPPROTO_TCP && bytes.size() >= ip + sizeof(tcphdr);
  const size_t headers = std::min(ip + (is_tcp ? (bytes[ip + kTcpOffsetAt] >> 4U) * 4 : kOtherHeader), bytes.size());
  std::string text;
  for (const auto& [flag, name] : {std::pair{TH_SYN, " SYN"}, {TH_FIN, " FIN"}, {TH_RST, " RST"}}) {
    text += is_tcp && (bytes[ip + kTcpOffsetAt + 1] & flag) != 0 ? name : "";
  }
  if (const ByteView payload = bytes.subspan(headers); !payload.empty()) {
    text += fmt::format(" {} B ", payload.size());
    for (const uint8_t byte : payload.first(std::min(payload.size(), kMostShown))) {
      text += byte >= ' ' && byte <= '~' ? static_cast<char>(byte) : '.';
    }
  }
  return text.empty() && is_tcp ? std::nullopt : std::optional(text);
}

Rows packets_around(const records::SavedRun& run, Instant at) {
  std::deque<Rows::value_type> kept;
  size_t after = 0;
  const records::Filter filter{.from = std::max(at - kPacketsWithin, kStart), .until = at + kPacketsWithin};
  records::for_each_packet_batch(run, {.filter = filter, .with_bytes = true}, [&](auto packets) {
    for (const records::ShownPacket& packet : packets) {
      const auto contents = after < kRowsAfter ? describe_contents(packet) : std::nullopt;
      if (!contents) {
        continue;
      }
      const bool is_lost = packet.fate != Fate::kDelivered && packet.fate != Fate::kInFlight;
      kept.emplace_back(
          packet.sent,
          fmt::format("{}:{} > {}:{} {}{}{}", run.name_of(packet.source), packet.source_port,
                      run.name_of(packet.destination), packet.destination_port, records::protocol_name(packet.protocol),
                      is_lost ? fmt::format(" (dropped: {})", name_of(packet.fate)) : "", *contents));
      if (packet.sent > at) {
        ++after;
      } else if (kept.size() > kRowsBefore) {
        kept.pop_front();
      }
    }
  });
  return {kept.begin(), kept.end()};
}

// With none left out between the first and the last.
Rows events_and_lines_around(const replay::Recording& recording, Instant at) {
  Rows rows;
  for (const cluster::Summary::Event& event : recording.summary().events) {
    rows.emplace_back(at_ns(event.at_ns), "* " + event.text);
  }
  for (const records::NearbyLine& line : records::lines_around(recording.run(), at, kRowsBefore, kRowsAfter)) {
    rows.emplace_back(line.at, fmt::format("{}: {}", recording.run().name_of(line.guest), line.text));
  }
  std::ranges::stable_sort(rows, {}, &Rows::value_type::first);
  const auto next = std::ranges::upper_bound(rows, at, {}, &Rows::value_type::first);
  return {next - std::min<std::ptrdiff_t>(next - rows.begin(), kRowsBefore),
          next + std::min<std::ptrdiff_t>(rows.end() - next, kRowsAfter)};
}

std::string describe_rows(std::string_view title, const Rows& rows, const Scene& scene) {
  std::string text = fmt::format("{}:{}\n", title, rows.empty() ? " none" : "");
  const auto next = std::ranges::upper_bound(rows, scene.until, {}, &Rows::value_type::first);
  for (auto row = rows.begin(); !rows.empty() && row <= rows.end(); ++row) {
    if (row == next) {
      text += fmt::format("{:>16} ---- {} ----\n", records::seconds_text(scene.until), scene.caption);
    }
    if (row == rows.end()) {
      break;
    }
    text += fmt::format("{:>16} {}\n", records::seconds_text(row->first), row->second);
  }
  return text;
}

// The last `most` of them.
std::string list_faults(std::string_view title, const std::vector<std::string>& faults, size_t most) {
  const size_t earlier = faults.size() - std::min(faults.size(), most);
  return fmt::format("{}:{}\n{}", title,
                     faults.empty() ? " none"
                     : earlier > 0  ? fmt::format(" {} not shown, and", earlier)
                                    : "",
                     fmt::join(std::span(faults).subspan(earlier), ""));
}

// One that takes no time counts as in force if it came during the scene.
std::string describe_faults(const std::vector<records::FaultSpan>& spans, const Scene& scene) {
  constexpr size_t kMostInForce = 12;
  constexpr size_t kMostEarlier = 6;
  std::vector<std::string> in_force;
  std::vector<std::string> earlier;
  for (const records::FaultSpan& span : spans) {
    const bool takes_time = span.until != span.from;
    const std::string text =
        fmt::format("{:>16} {}{}\n", records::seconds_text(span.from), span.text,
                    takes_time && span.until != kNever ? ", until " + records::seconds_text(span.until) : "");
    auto& faults = (takes_time ? span.holds_at(scene.until) : span.from >= scene.from) ? in_force : earlier;
    if (span.is_fault() && span.from <= scene.until && (faults.empty() || faults.back() != text)) {
      faults.push_back(text);
    }
  }
  return (earlier.empty() ? "" : list_faults("Earlier faults", earlier, kMostEarlier)) +
         list_faults("Faults in force", in_force, kMostInForce);
}

}  // namespace

std::string describe_scenes(replay::Recording& recording, std::span<const Scene> scenes, const Trials::Limits& limits) {
  if (scenes.empty()) {
    return "";
  }
  scenario::Scenario scenario = replay::unobserved(recording.scenario());
  scenario.trace = scenario::TraceLevel::kFull;
  scenario.duration = std::min(scenario.duration, scenes.back().until + kPacketsWithin - kStart);
  const replay::ScratchFolder scratch;
  const std::filesystem::path results = scratch.path() / "results";
  const cluster::RunObserver silent{[](const auto&, const auto&) {}, [](const std::string&) {}};
  const cluster::Summary summary = recording.repeat(
      scenario, {{results, {}, silent, limits.interrupts, WallClock::now()}, {.core_limit = limits.cores}});
  const std::vector<records::FaultSpan> spans = records::fault_spans(records::events_so_far(recording.run().folder));
  std::string text;
  for (const Scene& scene : scenes) {
    text += fmt::format("\nAt {}\n", scenario::format_exactly(scene.until - kStart));
    text += describe_faults(spans, scene);
    text += describe_rows("Events and lines", events_and_lines_around(recording, scene.until), scene);
    text += summary.ended ? describe_rows("Packets as they were sent, without bare acknowledgements",
                                          packets_around(records::SavedRun(results), scene.until), scene)
                          : fmt::format("The packets are not known: {}\n", summary.reason);
  }
  return text;
}

}  // namespace simclock::study
