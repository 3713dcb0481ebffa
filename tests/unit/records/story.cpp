#include "unit/records/story.h"

#include <fmt/format.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "base/content_id.h"
#include "records/analysis/event_account.h"
#include "records/analysis/exports.h"
#include "scenario/load.h"

namespace simclock::records {
namespace {

constexpr GuestId kGuests = 4;

void add_traffic(Story& story, int count) {
  Random random(story.scenario.seed, "traffic");
  std::map<std::pair<GuestId, GuestId>, TcpFields> flows;
  const Duration window = story.scenario.window;
  for (int i = 0; i < count; ++i) {
    StoryPacket packet{.source = static_cast<GuestId>(random.below(kGuests)),
                       .sent = kStart + Duration{1s} * i / count};
    packet.destination = (packet.source + 1 + random.below(kGuests - 1)) % kGuests;
    packet.arrival = packet.sent + 25us + Duration{random.below(500)} + (packet.source + packet.destination) % 2 * 30ms;
    packet.delivered =
        window == 0ns ? packet.arrival : kStart + (packet.arrival - kStart + window - 1ns) / window * window;
    packet.fate = random.chance(0.02) ? Fate::kQueueFull : Fate::kDelivered;
    packet.delivered = packet.fate == Fate::kDelivered ? packet.delivered : packet.sent;

    Bytes payload(random.chance(0.4) ? 0 : random.below(1400));
    random.fill(payload);
    TcpFields& flow = flows[{packet.source, packet.destination}];
    flow.ack = flows[{packet.destination, packet.source}].sequence;
    flow.echo = flows[{packet.destination, packet.source}].clock;
    flow.clock = 100'000 + (packet.sent - kStart) / 1ms;
    packet.bytes = tcp_packet(story.scenario.guests[packet.source].address,
                              story.scenario.guests[packet.destination].address, flow, payload);
    flow.sequence += payload.size();
    ++flow.id;
    story.packets.push_back(std::move(packet));
  }
  std::ranges::stable_sort(story.packets, {}, &StoryPacket::arrival);
}

// Tells a recorder what its guests did in [from, until).
void play(const Story& story, const std::vector<GuestId>& guests, Instant from, Instant until, Recorder& recorder) {
  const auto within = [&](Instant at) { return from <= at && at < until; };
  for (uint32_t local = 0; local < guests.size(); ++local) {
    for (const StoryPacket& packet : story.packets) {
      if (packet.source == guests[local] && within(packet.sent) && packet.seen_sent) {
        recorder.sent(local, packet.sent, packet.destination);
      }
      if (packet.destination == guests[local] && within(packet.arrival) && packet.seen_received) {
        recorder.packet(local,
                        {packet.source, packet.fate, packet.sent, packet.arrival, packet.delivered, 1, packet.bytes});
      }
    }
    for (const StoryOutput& output : story.outputs) {
      if (output.guest == guests[local] && within(output.at)) {
        recorder.output(local, output.at, output.stream, as_view(output.text));
      }
    }
    for (const StoryGrant& grant : story.grants) {
      if (grant.guest == guests[local] && within(grant.horizon - 1ns)) {
        recorder.grant(local, grant.horizon, grant.latest_read);
      }
    }
  }
}

void export_files(const Story& story, const std::vector<GuestId>& guests, Recorder& recorder) {
  for (const StoryFile& file : story.files) {
    if (const auto found = std::ranges::find(guests, file.guest); found != guests.end()) {
      // As releases up to 0.14.0 recorded them.
      const uint32_t local = found - guests.begin();
      recorder.file_step({local, FileStep::Kind::kBegin, file.mode, as_view(file.path)});
      if (file.is_as_earlier) {
        ContentSummer summer;
        summer.add(0, as_view(file.contents));
        const ContentId id = summer.finish(file.contents.size());
        const FileReference reference{id.low, id.high};
        recorder.file_step({local, FileStep::Kind::kAsEarlier, id.size, bytes_of(reference)});
        continue;
      }
      recorder.file_step({local, FileStep::Kind::kContents, 0, as_view(file.contents)});
      recorder.file_step({local, FileStep::Kind::kEnd, file.contents.size()});
    }
  }
}

}  // namespace

Bytes tcp_packet(Ipv4Address source, Ipv4Address destination, const TcpFields& fields, ByteView payload) {
  struct Headers {
    iphdr ip;
    tcphdr tcp;
    std::array<uint32_t, 3> options;
  } headers{};
  const size_t size = sizeof headers + payload.size();
  headers.ip = {.ihl = 5,
                .version = 4,
                .tot_len = htons(size),
                .id = htons(fields.id),
                .frag_off = htons(IP_DF),
                .ttl = 64,
                .protocol = IPPROTO_TCP,
                .saddr = htonl(source.value),
                .daddr = htonl(destination.value)};
  headers.ip.check = checksum_finish(checksum_add(bytes_of(headers.ip)));
  headers.tcp.th_sport = htons(fields.source_port);
  headers.tcp.th_dport = htons(7000);
  headers.tcp.th_seq = htonl(fields.sequence);
  headers.tcp.th_ack = htonl(fields.ack);
  headers.tcp.th_off = 8;
  headers.tcp.th_flags = TH_ACK | (payload.empty() ? 0 : TH_PUSH);
  headers.tcp.th_win = htons(502);
  headers.options = {htonl(TCPOPT_TSTAMP_HDR), htonl(fields.clock), htonl(fields.echo)};
  const uint32_t pseudo = pseudo_header_sum(source, destination, IPPROTO_TCP, size - sizeof(iphdr));
  headers.tcp.th_sum =
      checksum_finish(checksum_add(payload, checksum_add(bytes_of(headers).subspan(sizeof(iphdr)), pseudo)));
  Bytes packet(size);
  std::ranges::copy(payload, std::ranges::copy(bytes_of(headers), packet.begin()).out);
  return packet;
}

Story make_story(const std::string& settings, int packets) {
  Story story{.scenario = scenario::parse_scenario(settings + R"(
duration: 10s
network: {routers: [a, b], links: [{between: [a, b], latency: 30ms}]}
guests: {g: {count: 4, at: [a, b], run: /bin/true}}
)"),
              .end = kStart + 1'010ms};
  add_traffic(story, packets);
  for (int tick = 0; tick < 25; ++tick) {
    const Instant at = kStart + tick * 40ms;
    story.outputs.push_back({tick % kGuests, at, fmt::format("tick {}\n", tick)});
    story.grants.push_back({tick % kGuests, at + 1ms, at});
  }
  story.outputs.push_back({1, kStart + 333ms, "trouble\n", guest::OutputStream::kStderr});
  story.files = {{2, "data", S_IFDIR | 0755, ""},
                 {2, "data/result.txt", S_IFREG | 0644, "42\n"},
                 {3, "latest", S_IFLNK | 0777, "elsewhere"}};
  return story;
}

std::vector<TapeSegment> record(const Story& story, const Epoch& epoch) {
  std::vector<TapeSegment> segments;
  const Instant drained = std::max(story.end, story.packets.empty() ? kStart : story.packets.back().arrival + 1ns);
  for (uint32_t worker = 0; worker < epoch.workers.size(); ++worker) {
    const std::vector<GuestId>& guests = epoch.workers[worker];
    Recorder recorder(story.scenario, guests, epoch.from, epoch.abridged_until);
    const auto cut = [&](Instant until) { segments.push_back({{epoch.number, worker}, recorder.take_segment(until)}); };
    Instant start = epoch.from;
    for (int count = 1; start < std::min(drained, epoch.until); start += kInterval, ++count) {
      play(story, guests, start, start + kInterval / 2, recorder);
      if (epoch.early_segments) {
        cut(start);
      }
      play(story, guests, start + kInterval / 2, start + kInterval, recorder);
      recorder.port({.port = worker, .packets = 1, .bytes = 100});
      if (start + kInterval > story.end) {
        recorder.ends_at(story.end);
      }
      recorder.close_interval(start);
      if (count % epoch.intervals_in_segment == 0 || recorder.abridged_until() == start + kInterval) {
        cut(start + kInterval);
      }
    }
    if (epoch.until == kNever) {
      export_files(story, guests, recorder);
    }
    cut(epoch.until);
  }
  return segments;
}

void add_all(ResultsWriter& writer, const std::vector<TapeSegment>& segments) {
  for (const auto& [tape, segment] : segments) {
    writer.add(tape, segment.file);
  }
}

ResultsFolder::ResultsFolder(const Story& story, const Epoch& epoch) {
  ResultsWriter writer(path, story.scenario);
  add_all(writer, record(story, epoch));
  writer.finish(story.end);
  write_summary("completed", story.end, writer.totals());
}

void ResultsFolder::write_summary(const std::string& status, Instant saved_until, const Totals& summed) {
  totals = summed;
  auto summary = nlohmann::json::object();
  if (status == "completed") {
    SavedRun run(path);
    run.load_network();
    summary = event_account(run);
  }
  summary.update({{"status", status},
                  {"ended", status == "completed"},
                  {"virtual_seconds", std::chrono::duration<double>(saved_until - kStart).count()},
                  {"saved_until_ns", to_ns(saved_until)},
                  {"digest", totals.digest},
                  {"lateness_ns", {{"min", totals.least_lateness.count()}, {"max", totals.most_lateness.count()}}},
                  {"packets", {{"sent", totals.sent}, {"delivered", totals.delivered}, {"dropped", totals.dropped}}}});
  write("summary.json", summary.dump());
}

std::string ResultsFolder::csv() const {
  TextSink sink;
  write_packets_csv(SavedRun(path), {}, sink);
  return sink.text;
}

}  // namespace simclock::records
