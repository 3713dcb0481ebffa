#include "cluster/agent/kept_records.h"

#include <gtest/gtest.h>

#include "records/format/segment_file.h"
#include "records/recorder.h"

namespace simclock::cluster {
namespace {

using records::start_of;

class KeptRecordsTest : public testing::Test {
 protected:
  void record(KeptRecords& kept, int64_t intervals) {
    for (; intervals > 0; --intervals) {
      engine::Recorded recorded{0, recorder_.take_segment(start_of(++reached_))};
      kept.add(recorded);
      last_ = records::read_header(recorded.segment.file);
    }
  }

  records::Recorder recorder_{{.duration = 1h}, {0}, kStart};
  int64_t reached_ = 0;
  records::SegmentHeader last_;
};

TEST_F(KeptRecordsTest, BeginATapeShortlyBeforeTheCheckpointOnWhichLaterSegmentsFollow) {
  KeptRecords kept(1 << 20);
  record(kept, 1010);
  kept.forget_before(start_of(1000));
  EXPECT_TRUE(kept.has_all_since(start_of(1000)));
  std::vector<records::SegmentHeader> tape;
  kept.begin_new_tapes(
      [&](const engine::Recorded& each) { tape.push_back(records::SegmentFile(each.segment.file).header()); });
  record(kept, 1);
  tape.push_back(last_);
  EXPECT_LT(tape.size(), 100U);
  EXPECT_EQ(tape[0].fresh, 1U);
  EXPECT_LE(tape[0].from, start_of(1000));
  for (size_t at = 0; at < tape.size(); ++at) {
    EXPECT_EQ(tape[at].sequence, at);
    EXPECT_EQ(tape[at].previous_checksum, at == 0 ? 0 : tape[at - 1].checksum);
  }
}

TEST_F(KeptRecordsTest, AreGivenUpBeyondTheirLimitUntilALaterCheckpoint) {
  KeptRecords kept(50'000);
  record(kept, 1000);
  EXPECT_FALSE(kept.has_all_since(start_of(100)));
  for (int turn = 0; turn < 3; ++turn) {
    kept.forget_before(start_of(reached_));
    record(kept, 64);
  }
  EXPECT_TRUE(kept.has_all_since(start_of(reached_ - 10)));
}

}  // namespace
}  // namespace simclock::cluster
