#include <signal.h>
#include <unistd.h>

#include <set>

#include "bare_machine.h"

namespace simclock::machine {
namespace {

using HostProcessesTest = BareMachine;

uint64_t own_pid(uint64_t) { return getpid(); }
uint64_t increment_byte(uint64_t address) { return ++*reinterpret_cast<uint8_t*>(address); }
uint64_t is_mapped(uint64_t address) { return msync(reinterpret_cast<void*>(address), kPageSize, MS_ASYNC) == 0; }

TEST_F(HostProcessesTest, TheFirstSpaceLivesInTheWorkerAndTheNextBesideIt) {
  EXPECT_EQ(visit(*new_space(), own_pid), getpid());
  EXPECT_NE(visit(*new_space(), own_pid), getpid());
  EXPECT_EQ(machine_->host_process_count(), 1);
}

TEST_F(HostProcessesTest, AForkHasItsParentsMemoryAndNoOtherGuests) {
  Machine& neighbour = Machine::create(kSlot + 1, {});
  AddressSpace& parent = *new_space();
  uint8_t* byte = map(parent, kPageSize);
  *byte = 5;
  AddressSpace& child = *fork(parent);
  EXPECT_EQ(visit(child, increment_byte, reinterpret_cast<uint64_t>(byte)), 6);
  EXPECT_EQ(*byte, 5);
  EXPECT_FALSE(visit(child, is_mapped, Slot(kSlot + 1).arena().start));
  EXPECT_FALSE(visit(child, is_mapped, Slot(kSlot + 1).packed_arena().start));
  Machine::destroy(neighbour);
}

TEST_F(HostProcessesTest, AProcessEndsWithItsSpaceAndIsReaped) {
  AddressSpace& parent = *new_space();
  std::shared_ptr<AddressSpace>& child = fork(parent);
  const auto pid = static_cast<pid_t>(visit(*child, own_pid));
  {
    const Machine::Scope scope(*machine_);
    child.reset();
  }
  visit(parent, own_pid);
  EXPECT_EQ(machine_->host_process_count(), 0);
  EXPECT_EQ(kill(pid, 0), -1);
}

TEST_F(HostProcessesTest, AGuestThatKeepsForkingMovesOutOfTheWorker) {
  AddressSpace& parent = *new_space();
  uint8_t* byte = map(parent, kPageSize);
  *byte = 5;
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(visit(parent, own_pid), getpid());
    visit(*fork(parent), own_pid);
  }
  EXPECT_NE(visit(parent, own_pid), getpid());
  EXPECT_EQ(visit(parent, increment_byte, reinterpret_cast<uint64_t>(byte)), 6);
  EXPECT_FALSE(is_mapped(reinterpret_cast<uint64_t>(byte)));
}

class ForkingTest : public BareMachine {
 protected:
  // Gives the pid that the child had.
  uint64_t fork_and_exit(AddressSpace& parent) {
    using Held = std::shared_ptr<AddressSpace>;
    const auto fork_space = [](uint64_t space) {
      return reinterpret_cast<uint64_t>(new Held(*reinterpret_cast<AddressSpace*>(space)->fork()));
    };
    const auto exit = [](uint64_t child) -> uint64_t {
      delete reinterpret_cast<Held*>(child);
      return getpid();
    };
    const uint64_t child = visit(parent, fork_space, reinterpret_cast<uint64_t>(&parent));
    return visit(**reinterpret_cast<Held*>(child), exit, child);
  }
};

TEST_F(ForkingTest, AGuestThatKeepsForkingNeedsNoNewProcesses) {
  AddressSpace& parent = *new_space();
  *map(parent, kMiB) = 1;
  std::set<uint64_t> pids;
  for (int count = 0; count < 50; ++count) {
    pids.insert(fork_and_exit(parent));
  }
  EXPECT_LE(pids.size(), 3);
}

TEST_F(ForkingTest, IdleProcessesEndOnceTheForksHaveLongCeased) {
  AddressSpace& parent = *new_space();
  for (int count = 0; count < 5; ++count) {
    fork_and_exit(parent);
  }
  const auto pid = static_cast<pid_t>(fork_and_exit(parent));
  EXPECT_EQ(kill(pid, 0), 0);
  for (int grants = 0; grants < 20'000 && kill(pid, 0) == 0; ++grants) {
    visit(parent, own_pid);
  }
  EXPECT_EQ(kill(pid, 0), -1);
}

// These run a whole worker in a child of the test. Their name puts them first, before this process becomes one.
class WorkerDeathTest : public BareMachine {
 protected:
  void SetUp() override {}
  void TearDown() override {}

  AddressSpace& start_with_a_child() {
    BareMachine::SetUp();
    return *fork(*new_space());
  }
};

TEST_F(WorkerDeathTest, ItEndsIfAHostProcessIsKilled) {
  const auto lose_a_child = [this] {
    AddressSpace& child = start_with_a_child();
    kill(static_cast<pid_t>(visit(child, own_pid)), SIGKILL);
    visit(child, own_pid);
  };
  EXPECT_DEATH(lose_a_child(), "host process .* was killed from outside: Killed");
}

TEST_F(WorkerDeathTest, ItsHostProcessesDieWithIt) {
  // A death test ends only once every copy of its pipe is closed, which a survivor would prevent.
  const auto die_with_grandchildren = [this] {
    AddressSpace& child = start_with_a_child();
    const auto fork_again = [](uint64_t space) -> uint64_t {
      return new std::shared_ptr<AddressSpace>(*reinterpret_cast<AddressSpace*>(space)->fork()) != nullptr;
    };
    visit(child, fork_again, reinterpret_cast<uint64_t>(&child));
    kill(getpid(), SIGKILL);
  };
  EXPECT_EXIT(die_with_grandchildren(), testing::KilledBySignal(SIGKILL), "");
}

}  // namespace
}  // namespace simclock::machine
