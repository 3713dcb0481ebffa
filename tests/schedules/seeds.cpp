#include "schedules/seeds.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for.h>

namespace simclock::schedules {
namespace {

const char* const kOneSeed = std::getenv("SIMCLOCK_SEED");
const char* const kOtherSeeds = std::getenv("SIMCLOCK_SEEDS");

Process* tester = nullptr;
int failures_before = 0;

int count_failures() { return testing::UnitTest::GetInstance()->current_test_info()->result()->total_part_count(); }

void start_test(const std::function<void()>& test) {
  failures_before = count_failures();
  world().scheduler.start(*tester, [test] {
    test();
    std::fflush(stdout);
    _exit(has_failed() ? 1 : 0);
  });
}

// Returns true in the child. The parent waits for it, and fails if it does.
bool fork_and_wait(const std::string& what) {
  std::fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return true;
  }
  int status = -1;
  waitpid(child, &status, 0);
  if (status != 0) {
    ADD_FAILURE() << what << (WIFSIGNALED(status) ? " has crashed" : " has failed");
  }
  return false;
}

}  // namespace

void for_each_seed(uint64_t count, const std::function<void(uint64_t seed)>& test, uint64_t first_seed) {
  // TBB must know the real thread, and start no other. It would at the exit, if this were destroyed.
  [[maybe_unused]] static const auto* const one_thread =
      new tbb::global_control(tbb::global_control::max_allowed_parallelism, 1);
  tbb::parallel_for(0, 2, [](int) {});
  // Page faults would take most of the time.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);

  const std::string asked = kOneSeed != nullptr ? kOneSeed : kOtherSeeds != nullptr ? kOtherSeeds : "";
  const uint64_t first = asked.empty() ? first_seed : std::stoull(asked);
  const uint64_t last = asked.empty() ? first + count - 1 : std::stoull(asked.substr(asked.find('-') + 1));
  for (uint64_t seed = first; seed <= last && (!asked.empty() || !testing::Test::HasFailure()); ++seed) {
    if (fork_and_wait(fmt::format("SIMCLOCK_SEED={}", seed))) {
      World world(seed);
      tester = &world.scheduler.add_process(world.add_machine("test"));
      start_test([&] { test(seed); });
      world.scheduler.run();
    }
  }
}

bool has_failed() { return count_failures() > failures_before; }

void narrate(const std::function<std::string()>& text) {
  if (kOneSeed != nullptr) {
    fmt::print("{:.6f} {}: {}\n", in_seconds(world().age()), Scheduler::is_running() ? world().machine().name : "test",
               text());
    std::fflush(stdout);
  }
}

void if_all_lost_power(const std::function<void()>& test) {
  if (fork_and_wait("a trial of a power loss")) {
    for (Machine& machine : world().machines) {
      world().cut_power(machine);
    }
    tester->is_alive = false;
    tester = &world().scheduler.add_process(tester->machine);
    start_test(test);
  }
}

Tally::Tally()
    : count_(static_cast<uint64_t*>(
          mmap(nullptr, sizeof *count_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))) {}

Tally::~Tally() { munmap(count_, sizeof *count_); }

void Tally::expect_at_least(uint64_t least) const {
  if (kOneSeed == nullptr && kOtherSeeds == nullptr && !testing::Test::HasFailure()) {
    fmt::print("counted {}, and needs {}\n", *count_, least);
    EXPECT_GE(*count_, least);
  }
}

}  // namespace simclock::schedules
