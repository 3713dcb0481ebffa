// A repeat that has only the hashes of what an earlier epoch has saved.

#include <gmock/gmock.h>

#include "records/analysis/audit/audit.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

const Instant kSaved = kStart + 700ms;
const Epoch kSaving{.number = 1, .workers = {{0, 1}, {2, 3}}, .until = kSaved};
const Epoch kAbridging{.number = 2, .workers = {{0, 3}, {1, 2}}, .early_segments = true, .abridged_until = kSaved};

TEST(AnAbridgedRepeat, IsSmallAndChangesNothingThatIsShown) {
  const Story story = make_story("trace: full\nwindow: 100us");
  const ResultsFolder reference(story);
  ResultsFolder folder;
  for (int opening = 0; opening < 2; ++opening) {
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, record(story, kSaving));
    writer.note_takeovers({{1, kStart}, {2, kSaved}}, kSaved);
    add_all(writer, record(story, kAbridging));
    writer.finish(story.end);
    folder.write_summary("completed", story.end, writer.totals());

    EXPECT_EQ(folder.totals, reference.totals);
    EXPECT_TRUE(folder.csv() == reference.csv());
    EXPECT_EQ(folder.read("guests/g1/stdout"), reference.read("guests/g1/stdout"));
    SavedRun run(folder.path);
    const Audit result = audit(run);
    EXPECT_TRUE(result.passed()) << result.text();
    EXPECT_EQ(run.manifest.tapes.at({2, 0}).abridged_until, kSaved);
    EXPECT_LT(run.manifest.tapes.at({2, 0}).bytes, run.manifest.tapes.at({1, 0}).bytes * 2 / 3);
  }
}

TEST(AnAbridgedRepeat, DoesNotStandInForRecordsThatAreLost) {
  const Story story = make_story();
  Epoch cut_short = kSaving;
  cut_short.until = kStart + 400ms;
  ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story, cut_short));
  add_all(writer, record(story, kAbridging));
  EXPECT_EQ(writer.publish(kStart + 900ms), cut_short.until);
  EXPECT_THROW(writer.finish(story.end), DamagedRecords);
}

TEST(AnAbridgedRepeat, IsStillCompared) {
  const Story story = make_story();
  Story other = story;
  for (StoryOutput& output : other.outputs) {
    output.text = output.at < kSaved ? "wrong\n" : output.text;
  }
  BlockIndex index;
  for (const TapeSegment& each : record(story, kSaving)) {
    ASSERT_FALSE(index.add(each.segment.file));
  }
  const auto differs = [&](const TapeSegment& each) { return index.compare(each.segment.file).has_value(); };
  EXPECT_TRUE(std::ranges::none_of(record(story, kAbridging), differs));
  EXPECT_TRUE(std::ranges::any_of(record(other, kAbridging), differs));
}

}  // namespace
}  // namespace simclock::records
