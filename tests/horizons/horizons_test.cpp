// Real workers and relays, whose every access to shared memory and every message is ordered by a seed. A schedule fails
// if its result is not that of one worker, if a worker's own checks fail, or if only a timeout would move it on.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <tbb/global_control.h>

#include "blocks/keeper.h"
#include "horizons/conductor.h"
#include "horizons/draws.h"
#include "scenario/load.h"

namespace simclock::horizons {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSeedsOfATest = 25;
constexpr uint64_t kMostSteps = 500'000'000;

const char* const kOneSeed = std::getenv("SIMCLOCK_SEED");
const char* const kOtherSeeds = std::getenv("SIMCLOCK_SEEDS");

void disturb(Conductor& run, const scenario::Scenario& scenario, Random& random) {
  const uint64_t steps = uint64_t{1} << (6 + random.below(10));
  constexpr uint64_t kPause = 6;
  const bool only_pauses = random.chance(0.2);
  const bool only_silences = only_pauses || random.chance(0.3);
  for (uint64_t acts = random.below(only_silences ? 40 : 12); acts > 0; --acts) {
    run.let_run(steps);
    const uint64_t act = only_pauses ? kPause : only_silences ? 3 + random.below(4) : random.below(12);
    if (act < 3) {
      run.take_checkpoint(act > 0);
    } else if (act < 9) {
      run.replay(act < kPause);
    } else if (act == 9) {
      run.hold_and_release();
    } else if (act == 10) {
      run.move_to(draw_plan(scenario, random));
    } else {
      run.restart_on(draw_plan(scenario, random));
    }
  }
}

[[noreturn]] void run_seed(uint64_t seed, const fs::path& folder) {
  const tbb::global_control one_thread(tbb::global_control::max_allowed_parallelism, 1);
  Random random(seed, "horizons");
  const std::string text = draw_scenario(random);
  if (kOneSeed != nullptr) {
    fmt::print("{}\n", text);
  }
  const guest::World world(scenario::parse_scenario(text, folder / "scenario.json"), {folder, folder}, {});
  const blocks::Store store(blocks::Store::create(folder, 1), 0);
  blocks::set_host_store(store);
  guest::set_world(world);
  guest::sightings::prepare();
  const Conductor* running = nullptr;
  const auto give_up = [&](const std::string& why) {
    fmt::print("{}\n{}", why, kOneSeed != nullptr ? running->describe() : "");
    std::fflush(stdout);
    _exit(1);
  };
  Fibers all(Random(seed, "order"), uint64_t{2} << random.below(9), 1ns * (1 << random.below(12)));
  all.start(nullptr, [&] {
    Conductor alone(engine::Planner(world.scenario()).plan({.hosts = {{}}}), random, folder, false);
    running = &alone;
    const Outcome expected = alone.finish();
    Conductor run(draw_plan(world.scenario(), random), random, folder, kOneSeed != nullptr);
    running = &run;
    disturb(run, world.scenario(), random);
    run.finish() == expected ? _exit(0) : give_up("the result is not that of one worker");
  });
  all.run(kMostSteps, give_up);
}

class Horizons : public testing::TestWithParam<uint64_t> {};

TEST_P(Horizons, HoldInAnyOrder) {
  const std::string asked = kOneSeed != nullptr ? kOneSeed : kOtherSeeds != nullptr ? kOtherSeeds : "";
  const uint64_t first = asked.empty() ? GetParam() * kSeedsOfATest : std::stoull(asked);
  const uint64_t last = asked.empty() ? first + kSeedsOfATest - 1 : std::stoull(asked.substr(asked.find('-') + 1));
  const fs::path folder = fmt::format("{}simclock-horizons-{}", testing::TempDir(), getpid());
  for (uint64_t seed = first; seed <= last; ++seed) {
    fs::create_directory(folder);
    std::fflush(stdout);
    const pid_t child = fork();
    if (child == 0) {
      run_seed(seed, folder);
    }
    int status = -1;
    waitpid(child, &status, 0);
    fs::remove_all(folder);
    if (status != 0) {
      ADD_FAILURE() << "SIMCLOCK_SEED=" << seed << (WIFSIGNALED(status) ? " has crashed" : " has failed");
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Horizons, testing::Range<uint64_t>(0, 20));

}  // namespace
}  // namespace simclock::horizons
