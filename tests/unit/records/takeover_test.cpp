// What an epoch recorded but never showed gives way to the epoch that follows it.

#include <gmock/gmock.h>

#include "records/analysis/audit/audit.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

const Instant kShown = kStart + 300ms;
const Epoch kFirst{.number = 1, .workers = {{0, 1}, {2, 3}}};
const Epoch kSecond{.number = 2, .workers = {{0, 3}, {1, 2}}, .from = kStart + 200ms};

Story with_other_files(Story story) {
  for (StoryFile& file : story.files) {
    file.contents = file.path == "data/result.txt" ? "62\n" : file.contents;
  }
  return story;
}

Story with_end(Story story, Instant end) {
  story.end = end;
  std::erase_if(story.outputs, [&](const StoryOutput& output) { return output.at >= end; });
  std::erase_if(story.packets, [&](const StoryPacket& packet) { return packet.arrival >= end; });
  std::erase_if(story.grants, [&](const StoryGrant& grant) { return grant.horizon >= end; });
  return story;
}

TEST(Takeover, ReplacesTheOutputFilesAndEndOfAnAbandonedEpoch) {
  const Story story = make_story();
  const ResultsFolder reference(story);
  Story abandoned = with_end(with_other_files(story), kStart + 750ms);
  for (StoryOutput& output : abandoned.outputs) {
    output.text = output.at >= kShown ? "wrong\n" : output.text;
  }
  ResultsFolder folder;
  {
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, record(abandoned, kFirst));
    ASSERT_EQ(writer.publish(kShown), kShown);
  }
  for (int opening = 0; opening < 2; ++opening) {
    ResultsWriter writer(folder.path, story.scenario);
    writer.note_takeovers({{1, kStart}, {2, kShown}}, kShown);
    add_all(writer, record(story, kSecond));
    writer.publish(kStart + 500ms);
    writer.finish(story.end);
    folder.write_summary("completed", story.end, writer.totals());

    EXPECT_EQ(writer.manifest().run_end, story.end);
    EXPECT_EQ(folder.totals, reference.totals);
    EXPECT_TRUE(folder.csv() == reference.csv());
    EXPECT_EQ(folder.read("guests/g1/stdout"), reference.read("guests/g1/stdout"));
    EXPECT_EQ(folder.read("guests/g2/files/data/result.txt"), "42\n");
    SavedRun run(folder.path);
    const Audit result = audit(run);
    EXPECT_TRUE(result.passed()) << result.text();
  }
}

TEST(Takeover, ShowsNoAbandonedRecordsInPlaceOfMissingOnes) {
  const Story story = make_story();
  ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story, kFirst));
  writer.note_takeovers({{1, kStart}, {2, kShown}}, kShown);
  EXPECT_EQ(writer.publish(kStart + 800ms), kShown);
  EXPECT_THROW(writer.finish(story.end), DamagedRecords);
}

TEST(Takeover, LeavesWhatHasBeenShown) {
  const Story story = make_story();
  ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story, kFirst));
  writer.publish(kStart + 600ms);
  writer.note_takeovers({{1, kStart}, {2, kShown}}, kShown);
  EXPECT_EQ(writer.manifest().abandoned_from(1), kStart + 600ms);
}

TEST(Takeover, AWholeEndingIsComparedWithItsRepeat) {
  const Story story = make_story();
  const auto difference = [&](const Story& repeat) {
    ResultsFolder folder;
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, record(story, kFirst));
    add_all(writer, record(repeat, kSecond));
    const auto found = writer.compare_ending(2);
    return found ? std::to_string(found->guest) + " " + found->what : "none";
  };
  EXPECT_EQ(difference(story), "none");
  EXPECT_EQ(difference(with_other_files(story)), "2 files");
  EXPECT_EQ(difference(with_end(story, kStart + 750ms)), "0 last instants");
}

}  // namespace
}  // namespace simclock::records
