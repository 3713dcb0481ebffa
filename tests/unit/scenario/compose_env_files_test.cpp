// Which env files are read, and what counts as white space in them. Each value is what `docker compose config` gives.

#include "unit/scenario/compose_folder.h"

namespace simclock::scenario {
namespace {

using ::testing::HasSubstr;

class ComposeEnvFiles : public ComposeTest {
 protected:
  [[nodiscard]] std::string a_of(const std::string& text, const Strings& flags = {}) const {
    return environment_of(load(text, flags).guests.at(0))["A"];
  }
};

TEST_F(ComposeEnvFiles, VariablesChooseTheProjectsFiles) {
  folder_.write(".env", "STAGE=dev\n");
  folder_.write("one.env", "STAGE=one\n");
  folder_.write("two.env", "STAGE=${STAGE}-two\n");
  const std::string text = service("environment: ['A=${STAGE:-none}']");
  const std::string files = (folder_.path / "one.env,").string() + (folder_.path / "two.env").string();
  EXPECT_EQ(a_of(text, {"env.COMPOSE_ENV_FILES=" + files}), "one-two");
  EXPECT_EQ(a_of(text, {"env.COMPOSE_DISABLE_ENV_FILE=true"}), "none");
  EXPECT_EQ(a_of(text, {"env.COMPOSE_DISABLE_ENV_FILE=0"}), "dev");
  EXPECT_THAT(error(text, {"env.COMPOSE_ENV_FILES=absent"}), HasSubstr("COMPOSE_ENV_FILES: "));
}

TEST_F(ComposeEnvFiles, AFileThatIsNamedAgainKeepsItsFirstPlace) {
  folder_.write("one.env", "A=1\n");
  folder_.write("two.env", "A=2\n");
  EXPECT_EQ(a_of(service("env_file: [one.env, two.env, one.env]")), "2");
  EXPECT_EQ(a_of(service("env_file: [one.env, two.env, ./one.env]")), "1");
  EXPECT_EQ(a_of(service("extends: t, env_file: one.env") + "  t: {<<: *app, env_file: [one.env, two.env]}"), "2");
}

TEST_F(ComposeEnvFiles, UnicodesWhiteSpaceIsTrimmed) {
  for (const char* line : {"A=à\u00a0", "A=\u00a0à\u2003 # note", "\u3000A\u00a0=à\r"}) {
    folder_.write("pasted.env", std::string(line) + "\n");
    EXPECT_EQ(a_of(service("env_file: pasted.env")), "à") << line;
  }
}

}  // namespace
}  // namespace simclock::scenario
