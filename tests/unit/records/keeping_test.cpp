// A results folder may hold the last copy of something, and one bad entry must cost no more than itself.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <regex>

#include "records/analysis/audit/audit.h"
#include "records/analysis/recount.h"
#include "records/store/file_choice.h"
#include "records/store/folder_tree.h"
#include "records/store/run_description.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

bool passes_audit(const ResultsFolder& folder) {
  SavedRun run(folder.path);
  return audit(run).passed();
}

void flip_byte(const ResultsFolder& folder, const std::string& name, size_t at) {
  std::string bytes = folder.read(name);
  bytes.at(at) ^= 1;
  folder.write(name, bytes);
}

TEST(GuestsFiles, MayLieDeeperThanAPathCanName) {
  Story story = make_story("", 10);
  std::string path = "deep";
  for (int level = 0; level < 60; ++level, path += "/" + std::string(200, 'd')) {
    story.files.push_back({3, path, S_IFDIR | 0755, ""});
  }
  story.files.push_back({3, path, S_IFREG | 0644, "at the bottom"});
  story.files.push_back({3, path + "-link", S_IFLNK | 0777, "somewhere"});
  story.files.push_back({3, "deep/after", S_IFREG | 0644, "near the top"});
  const ResultsFolder folder(story);
  ResultsWriter again(folder.path, story.scenario);
  again.finish(story.end);
  again.close();

  FolderCursor cursor(folder.path / "guests/g3/files");
  Bytes found(100);
  found.resize(cursor.locate(path).open(O_RDONLY).read_fully(found));
  EXPECT_EQ(as_text(found), "at the bottom");
  EXPECT_EQ(folder.read("guests/g3/files/deep/after"), "near the top");
  EXPECT_TRUE(passes_audit(folder));
  remove_tree(folder.path / "guests/g3/files/deep");
  EXPECT_FALSE(passes_audit(folder));
}

TEST(GuestsFiles, OfEarlierReleasesCanBeHadWithoutTheFirstThatHasTheirContents) {
  const std::string table = std::string(9000, 't') + "end";
  Story story = make_story("", 10);
  story.files = {{0, "table", S_IFREG | 0644, table},
                 {1, "data", S_IFDIR | 0755, ""},
                 {1, "data/table", S_IFREG | 0644, table, true},
                 {1, "own", S_IFREG | 0644, "own"},
                 {1, "twin", S_IFREG | 0600, table, true}};
  const ResultsFolder folder(story);
  const SavedRun run(folder.path);
  const ScratchFolder out;
  FileUnpacker unpacker([&](GuestId) { return out.path; }, {});
  FileChoice(run.folder, run.manifest, keeps_of(run.scenario))
      .replay_some([](const LeftFile& file, Chosen) { return file.guest == 1; },
                   std::bind_front(&FileUnpacker::add, &unpacker),
                   [&](const LeftFile& file, uint64_t offset, ByteView bytes) {
                     file.guest == 1 ? unpacker.add_contents(file, offset, bytes) : void();
                   });
  EXPECT_TRUE(unpacker.finish().empty());
  EXPECT_EQ(out.read("data/table"), table);
  EXPECT_EQ(out.read("twin"), table);
  EXPECT_EQ(out.read("own"), "own");
  EXPECT_FALSE(fs::exists(out.path / "table"));
}

TEST(GuestsNames, ThatArePathsAreDamage) {
  const Story story = make_story("", 10);
  const ResultsFolder folder(story);
  const auto read_with = [&](const std::string& name, const std::vector<std::string>& patterns) {
    scenario::Scenario forged = story.scenario;
    forged.guests[1].name = name;
    RecordsManifest manifest = read_manifest(folder.path);
    describe_run(folder.path, forged, manifest);
    write_manifest(folder.path, manifest, replace_file);
    return SavedRun(folder.path, patterns).name_of(1);
  };
  EXPECT_EQ(read_with("a..b", {}), "a..b");
  for (const std::string name : {"/home/user/.ssh", "../up", "a/b", "..", ".", ""}) {
    EXPECT_THROW(read_with(name, {}), DamagedRecords) << name;
    EXPECT_THROW(read_with(name, {"g0"}), DamagedRecords) << name;
  }
}

TEST(GuestsFiles, GetOtherNamesWhereTheirOwnCannotBeHad) {
  Story story = make_story("", 10);
  for (const char* contents : {"old", "new"}) {
    story.files.push_back({3, "crash", S_IFDIR | 0755, ""});
    story.files.push_back({3, "crash/core", S_IFREG | 0644, contents});
  }
  story.files.push_back({3, "crash/", S_IFREG | 0644, "nameless"});
  story.files.push_back({3, "..", S_IFREG | 0644, "dots"});
  story.files.push_back({3, std::string(300, 'n'), S_IFREG | 0644, "long"});
  const ResultsFolder folder(story);
  EXPECT_EQ(folder.read("guests/g3/files/crash/core"), "old");
  EXPECT_EQ(folder.read("guests/g3/files/crash~2/core"), "new");
  EXPECT_EQ(folder.read("guests/g3/files/crash~2/~2"), "nameless");
  EXPECT_EQ(folder.read("guests/g3/files/..~2"), "dots");
  EXPECT_EQ(folder.read("guests/g3/files/" + std::string(253, 'n') + "~2"), "long");
  EXPECT_TRUE(passes_audit(folder));
}

TEST(GuestsFiles, OneThatCannotBeWrittenCostsOnlyItself) {
  Story story = make_story("", 10);
  story.files.push_back({3, "bad", S_IFLNK | 0777, std::string(5000, 't')});
  story.files.push_back({3, "good", S_IFREG | 0644, "kept"});
  const ResultsFolder folder;
  for (const bool has_files_already : {false, true}) {
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, record(story));
    writer.finish(story.end);
    if (has_files_already) {
      EXPECT_THAT(writer.missing_files(), ElementsAre());
    } else {
      EXPECT_THAT(writer.missing_files(), ElementsAre(HasSubstr("guests/g3/files/bad could not be written")));
    }
    EXPECT_EQ(folder.read("guests/g3/files/good"), "kept");
    EXPECT_EQ(folder.read("guests/g2/files/data/result.txt"), "42\n");
    EXPECT_EQ(fs::exists(folder.path / "guests/g3/files/bad"), has_files_already);
    folder.write("guests/g3/files/bad", "the last copy");
  }
}

TEST(DamagedFolder, LosesNothingMoreByBeingOpened) {
  const Story story = make_story();
  for (const std::string damaged : {"records/e0-w0.tape", "records/manifest.json"}) {
    const ResultsFolder folder(story);
    flip_byte(folder, damaged, fs::file_size(folder.path / damaged) / 3);
    const std::string output = folder.read("guests/g1/stdout");
    const std::string tape = folder.read("records/e0-w0.tape");
    flip_byte(folder, "guests/g1/stdout", 0);
    for (int tries = 0; tries < 2; ++tries) {
      ResultsWriter(folder.path, story.scenario).close();
      EXPECT_EQ(folder.read("guests/g1/stdout").substr(1), output.substr(1)) << damaged;
      EXPECT_TRUE(folder.read("records/e0-w0.tape") == tape) << damaged;
    }
    ResultsWriter writer(folder.path, story.scenario);
    add_all(writer, record(story));
    writer.finish(story.end);
    EXPECT_TRUE(passes_audit(folder));
  }
}

TEST(Manifest, WithAnyBitFlippedIsRefusedOrReadsAsBefore) {
  const ResultsFolder folder(make_story("", 10), {.workers = {{0, 1}, {2, 3}}});
  const std::string sound = folder.read("records/manifest.json");
  for (size_t bit = 0; bit < sound.size() * 8; ++bit) {
    std::string text = sound;
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << bit % 8));
    folder.write("records/manifest.json", text);
    try {
      write_manifest(folder.path, read_manifest(folder.path));
    } catch (const DamagedRecords&) {
      continue;
    }
    ASSERT_EQ(folder.read("records/manifest.json"), sound) << text;
  }
}

TEST(Manifest, WithNoChecksumIsHeldToTheTapes) {
  const ResultsFolder folder(make_story("", 10), {.workers = {{0, 1}, {2, 3}}});
  const std::string summed = folder.read("records/manifest.json");
  const std::string sound = std::regex_replace(summed, std::regex(R"("checksum":"\w+",|"takeovers":\[\],)"), "");
  folder.write("records/manifest.json", sound);
  ASSERT_FALSE(read_manifest(folder.path).had_checksum);
  const auto facts = [&] {
    const SavedRun run(folder.path);
    recount(run);
    return std::tuple(run.manifest.saved_until, run.manifest.run_end, run.manifest.lag, run.manifest.tapes);
  };
  const auto before = facts();
  for (size_t bit = 0; bit < sound.size() * 8; ++bit) {
    std::string text = sound;
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << bit % 8));
    folder.write("records/manifest.json", text);
    try {
      EXPECT_TRUE(facts() == before) << text;
    } catch (const DamagedRecords&) {
      continue;
    }
  }
}

TEST(ShownOutput, IsNotTakenBackWhenTheDiskFailsAfterIt) {
  const Story story = make_story();
  const ResultsFolder folder;
  ResultsWriter writer(folder.path, story.scenario);
  add_all(writer, record(story));
  fs::remove(manifest_path(folder.path));
  fs::create_directory(manifest_path(folder.path));
  EXPECT_THROW(writer.publish(kStart + 300ms), std::system_error);
  const std::string shown = folder.read("guests/g1/stdout");
  EXPECT_NE(shown, "");
  writer.close();
  EXPECT_EQ(folder.read("guests/g1/stdout"), shown);
}

}  // namespace
}  // namespace simclock::records
