#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <future>

#include "base/error.h"
#include "records/analysis/diff.h"
#include "records/analysis/exports.h"
#include "records/analysis/log_lines.h"
#include "records/analysis/text.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string> split(std::string text, const char* separator) {
  std::vector<std::string> parts;
  boost::trim_right(text);
  return boost::split(parts, text, boost::is_any_of(separator));
}

template <class Write>
std::string text_of(const ResultsFolder& folder, Write write, const Filter& filter = {}) {
  TextSink sink;
  write(SavedRun(folder.path), filter, sink);
  return sink.text;
}

std::string logs_of(const ResultsFolder& folder, const Filter& filter = {}, bool follow = false) {
  TextSink sink;
  write_logs(SavedRun(folder.path), filter, false, follow, sink);
  return sink.text;
}

Story three_packets() {
  Story story = make_story("", 0);
  const Bytes bytes = tcp_packet({1}, {2}, {}, as_view("hello"));
  story.packets = {{0, 2, at_ns(2000), at_ns(50'000), at_ns(50'000), Fate::kDelivered, bytes},
                   {0, 1, at_ns(1000), kStart + 30ms, kStart, Fate::kLoss, bytes},
                   {1, 0, kStart + 1s, kStart + 1'031ms, kStart + 1'031ms, Fate::kDelivered, bytes}};
  return story;
}

TEST(Csv, HasEachFateInOrderOfSending) {
  EXPECT_EQ(ResultsFolder(three_packets()).csv(),
            "sent_ns,arrival_ns,delivered_ns,src,dst,protocol,src_port,dst_port,bytes,fate,dropped_on,retransmission\n"
            "1000,,,g0,g1,tcp,40000,7000,57,loss,b>a,0\n"
            "2000,50000,50000,g0,g2,tcp,40000,7000,57,delivered,,0\n"
            "1000000000,,,g1,g0,tcp,40000,7000,57,in_flight,,0\n");
}

TEST(Csv, FiltersGiveTheMatchingRowsOfTheWhole) {
  const ResultsFolder folder(make_story("", 150'000), {.intervals_in_segment = 1, .early_segments = true});
  const auto all = split(folder.csv(), "\n");
  for (const Duration from : {0ms, 100ms, 450ms, 500ms, 599ms, 600ms, 930ms}) {
    const Filter filter{SavedRun(folder.path).select_guests({"g[3]"}), kStart + from, kStart + from + 65ms};
    std::vector<std::string> expected = {all[0]};
    std::copy_if(all.begin() + 1, all.end(), std::back_inserter(expected), [&](const std::string& row) {
      return filter.has(at_ns(std::stoll(row))) && row.find(",g3,") != std::string::npos;
    });
    EXPECT_GT(expected.size(), 1000);
    EXPECT_TRUE(split(text_of(folder, write_packets_csv, filter), "\n") == expected) << from.count();
  }
}

TEST(Csv, KeepsTextAsText) {
  EXPECT_EQ(csv_field("db0"), "db0");
  EXPECT_EQ(csv_field("Washington, \"DC\""), "\"Washington, \"\"DC\"\"\"");
  EXPECT_EQ(csv_field("=1+1"), "'=1+1");
}

TEST(Pcap, ShowsAGuestsPacketsWhenItSawThem) {
  const ResultsFolder folder(three_packets());
  const auto nanoseconds_of = [&](const std::vector<std::string>& guests) {
    const std::string pcap = text_of(folder, write_pcap, {SavedRun(folder.path).select_guests(guests)});
    std::vector<int64_t> times;
    for (size_t at = 24; at < pcap.size(); at += 16 + 52) {
      const auto record = load<std::array<uint32_t, 4>>(&as_view(pcap)[at]);
      EXPECT_THAT(record, testing::ElementsAre(testing::_, testing::_, 52, 57));
      times.push_back((record[0] - int64_t{1'893'456'000}) * 1'000'000'000 + record[1]);
    }
    return times;
  };
  EXPECT_THAT(nanoseconds_of({}), testing::ElementsAre(1000, 2000, 1'000'000'000));
  EXPECT_THAT(nanoseconds_of({"g2"}), testing::ElementsAre(50'000));
  EXPECT_THAT(nanoseconds_of({"g1"}), testing::ElementsAre(1'000'000'000));
}

TEST(Pcap, RefusesDatesThatItCannotHold) {
  EXPECT_THAT([] { text_of(ResultsFolder(make_story("epoch: 2110-01-01")), write_pcap); },
              ThrowsMessage<InputError>(HasSubstr("2106")));
  EXPECT_GT(text_of(ResultsFolder(make_story("epoch: 2106-01-01")), write_pcap).size(), 24U);
}

TEST(Grants, AreListedFromAFullTrace) {
  const auto rows = split(text_of(ResultsFolder(make_story("trace: full")), write_grants_csv), "\n");
  ASSERT_EQ(rows.size(), 26);
  EXPECT_EQ(rows[0], "guest,horizon_ns,latest_read_ns");
  EXPECT_EQ(rows[2], "g1,41000000,40000000");
}

// As those of releases before 0.4.0.
TEST(SavedRun, AWildcardTakesNoLongerNamesFromResultsThatNameNoGroups) {
  const ResultsFolder folder(make_story());
  SavedRun run(folder.path);
  run.scenario.guests = {{.name = "db1"}, {.name = "db2"}, {.name = "db10"}};
  EXPECT_EQ(run.select_guests({"db?"}), (std::vector{true, true, false}));
  EXPECT_EQ(run.select_guests({"*1"}), (std::vector{true, false, false}));
  EXPECT_EQ(run.select_guests({"d?"}), (std::vector{true, true, true}));
}

TEST(Trace, SaysWhatWasNotRecorded) {
  EXPECT_THAT([] { text_of(ResultsFolder(make_story()), write_grants_csv); },
              ThrowsMessage<InputError>(HasSubstr("trace: full")));
  EXPECT_THAT([] { text_of(ResultsFolder(make_story("trace: off")), write_pcap); },
              ThrowsMessage<InputError>(HasSubstr("trace: headers")));
  EXPECT_THAT([] { return SavedRun(ResultsFolder(make_story()).path).select_guests({"g9"}); },
              ThrowsMessage<InputError>(HasSubstr("unknown guest 'g9'")));
  EXPECT_THAT([] { return SavedRun(ResultsFolder().path); },
              ThrowsMessage<InputError>(HasSubstr("not a results folder")));
}

TEST(Logs, JoinPiecesIntoLinesAndMergeByTime) {
  Story story = make_story("", 0);
  story.outputs = {{2, kStart + 1ms, "half"},
                   {0, kStart + 2ms, "one\n\ntwo\n", guest::OutputStream::kStderr},
                   {0, kStart + 3ms, "getpid()\n", guest::OutputStream::kStrace},
                   {2, kStart + 250ms, " a line\nno newline"}};
  const ResultsFolder folder(story, {.workers = {{2, 3}, {0, 1}}});
  EXPECT_EQ(logs_of(folder),
            "   0.002000000 g0 stderr one\n"
            "   0.002000000 g0 stderr \n"
            "   0.002000000 g0 stderr two\n"
            "   0.250000000 g2 stdout half a line\n"
            "   0.250000000 g2 stdout no newline\n");
  EXPECT_EQ(logs_of(folder, {.guests = {false, false, true, false}, .until = kStart + 200ms}), "");
  EXPECT_EQ(logs_of(folder, {.guests = {false, false, true, false}, .until = kStart + 251ms}),
            "   0.250000000 g2 stdout half a line\n"
            "   0.250000000 g2 stdout no newline\n");
}

TEST(Logs, FollowARunThroughARecoveryToItsEnd) {
  const Story story = make_story();
  ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story, {.until = kStart + 600ms}));
  writer.publish(kStart + 400ms);

  struct WatchedSink final : ByteSink {
    void write(ByteView bytes) override {
      if (text.empty() && !bytes.empty()) {
        started.set_value();
      }
      text += as_text(bytes);
    }
    std::promise<void> started;
    std::string text;
  } sink;
  const auto started = sink.started.get_future();
  auto follower = std::async(std::launch::async, [&] { write_logs(SavedRun(folder.path), {}, false, true, sink); });
  started.wait();
  add_all(writer, record(story, {.number = 1, .workers = {{0, 1}, {2, 3}}, .from = kStart + 200ms}));
  writer.finish(story.end);
  follower.get();
  EXPECT_EQ(sink.text, logs_of(ResultsFolder(story)));
}

std::string diff_of(const Story& a, const Story& b) {
  const ResultsFolder first(a);
  const ResultsFolder second(b, {.workers = {{0, 3}, {1, 2}}});
  const Comparison comparison = compare_runs(SavedRun(first.path), SavedRun(second.path));
  EXPECT_EQ(comparison.same, first.totals.digest == second.totals.digest);
  return comparison.text;
}

TEST(Diff, FindsNothingBetweenPlacementsOrTraceLevels) {
  EXPECT_THAT(diff_of(make_story(), make_story("trace: full")), HasSubstr("the same packets and output"));
}

TEST(Diff, NamesTheFirstPacketThatDiffers) {
  Story changed = make_story();
  changed.packets[700].fate = Fate::kLoss;
  changed.outputs[20].text = "later";
  EXPECT_THAT(diff_of(make_story(), changed),
              AllOf(HasSubstr("part at " + seconds_text(changed.packets[700].sent) + " s, in a packet"),
                    HasSubstr("bytes, delivered"), HasSubstr("bytes, loss")));
}

TEST(Diff, NamesTheFirstLineThatDiffers) {
  Story changed = make_story();
  changed.outputs[9].text = "tock 9\n";
  changed.packets[1500].fate = Fate::kLoss;
  EXPECT_THAT(diff_of(make_story(), changed),
              AllOf(HasSubstr("0.360000000 s, g1 stdout line 3: tick 9"), HasSubstr("line 3: tock 9")));
}

TEST(Diff, FindsAPayloadByteOnlyInAFullTrace) {
  for (const auto& [level, words] :
       {std::pair{"trace: full", "from byte 56"}, {"trace: headers", "With `trace: full`"}}) {
    Story story = three_packets();
    story.scenario = make_story(level, 0).scenario;
    Story changed = story;
    changed.packets[0].bytes.back() = 'O';
    EXPECT_THAT(diff_of(story, changed), HasSubstr(words));
  }
}

}  // namespace
}  // namespace simclock::records
