#include "records/analysis/audit/audit.h"

#include <gmock/gmock.h>

#include "events/outcome_note.h"
#include "records/analysis/journeys.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

const Epoch kTwoWorkers{.workers = {{0, 1}, {2, 3}}};

Audit audit_of(const ResultsFolder& folder) {
  SavedRun run(folder.path);
  return audit(run);
}

// The audit must fail on `check` and on no other, with `words` in what it prints.
void expect_only_failure(const ResultsFolder& folder, Check check, const std::string& words) {
  const Audit result = audit_of(folder);
  EXPECT_FALSE(result.passed());
  EXPECT_THAT(result.text(), HasSubstr(words));
  for (size_t each = 0; each < kCheckCount; ++each) {
    EXPECT_EQ(result.findings[each].problems > 0, static_cast<Check>(each) == check) << result.text();
  }
}

StoryPacket& far_packet(Story& story) {
  return *std::find_if(story.packets.begin() + 500, story.packets.end(), [](const StoryPacket& packet) {
    return packet.source == 0 && packet.destination == 1 && packet.fate == Fate::kDelivered;
  });
}

TEST(Audit, PassesASoundRunAndReadsEveryPacket) {
  const ResultsFolder folder(make_story("trace: full\nwindow: 100us"), kTwoWorkers);
  const Audit result = audit_of(folder);
  EXPECT_TRUE(result.passed()) << result.text();
  EXPECT_EQ(result.packets_read, 2000);
  EXPECT_THAT(result.text(), testing::Not(HasSubstr("skipped")));
}

TEST(Audit, FailsOnADamagedTape) {
  const ResultsFolder folder(make_story(), kTwoWorkers);
  std::string tape = folder.read("records/e0-w1.tape");
  tape[tape.size() / 2] ^= 4;
  folder.write("records/e0-w1.tape", tape);
  expect_only_failure(folder, Check::kWhole, "e0-w1.tape");
}

TEST(Audit, FailsOnATapeThatIsShortOrGone) {
  const ResultsFolder folder(make_story(), kTwoWorkers);
  const fs::path tape = folder.path / "records/e0-w0.tape";
  fs::resize_file(tape, fs::file_size(tape) - 1);
  expect_only_failure(folder, Check::kWhole, "cut short");
  fs::remove(tape);
  expect_only_failure(folder, Check::kWhole, "missing");
}

TEST(Audit, FailsOnAMissingSegment) {
  const Story story = make_story();
  const ResultsFolder folder(story);
  const auto segments = record(story);
  std::string tape = folder.read("records/e0-w0.tape");
  folder.write("records/e0-w0.tape", tape.erase(segments[0].segment.file.size(), segments[1].segment.file.size()));
  expect_only_failure(folder, Check::kWhole, "a segment is missing");
}

TEST(Audit, FailsOnATapeThatTheManifestLeavesOut) {
  const ResultsFolder folder(make_story(), kTwoWorkers);
  RecordsManifest manifest = read_manifest(folder.path);
  manifest.tapes.erase({0, 1});
  write_manifest(folder.path, manifest);
  const Audit result = audit_of(folder);
  EXPECT_THAT(result[Check::kWhole].examples, testing::Contains(HasSubstr("the records of g2 stop at 0.000000000 s")));
  EXPECT_GT(result[Check::kFates].problems, 0);
}

TEST(Audit, FailsOnAnEditedNetwork) {
  const ResultsFolder folder(make_story());
  std::string network = folder.read("records/network.json");
  folder.write("records/network.json", network.replace(network.find("30000000"), 1, "1"));
  expect_only_failure(folder, Check::kWhole, "network.json");
}

TEST(Audit, FailsOnAPacketThatBeatsTheTopologyByANanosecond) {
  Story story = make_story();
  StoryPacket& packet = far_packet(story);
  const Bandwidth bandwidth{10'000'000'000};
  const Duration least = 30ms + 20us + link_time(bandwidth, 20) + 2 * link_time(bandwidth, packet.bytes.size());
  packet.sent = packet.arrival - least;
  EXPECT_TRUE(audit_of(ResultsFolder(story)).passed());
  packet.sent += 1ns;
  expect_only_failure(ResultsFolder(story), Check::kNotEarly, "1 ns sooner than any path allows");
}

TEST(Audit, AllowsForALinkThatBecomesQuicker) {
  Story story = make_story("events: [{at: 100ms, link: [a, b], set: {latency: 1ms}}]");
  far_packet(story).sent += 20ms;
  EXPECT_TRUE(audit_of(ResultsFolder(story)).passed());
}

TEST(Audit, FailsOnAPacketDeliveredBeforeItArrives) {
  for (const char* level : {"trace: headers", "trace: off"}) {
    Story story = make_story(level);
    far_packet(story).delivered -= 1ns;
    expect_only_failure(ResultsFolder(story), Check::kNotEarly, "before it arrived");
  }
}

TEST(Audit, FailsOnAPacketLaterThanTheWindow) {
  for (const char* settings : {"window: 0", "window: 1us", "trace: off"}) {
    Story story = make_story(settings);
    StoryPacket& packet = far_packet(story);
    packet.delivered = packet.arrival + story.scenario.window + 1ns;
    expect_only_failure(ResultsFolder(story), Check::kNotLate, "received packets of g1");
  }
}

TEST(Audit, FailsOnAnEndThatLiesBeforeSavedOutput) {
  const ResultsFolder folder(make_story("", 0));
  RecordsManifest manifest = read_manifest(folder.path);
  manifest.run_end = kStart + 500ms;
  write_manifest(folder.path, manifest);
  EXPECT_THAT(audit_of(folder)[Check::kOrder].examples,
              testing::Contains(HasSubstr("the run ends at 0.500000000 s, but g0 wrote output at")));
}

TEST(Audit, FailsOnACueWhoseEventNeverReachedItsGuest) {
  Story story = make_story("events: [{when: {printed: trouble, by: g1}, signal: g2, with: SIGUSR1}]");
  EXPECT_THAT(audit_of(ResultsFolder(story))[Check::kWhole].examples,
              testing::ElementsAre(HasSubstr("g2 never had its event at 0.433000000 s")));
  const scenario::Guest& guest = story.scenario.guests[2];
  story.outputs.push_back({2, kStart + 433ms,
                           events::OutcomeNote{events::EventPlace::of(guest.events[0], guest)}.text(),
                           guest::OutputStream::kNotes});
  std::ranges::stable_sort(story.outputs, {}, &StoryOutput::at);
  EXPECT_EQ(audit_of(ResultsFolder(story))[Check::kWhole].problems, 0);
}

TEST(Audit, FailsOnAnyLostEventThatWouldHaveLeftATrace) {
  const auto problems = [](const std::string& events) {
    return audit_of(
               ResultsFolder(make_story("events: [{when: {printed: trouble, by: g1}, " + events + "}]")))[Check::kWhole]
        .problems;
  };
  EXPECT_EQ(problems("corrupt: g2, files: data"), 1);
  EXPECT_EQ(problems("delay: 550ms, kill: g2"), 1);
  EXPECT_EQ(problems("exec: g2, command: /bin/true}, {at: 900ms, pause: g2"), 1);
  EXPECT_EQ(problems("delay: 2s, kill: g2"), 0);
}

TEST(Audit, FailsIfAPacketHasNotMetTheLinksEvent) {
  const auto story_with = [](const std::string& delay, Instant arrival) {
    Story story = make_story(
        "events: [{when: {printed: trouble, by: g1}, link: [a, b], set: {latency: 40ms}, delay: " + delay + "}]", 0);
    story.packets = {{.source = 0,
                      .destination = 1,
                      .sent = kStart + 600ms,
                      .arrival = arrival,
                      .delivered = arrival,
                      .bytes = tcp_packet(story.scenario.guests[0].address, story.scenario.guests[1].address, {}, {})}};
    return story;
  };
  const auto arrival_with = [&](const std::string& delay) {
    const ResultsFolder folder(story_with(delay, kStart + 700ms));
    SavedRun run(folder.path);
    run.load_network();
    Instant arrival;
    for_each_journey(run, {}, [&](const Journey& journey) { arrival = journey.hops.back().arrived; });
    return arrival;
  };
  EXPECT_TRUE(audit_of(ResultsFolder(story_with("100ms", arrival_with("100ms")))).passed());
  expect_only_failure(ResultsFolder(story_with("100ms", arrival_with("5s"))), Check::kWhole, "g0's packet at 0.6");
}

TEST(Audit, FailsOnALossThatNoEventExplains) {
  Story story = make_story();
  far_packet(story).fate = Fate::kGuestPaused;
  expect_only_failure(ResultsFolder(story), Check::kFates, "is called guest_paused, but no event explains that");
}

TEST(Audit, FailsOnADeliveryToAGuestThatIsOffUnlessTheRecordsKnowNoSuchLoss) {
  Story story = make_story("events: [{at: 1ms, kill: g1}]");
  EXPECT_TRUE(audit_of(ResultsFolder(story)).passed());
  far_packet(story).fate = Fate::kGuestOff;
  expect_only_failure(ResultsFolder(story), Check::kFates, "g1 was delivered packets that it was off or paused for");
}

TEST(Audit, FailsOnAPacketWithNoFate) {
  for (const char* level : {"trace: headers", "trace: off"}) {
    Story story = make_story(level);
    far_packet(story).seen_received = false;
    expect_only_failure(ResultsFolder(story, kTwoWorkers), Check::kFates, "have a fate");
  }
}

TEST(Audit, FailsWhenALostPacketIsHiddenByAnInventedOne) {
  Story story = make_story();
  StoryPacket invented = far_packet(story);
  invented.seen_received = false;
  far_packet(story).seen_sent = false;
  far_packet(story).sent -= 1ns;
  story.packets.insert(story.packets.begin(), invented);
  expect_only_failure(ResultsFolder(story), Check::kFates, "recorded as from g0 are not those that it sent");
}

TEST(Audit, FailsOnPacketsOrOutputOutOfOrder) {
  Story story = make_story();
  StoryPacket& packet = far_packet(story);
  std::swap(packet, *std::find_if(&packet + 1, &story.packets.back(), [](const StoryPacket& other) {
              return other.destination == 1 && other.fate == Fate::kDelivered;
            }));
  expect_only_failure(ResultsFolder(story), Check::kOrder, "came before the packet ahead of it");

  story = make_story();
  story.outputs.push_back({0, kStart + 159ms, "too late"});
  expect_only_failure(ResultsFolder(story), Check::kOrder, "what g0 wrote to stdout");
}

TEST(Audit, FailsOnAClockPastItsHorizonOrGoingBack) {
  Story story = make_story("trace: full");
  story.grants[5].latest_read = story.grants[5].horizon + 1ns;
  expect_only_failure(ResultsFolder(story), Check::kClocks, "g1 read 0.201000001 s when its horizon was");

  story.grants[5].latest_read = story.grants[1].latest_read - 1ns;
  expect_only_failure(ResultsFolder(story), Check::kClocks, "the clock of g1 went back");
}

TEST(Audit, FailsOnASummaryThatClaimsSomethingElse) {
  const Story story = make_story();
  ResultsFolder folder(story);
  const Totals truth = folder.totals;
  Totals claim = truth;
  claim.digest[0] ^= 1;
  folder.write_summary("completed", story.end, claim);
  expect_only_failure(folder, Check::kSummary, "digest is");
  claim = truth;
  --claim.dropped;
  folder.write_summary("completed", story.end, claim);
  expect_only_failure(folder, Check::kSummary, "packets.dropped");
  folder.write_summary("completed", story.end + 1s, truth);
  expect_only_failure(folder, Check::kSummary, "saved_until_ns");
  fs::remove(folder.path / "summary.json");
  expect_only_failure(folder, Check::kSummary, "summary.json");
}

TEST(Audit, FailsOnChangedOutputOrFiles) {
  for (const char* name : {"guests/g1/stderr", "guests/g0/stderr", "guests/g2/files/data/result.txt"}) {
    const ResultsFolder folder(make_story());
    const std::string contents = folder.read(name);
    folder.write(name, contents.empty() ? "more" : std::string(contents.size(), 'x'));
    expect_only_failure(folder, Check::kGuestFolders, name);
  }
}

}  // namespace
}  // namespace simclock::records
