#include "schedules/toy_guests.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "scenario/load.h"

namespace simclock::schedules {
namespace {

constexpr Duration kSentAfter = 50ms;
constexpr Duration kFlight = 60ms;
// An empty UDP datagram.
constexpr std::array<uint8_t, 28> kPacket{0x45, 0, 0, 28, 0, 0, 0, 0, 64, 17};

uint64_t link_after(uint64_t link, GuestId guest) { return mix64(link + guest + 1); }

}  // namespace

ToyGuests& toy_guests() {
  static ToyGuests guests;
  return guests;
}

scenario::Scenario ToyGuests::scenario() const {
  // The reader looks for the program, which no fake worker runs.
  Disk& disk = world().machine().disk;
  disk.put("/toy", std::string("\177ELF\2") + std::string(13, '\0') + '>');
  disk.find("/toy")->mode |= S_IXUSR;
  const std::string ring =
      fmt::format("network: {{routers: {{r: {{count: {0}}}}}, links: [{{count: {0}, between: {1}, latency: 10ms}}]}}, ",
                  routers_in_a_ring, "['r{{index}}', 'r{{(index + 1) % count}}']");
  const std::string place = fmt::format("at: 'r{{{{index * {} / count}}}}', ", routers_in_a_ring);
  scenario::Scenario scenario = scenario::parse_scenario(
      fmt::format("{{duration: {}ms, {}guests: {{toy: {{{}count: {}, cpu: {}, run: /toy, expect: running}}}}}}",
                  (end() - kStart) / 1ms, routers_in_a_ring > 0 ? ring : "", routers_in_a_ring > 0 ? place : "", count,
                  repeat ? "modelled" : "measured"),
      "/scenario.yaml");
  for (scenario::Guest& guest : scenario.guests) {
    guest.processes.clear();
  }
  if (has_large_file) {
    Bytes bytes(large_file_bytes);
    world().random.fill(bytes);
    disk.put("/large", std::string(as_text(bytes)));
    scenario.bundle.push_back({"/large", "large"});
  }
  return scenario;
}

uint64_t ToyGuests::record(records::Recorder& recorder, uint32_t local, GuestId guest, int64_t interval,
                           uint64_t link) const {
  const Instant sent = records::start_of(interval) + kSentAfter;
  if (const Instant arrival = sent - records::kInterval + kFlight; interval > 0) {
    recorder.packet(local, {.source = (guest + count - 1) % count,
                            .sent = arrival - kFlight,
                            .arrival = arrival,
                            .delivered = arrival,
                            .bytes = kPacket});
  }
  if (interval + 1 < intervals) {
    recorder.sent(local, sent, (guest + 1) % count);
  }
  const uint64_t next = repeat ? link_after(link, guest) : world().random.next();
  recorder.output(local, sent, guest::OutputStream::kStdout, as_view(fmt::format("{} {}\n", link, next)));
  return next;
}

int64_t ToyGuests::check_output(GuestId guest, const std::string& output) const {
  std::istringstream lines(output.substr(0, output.rfind('\n') + 1));
  int64_t links = 0;
  for (uint64_t last = 0, link = 0, next = 0; lines >> link >> next; last = next, ++links) {
    EXPECT_TRUE(link == last && (!repeat || next == link_after(link, guest)))
        << "line " << links << " of guest " << guest << " does not follow from the one before";
  }
  return links;
}

}  // namespace simclock::schedules
