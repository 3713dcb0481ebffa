// Spoils records behind their checksums, and sends them through every reader. A reader may refuse them, but must not
// crash, hang or throw anything else. SIMCLOCK_FUZZ_ROUNDS sets the length of a longer run, best done under sanitizers.

#include <gtest/gtest.h>

#include <cstdlib>
#include <functional>

#include "records/analysis/audit/audit.h"
#include "records/analysis/diff.h"
#include "records/analysis/exports.h"
#include "records/analysis/log_lines.h"
#include "records/store/block_index.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

void spoil(Bytes& bytes, Random& random) {
  const auto at = bytes.begin() + random.below(bytes.size() + 1);
  const uint64_t kind = random.below(5);
  if (at == bytes.end() || kind == 0) {
    bytes.insert(at, random.below(10) + 1, random.chance(0.5) ? 0xff : random.next());
  } else if (kind == 1) {
    bytes.erase(at, random.chance(0.2) ? bytes.end() : at + 1);
  } else {
    *at = kind == 2 ? random.next() : *at + random.below(5) - 2;
  }
}

Bytes repack(ByteView original, uint64_t previous_checksum, bool spoilt, Random& random) {
  SegmentFile file(original);
  SegmentHeader header = file.header();
  header.previous_checksum = previous_checksum;
  const uint64_t victim = random.chance(0.25) ? uint64_t{kDirectory} : random.below(kColumnCount + 2);
  ColumnWriters columns;
  for (size_t column = 0; column < kColumnCount; ++column) {
    Bytes bytes;
    for (ColumnReader reader = file.unpack(static_cast<Column>(column)); !reader.at_end();) {
      bytes.push_back(reader.byte());
    }
    if (spoilt && column == victim) {
      spoil(bytes, random);
    }
    columns[column].raw(bytes);
  }
  if (spoilt && victim >= kColumnCount) {
    mutable_bytes_of(header)[random.below(sizeof header)] ^= 1 << random.below(8);
  }
  return SegmentPacker().pack(header, columns);
}

// Returns whether the records were accepted.
bool attempt(const std::function<void()>& read) {
  try {
    read();
    return true;
  } catch (const DamagedRecords&) {
    return false;
  }
}

// Returns whether the audit passed.
bool read_every_way(const ResultsFolder& folder, const ResultsFolder& sound) {
  bool passed = false;
  TextSink sink;
  attempt([&] {
    SavedRun run(folder.path);
    passed = audit(run).passed();
    for (const auto write : {write_packets_csv, write_pcap, write_grants_csv, write_links_csv}) {
      attempt([&] { write(run, {}, sink); });
      attempt([&] { write(run, {.from = kStart + 450ms}, sink); });
    }
    attempt([&] { write_logs(run, {}, true, false, sink); });
    attempt([&] { compare_runs(run, SavedRun(sound.path)); });
  });
  return passed;
}

void gather(const Story& story, const std::vector<Bytes>& files) {
  const ResultsFolder folder;
  try {
    BlockIndex index;
    ResultsWriter writer(folder.path, story.scenario);
    for (const Bytes& file : files) {
      static_cast<void>(index.add(file));
      writer.add({}, file);
      writer.publish(check_segment(file).until);
    }
    writer.finish(story.end);
  } catch (const DamagedRecords&) {
  } catch (const std::system_error&) {
    // The disk refused a guest's file, such as one of an absurd size.
  }
}

TEST(Fuzz, ReadersRefuseOrReadSpoiltSegments) {
  const char* const setting = std::getenv("SIMCLOCK_FUZZ_ROUNDS");
  const int rounds = setting != nullptr ? std::stoi(setting) : 150;
  const Story story = make_story("trace: full\nwindow: 100us", 150);
  const Epoch epoch{.intervals_in_segment = 4, .early_segments = true};
  const auto segments = record(story, epoch);
  const ResultsFolder sound(story, epoch);
  const ResultsFolder folder(story, epoch);
  int refused = 0;
  for (int round = 0; round < rounds; ++round) {
    SCOPED_TRACE(round);
    Random random(round, "fuzz");
    const size_t victim = random.below(segments.size());
    std::vector<Bytes> files;
    std::string tape;
    for (const auto& each : segments) {
      const uint64_t previous = files.empty() ? 0 : load<SegmentHeader>(files.back().data()).checksum;
      files.push_back(repack(each.segment.file, previous, files.size() == victim, random));
      tape += as_text(files.back());
    }
    RecordsManifest manifest = read_manifest(sound.path);
    manifest.tapes.at({}).bytes = tape.size();
    manifest.tapes.at({}).files_at = 0;
    write_manifest(folder.path, manifest);
    folder.write("records/e0-w0.tape", tape);
    refused += read_every_way(folder, sound) ? 0 : 1;
    gather(story, files);
  }
  // Not all: port samples are in no hash, and bytes after a column's last record are never read.
  EXPECT_GT(refused, rounds / 3);
  EXPECT_LT(refused, rounds);
}

TEST(Fuzz, ReadersRefuseOrReadASpoiltManifest) {
  const Story story = make_story("trace: full", 100);
  const ResultsFolder sound(story);
  const ResultsFolder folder(story, {.workers = {{0, 1}, {2, 3}}});
  const std::string manifest = folder.read("records/manifest.json");
  Random random(1, "manifest");
  int refused = 0;
  for (size_t at = 0; at < manifest.size(); ++at) {
    if (std::isdigit(manifest[at]) != 0) {
      std::string changed = manifest;
      folder.write("records/manifest.json", changed.replace(at, 1, std::to_string(random.next() >> random.below(64))));
      refused += read_every_way(folder, sound) ? 0 : 1;
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace simclock::records
