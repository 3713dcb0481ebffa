#include <gmock/gmock.h>
#include <sys/stat.h>

#include <random>

#include "records/analysis/audit/audit.h"
#include "records/analysis/exports.h"
#include "records/store/block_index.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_audit_passes(const ResultsFolder& folder) {
  SavedRun run(folder.path);
  const Audit result = audit(run);
  EXPECT_TRUE(result.passed()) << result.text();
}

void expect_same_results(const ResultsFolder& folder, const ResultsFolder& reference) {
  EXPECT_EQ(folder.totals, reference.totals);
  EXPECT_TRUE(folder.csv() == reference.csv());
  for (const char* name :
       {"guests/g0/stdout", "guests/g1/stdout", "guests/g1/stderr", "guests/g2/files/data/result.txt"}) {
    EXPECT_EQ(folder.read(name), reference.read(name));
  }
  expect_audit_passes(folder);
}

TEST(Results, HoldOutputFilesAndTotals) {
  const Story story = make_story();
  const ResultsFolder folder(story);
  EXPECT_EQ(folder.read("guests/g1/stdout"), "tick 1\ntick 5\ntick 9\ntick 13\ntick 17\ntick 21\n");
  EXPECT_EQ(folder.read("guests/g1/stderr"), "trouble\n");
  EXPECT_EQ(folder.read("guests/g0/stderr"), "");
  EXPECT_EQ(folder.read("guests/g2/files/data/result.txt"), "42\n");
  EXPECT_EQ(fs::read_symlink(folder.path / "guests/g3/files/latest"), "elsewhere");

  const auto count = [&](auto test) { return static_cast<uint64_t>(std::ranges::count_if(story.packets, test)); };
  EXPECT_EQ(folder.totals.sent, story.packets.size());
  EXPECT_EQ(folder.totals.dropped, count([](const auto& packet) { return packet.fate != Fate::kDelivered; }));
  EXPECT_EQ(folder.totals.delivered,
            count([&](const auto& packet) { return packet.fate == Fate::kDelivered && packet.delivered < story.end; }));
  EXPECT_LT(folder.totals.delivered + folder.totals.dropped, folder.totals.sent);
}

TEST(Results, DoNotDependOnPlacementOrCuts) {
  const Story story = make_story();
  const ResultsFolder reference(story);
  expect_same_results(ResultsFolder(story, {.workers = {{3}, {1, 0}, {}, {2}}, .intervals_in_segment = 1}), reference);
  expect_same_results(ResultsFolder(story, {.intervals_in_segment = 50, .early_segments = true}), reference);
}

TEST(Results, HaveTheSameTotalsAtEveryTraceLevel) {
  const ResultsFolder reference(make_story("window: 1ms"));
  EXPECT_GT(reference.totals.most_lateness, 900us);
  for (const std::string level : {"off", "full"}) {
    const ResultsFolder folder(make_story("window: 1ms\ntrace: " + level));
    EXPECT_EQ(folder.totals, reference.totals);
    expect_audit_passes(folder);
  }
}

TEST(Digest, CoversBytesTimesAndOutputButNotFilesOrStrace) {
  const auto digest_after = [](auto change) {
    Story story = make_story();
    change(story);
    return ResultsFolder(story).totals.digest;
  };
  const std::string plain = digest_after([](Story&) {});
  EXPECT_NE(plain, digest_after([](Story& story) { story.packets[50].bytes.back() ^= 1; }));
  EXPECT_NE(plain, digest_after([](Story& story) { story.packets[50].sent += 1ns; }));
  EXPECT_NE(plain, digest_after([](Story& story) { story.packets[50].delivered += 1ns; }));
  EXPECT_NE(plain, digest_after([](Story& story) { story.outputs[3].text[0] = 'T'; }));
  EXPECT_NE(plain, digest_after([](Story& story) { story.outputs[3].at += 1ns; }));
  EXPECT_EQ(plain, digest_after([](Story& story) {
              story.files.clear();
              story.outputs.push_back({0, kStart, "read()\n", guest::OutputStream::kStrace});
            }));
}

TEST(Results, ShowEachRecordOnceAfterRecoveriesInAnyOrder) {
  const Story story = make_story();
  const ResultsFolder reference(story);
  std::vector<TapeSegment> segments;
  for (const Epoch& epoch :
       {Epoch{0, {{0, 1}, {2}, {3}}, kStart, kStart + 600ms, 1, true},
        Epoch{1, {{0, 3}, {1, 2}}, kStart + 200ms, kStart + 400ms}, Epoch{2, {{2, 0, 1}, {3}}, kStart + 200ms}}) {
    std::ranges::copy(record(story, epoch), std::back_inserter(segments));
  }
  // One worker of the first epoch got less far than the others.
  std::erase_if(segments, [](const TapeSegment& each) {
    return each.tape == TapeId{0, 1} && each.segment.summary.sequence > 6;
  });
  for (unsigned seed = 0; seed < 10; ++seed) {
    std::shuffle(segments.begin(), segments.end(), std::mt19937(seed));
    ResultsFolder folder;
    ResultsWriter writer(folder.path, story.scenario);
    for (const auto& [tape, segment] : segments) {
      writer.add(tape, segment.file);
      writer.add(tape, segment.file);
      writer.publish(kStart + 900ms);
    }
    writer.finish(story.end);
    folder.write_summary("completed", story.end, writer.totals());
    expect_same_results(folder, reference);

    TextSink links;
    SavedRun run(folder.path);
    run.load_network();
    // The first epoch's three workers up to the checkpoint, and the last epoch's two from there.
    write_links_csv(run, {.from = kStart + 100ms, .until = kStart + 300ms}, links);
    EXPECT_EQ(std::ranges::count(links.text, '\n'), 1 + 3 + 2);
  }
}

TEST(Results, OfAFailedRunShowNothingPastTheWatermark) {
  const Story story = make_story();
  const Instant saved = kStart + 300ms;
  ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story, {.workers = {{0, 1}, {2, 3}}, .until = kStart + 600ms}));
  EXPECT_EQ(writer.publish(saved), saved);
  folder.write_summary("failed", saved, writer.totals());

  expect_audit_passes(folder);
  EXPECT_EQ(folder.read("guests/g1/stdout"), "tick 1\ntick 5\n");
  EXPECT_EQ(folder.read("guests/g1/stderr"), "");
  EXPECT_EQ(folder.totals.sent, 600);
  const std::string csv = folder.csv();
  EXPECT_EQ(std::ranges::count(csv, '\n'), 601);
  uint64_t delivered = 0;
  for (size_t at = 0; (at = csv.find(",delivered,", at + 1)) != std::string::npos;) {
    ++delivered;
  }
  EXPECT_EQ(delivered, folder.totals.delivered);
  EXPECT_THAT(csv, HasSubstr("in_flight"));
  EXPECT_EQ(writer.publish(kStart + 5s), kStart + 600ms);
  EXPECT_THAT([&] { writer.finish(story.end); }, ThrowsMessage<DamagedRecords>(HasSubstr("g0 stop")));
}

TEST(Results, GoOnFromAnOldFolderWhoseTapeWasTorn) {
  const Story story = make_story();
  const auto first_epoch = record(story, {.until = kStart + 600ms});
  ResultsFolder folder;
  {
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, first_epoch);
    writer.publish(kStart + 500ms);
  }
  const fs::path tape = folder.path / "records/e0-w0.tape";
  fs::resize_file(tape, fs::file_size(tape) - first_epoch.back().segment.file.size() - 10);

  ResultsWriter writer(folder.path, story.scenario);
  EXPECT_EQ(writer.segments_held({0, 0}), 2);
  EXPECT_EQ(folder.read("guests/g1/stdout"), "tick 1\ntick 5\ntick 9\n");
  add_all(writer, first_epoch);
  add_all(writer, record(story, {.number = 1, .workers = {{0, 1}, {2, 3}}, .from = kStart + 500ms}));
  writer.finish(story.end);
  folder.write_summary("completed", story.end, writer.totals());
  expect_same_results(folder, ResultsFolder(story));
}

TEST(Results, LeaveOutputThatIsRightAloneAndMendTheRest) {
  const Story story = make_story();
  const ResultsFolder folder(story);
  const fs::path out = folder.path / "guests/g1/stdout";
  const auto long_ago = fs::last_write_time(out) - 1h;
  fs::last_write_time(out, long_ago);
  replace_file(folder.path / "guests/g1/stderr", as_view(std::string("trXuble, and more\n")));
  replace_file(folder.path / "guests/g3/stderr", as_view(std::string("stray")));
  ResultsWriter(folder.path, story.scenario).close();
  EXPECT_EQ(fs::last_write_time(out), long_ago);
  EXPECT_EQ(folder.read("guests/g1/stderr"), "trouble\n");
  EXPECT_TRUE(read_manifest(folder.path).complete);
  expect_audit_passes(folder);
}

TEST(Results, NeverShowPastTheEnd) {
  Story story = make_story("", 0);
  story.end = kStart + 950ms;
  std::erase_if(story.outputs, [&](const StoryOutput& output) { return output.at >= story.end; });
  const ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story));
  EXPECT_EQ(writer.publish(kStart + 1s), story.end);
}

TEST(Results, StayAsTheyWereOnceTheDiskHasFailed) {
  const Story story = make_story();
  for (const char* blocked : {"records/manifest.json.next", "guests/g1/stderr"}) {
    ResultsFolder folder;
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, record(story));
    writer.publish(kStart + 300ms);
    fs::remove(folder.path / blocked);
    fs::create_directory(folder.path / blocked);
    EXPECT_THROW(writer.publish(kStart + 900ms), std::system_error);
    fs::remove(folder.path / blocked);
    replace_file(folder.path / "guests/g1/stderr", {});
    EXPECT_THROW(writer.finish(story.end), std::system_error);
    writer.close();
    EXPECT_EQ(folder.read("guests/g1/stdout"), "tick 1\ntick 5\n");
    folder.write_summary("failed", writer.shown_until(), writer.totals());
    expect_audit_passes(folder);
  }
}

TEST(Results, OfTwoHistoriesFailTheAudit) {
  const Story story = make_story();
  Story other = story;
  other.outputs.push_back({2, kStart + 450ms, "extra", guest::OutputStream::kStderr});
  ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story, {.until = kStart + 600ms}));
  add_all(writer, record(other, {.number = 1, .from = kStart + 200ms}));
  writer.finish(story.end);
  folder.write_summary("completed", story.end, writer.totals());
  SavedRun run(folder.path);
  EXPECT_THAT(audit(run).text(), HasSubstr("two histories are joined: the stderr of g2"));
}

TEST(Results, RefuseASegmentOfAnotherTape) {
  const Story story = make_story();
  const ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  writer.add({}, record(story)[0].segment.file);
  EXPECT_THROW(writer.add({}, record(make_story("seed: 2"))[1].segment.file), DamagedRecords);
  EXPECT_EQ(writer.segments_held({}), 1);
}

TEST(Results, KeepFilesInsideTheirGuestsFolder) {
  for (const char* path : {"../escaped", "latest/escaped", "/escaped", "data/../../escaped"}) {
    Story story = make_story("", 10);
    story.files.push_back({3, path, S_IFREG | 0644, "x"});
    const ResultsFolder folder;
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, record(story));
    EXPECT_THAT([&] { writer.finish(story.end); }, ThrowsMessage<DamagedRecords>(HasSubstr("outside"))) << path;
  }
}

std::optional<Divergence> repeat(const Story& first, const Story& second, Instant checkpoint = kStart) {
  BlockIndex index(first.scenario);
  for (const auto& each : record(first, {.workers = {{0, 1}, {2, 3}}, .until = kStart + 700ms})) {
    EXPECT_FALSE(index.add(each.segment.file));
  }
  index.forget_before(checkpoint);
  for (const auto& each : record(second, {.from = kStart + 200ms, .intervals_in_segment = 3, .early_segments = true})) {
    if (auto divergence = index.add(each.segment.file)) {
      return divergence;
    }
  }
  return std::nullopt;
}

TEST(BlockIndex, AcceptsARepeatUnderAnotherPlacement) {
  Story other_grants = make_story("trace: full");
  other_grants.grants.clear();
  EXPECT_FALSE(repeat(make_story("trace: full"), other_grants));
}

TEST(BlockIndex, NamesTheGuestWhosePacketDiffers) {
  Story changed = make_story();
  StoryPacket& packet = changed.packets[900];
  packet.bytes.back() ^= 1;
  const Divergence divergence = repeat(make_story(), changed).value_or(Divergence{});
  EXPECT_EQ(divergence.guest, packet.destination);
  EXPECT_EQ(divergence.from, start_of(interval_of(packet.arrival)));
  EXPECT_EQ(divergence.what, "received packets");
  EXPECT_FALSE(repeat(make_story(), changed, kStart + 600ms));
}

TEST(BlockIndex, BesideAMeasuredGuestComparesThoseThatReceiveTheSame) {
  Story first = make_story();
  const GuestId receiver = first.packets[900].destination;
  const GuestId measured = (receiver + 1) % 4;
  const GuestId bystander = (receiver + 2) % 4;
  first.scenario.guests[measured].cpu.model = decltype(scenario::Guest::cpu)::Model::kMeasured;
  const auto with_output_of = [](Story story, GuestId guest) {
    story.outputs.push_back({guest, kStart + 650ms, "extra", guest::OutputStream::kStderr});
    return story;
  };
  Story second = first;
  second.packets[900].bytes.back() ^= 1;
  EXPECT_FALSE(repeat(first, with_output_of(second, measured)));
  EXPECT_FALSE(repeat(first, with_output_of(second, receiver)));
  EXPECT_EQ(repeat(first, with_output_of(second, bystander)).value_or(Divergence{receiver}).guest, bystander);
}

TEST(BlockIndex, BesideAMeasuredGuestComparesOneThatMayBePickedOnlyUntilThen) {
  const auto differs = [](bool has_measured, GuestId among, Duration picked_at) {
    Story first = make_story();
    if (has_measured) {
      first.scenario.guests[0].cpu.model = decltype(scenario::Guest::cpu)::Model::kMeasured;
    }
    Story second = first;
    second.outputs.push_back({1, kStart + 650ms, "extra", guest::OutputStream::kStderr});
    BlockIndex index([&] {
      scenario::Scenario scenario = first.scenario;
      scenario.watches = {{"leads", {0, among}}};
      scenario.picks = {{kStart + picked_at}};
      return scenario;
    }());
    bool has_differed = false;
    for (const Story& story : {first, second}) {
      for (const auto& each : record(story, {})) {
        has_differed |= index.add(each.segment.file).has_value();
      }
    }
    return has_differed;
  };
  EXPECT_FALSE(differs(true, 1, 640ms));
  EXPECT_TRUE(differs(true, 1, 700ms));
  EXPECT_TRUE(differs(true, 2, 640ms));
  EXPECT_TRUE(differs(false, 1, 640ms));
}

TEST(BlockIndex, FindsABlockThatOnlyOneSideHas) {
  const Story quiet = make_story("", 0);
  Story talkative = quiet;
  talkative.outputs.push_back({2, kStart + 650ms, "extra", guest::OutputStream::kStderr});
  for (const auto& divergence : {repeat(quiet, talkative), repeat(talkative, quiet)}) {
    EXPECT_EQ(divergence.value_or(Divergence{}).guest, 2);
    EXPECT_EQ(divergence.value_or(Divergence{}).what, "stderr");
  }
}

}  // namespace
}  // namespace simclock::records
