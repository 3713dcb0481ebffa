#include "guest/vm/file_intake.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

namespace simclock::vm {
namespace {

using Kind = InitNotice::Kind;
using testing::ElementsAre;
using testing::HasSubstr;

class Transcript final : public guest::FileSink {
 public:
  void begin(std::string_view path, uint32_t /*mode*/) override { text.append(path).append("("); }
  void end_as_sent(const ContentId& /*id*/) override { text += "as sent) "; }
  bool end_as_other_name(uint64_t /*identity*/) override { return false; }
  void contents(uint64_t /*offset*/, ByteView bytes) override { text.append(as_text(bytes)); }
  void stored_blocks(uint64_t, std::span<const blocks::BlockId>) override { ADD_FAILURE(); }
  void end(uint64_t size) override { text += ")" + std::to_string(size) + " "; }

  std::string text;
};

void begin(FileIntake& intake, uint32_t depth, std::string_view name, std::string_view contents) {
  intake.on_notice({Kind::kFileBegin, depth, contents.empty() ? S_IFDIR : uint64_t{S_IFREG}}, as_view(name));
  intake.on_notice({Kind::kFileContents}, as_view(contents));
}

void give(FileIntake& intake, uint32_t depth, std::string_view name, std::string_view contents = "") {
  begin(intake, depth, name, contents);
  intake.on_notice({.kind = Kind::kFileEnd, .value = contents.size()}, {});
}

TEST(FileIntake, ASecondBootGivesOnlyWhatTheFirstCouldNot) {
  Transcript sink;
  FileIntake intake(sink);
  give(intake, 0, "folder");
  give(intake, 1, "a", "new");
  intake.on_notice({Kind::kFileLost, 1, EIO}, as_view("b"));
  intake.on_notice({Kind::kFilesDone}, {});
  EXPECT_FALSE(intake.has_all());
  EXPECT_THAT(intake.losses(), ElementsAre(HasSubstr("folder/b: Input/output error")));

  intake.begin_attempt();
  give(intake, 0, "a", "top");
  give(intake, 0, "folder");
  give(intake, 1, "a", "old");
  give(intake, 1, "b", "saved");
  intake.on_notice({Kind::kFilesDone}, {});
  EXPECT_TRUE(intake.has_all());
  EXPECT_EQ(sink.text, "folder()0 folder/a(new)3 a(top)3 folder/b(saved)5 ");
  EXPECT_TRUE(intake.losses().empty());
}

TEST(FileIntake, AFileThatAKernelStopsInIsEndedAndNamed) {
  Transcript sink;
  FileIntake intake(sink);
  begin(intake, 0, "log", "12");
  intake.on_failure("its kernel stopped");

  intake.begin_attempt();
  give(intake, 0, "log", "1234");
  give(intake, 0, "other", "x");
  intake.on_notice({Kind::kFilesDone}, {});
  EXPECT_EQ(sink.text, "log(12)2 other(x)1 ");
  EXPECT_THAT(intake.losses(), ElementsAre(HasSubstr("only the start of its file log")));
}

}  // namespace
}  // namespace simclock::vm
