// A checkpoint does not read the pages of a large heap that the host says nobody has written.

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "bare_machine.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/random.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

bool host_can_watch() {
  const FileDescriptor faults(static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)));
  uffdio_api request{.api = UFFD_API, .features = 1 << 15};
  return faults && ioctl(faults.get(), UFFDIO_API, &request) == 0;
}

ptrdiff_t open_watchers() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
    return std::filesystem::read_symlink(entry) == "anon_inode:[userfaultfd]";
  });
}

// It reads every page all the same.
struct Doubter : Image {
  bool repeat_pages(Origin, size_t) override {
    doubts = true;
    return false;
  }
  void write_pages(Origin origin, ByteView pages) override {
    for (size_t at = 0; at < pages.size(); at += kPageSize) {
      const uint64_t hash = hashes[origin.address + at] = hash64(pages.subspan(at, kPageSize));
      if (const auto before = hashes_before.find(origin.address + at); doubts) {
        ++called_unchanged;
        wrongly += before != hashes_before.end() && before->second != hash ? 1 : 0;
      }
    }
    doubts = false;
    write(pages);
  }

  bool doubts = false;
  std::map<uint64_t, uint64_t> hashes_before;
  std::map<uint64_t, uint64_t> hashes;
  uint64_t called_unchanged = 0;
  uint64_t wrongly = 0;
};

class WatchedPagesTest : public BareMachine {
 protected:
  static constexpr uint64_t kPages = 24 * kMiB / kPageSize;
  static constexpr uint64_t kChangedAtOnce = 8 * kPageSize;

  void fill(Range range) {
    for (uint64_t page = range.start; page < range.end; page += kPageSize) {
      *reinterpret_cast<uint64_t*>(page + 8 * random_.below(kPageSize / 8)) = random_.next();
    }
  }

  void change_something(AddressSpace& space, Range heap) {
    const auto draw = [&] { return heap.start + random_.below(kPages / 8) * kChangedAtOnce; };
    const uint64_t start = draw();
    const Range part{start, start + kChangedAtOnce};
    const MapRequest afresh{start, part.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE | MAP_FIXED};
    const Machine::Scope scope(*machine_);
    switch (const uint64_t target = draw(); random_.below(5)) {
      case 0:
        // The host's own writes count too.
        ASSERT_EQ(getrandom(part.data(), 16, 0), 16);
        return;
      case 1:
        ASSERT_TRUE(space.discard(part));
        break;
      case 2:
        ASSERT_TRUE(space.protect(start, part.size(), PROT_NONE));
        ASSERT_TRUE(space.protect(start, part.size(), PROT_READ | PROT_WRITE));
        break;
      case 3:
        ASSERT_TRUE(target == start ||
                    space.remap({start, part.size(), part.size(), MREMAP_MAYMOVE | MREMAP_FIXED, target}));
        [[fallthrough]];
      default:
        ASSERT_TRUE(space.map(afresh));
    }
    fill({start, start + part.size() / 2});
  }

  Random random_{1, "watched pages"};
};

TEST_F(WatchedPagesTest, AreCalledUnchangedOnlyIfTheyAre) {
  AddressSpace& space = *new_space();
  const auto start = reinterpret_cast<uint64_t>(map(space, kPages * kPageSize));
  const Range heap{start, start + kPages * kPageSize};
  fill(heap);
  Doubter last;
  for (int round = 0; round < 8; ++round) {
    Doubter image;
    image.hashes_before = std::move(last.hashes);
    machine_->save(image, [](Machine&, ByteSink&) {});
    EXPECT_EQ(image.wrongly, 0U);
    EXPECT_EQ(image.called_unchanged > kPages / 2, round > 0 && host_can_watch()) << round;
    last = std::move(image);
    for (int changes = 0; changes < 20 && round < 7; ++changes) {
      change_something(space, heap);
    }
  }
  const uint64_t hash = hash64({heap.data(), heap.size()});
  Machine::destroy(*machine_);
  machine_ = &restore(kSlot, last);
  EXPECT_EQ(hash64({heap.data(), heap.size()}), hash);
}

TEST_F(WatchedPagesTest, FaultOnlyOnceIfTheSameFewAreWrittenAgainAndAgain) {
  constexpr uint64_t kWritten = 128;
  const auto start = reinterpret_cast<uint64_t>(map(*new_space(), kPages * kPageSize));
  fill({start, start + kPages * kPageSize});
  const auto faults_so_far = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  uint64_t faults = 0;
  for (int round = 0; round < 6; ++round) {
    Doubter image;
    machine_->save(image, [](Machine&, ByteSink&) {});
    faults -= faults_so_far();
    for (uint64_t page = 0; page < kPages; page += kPages / kWritten) {
      fill({start + page * kPageSize, start + (page + 1) * kPageSize});
    }
    faults += faults_so_far();
  }
  EXPECT_LT(faults, 3 * kWritten);
}

TEST_F(WatchedPagesTest, CanBeMovedWholeAndGrown) {
  AddressSpace& space = *new_space();
  auto start = reinterpret_cast<uint64_t>(map(space, kPages * kPageSize));
  const auto hash_heap = [&] { return hash64({reinterpret_cast<uint8_t*>(start), kPages * kPageSize}); };
  fill({start, start + kPages * kPageSize});
  const uint64_t hash = hash_heap();
  for (uint64_t size = kPages * kPageSize; size < 8 * kPages * kPageSize; size *= 2) {
    Doubter image;
    machine_->save(image, [](Machine&, ByteSink&) {});
    EXPECT_EQ(image.called_unchanged, 0U);
    const auto target = reinterpret_cast<uint64_t>(map(space, 2 * size));
    const Machine::Scope scope(*machine_);
    start = *space.remap({start, size, 2 * size, MREMAP_MAYMOVE | MREMAP_FIXED, target});
    EXPECT_EQ(hash_heap(), hash);
  }
}

TEST_F(WatchedPagesTest, OfForksAreNotReadEitherAndComeBackAsTheyWere) {
  static constexpr Range kHeap{Slot(kSlot).user().start + kGiB, Slot(kSlot).user().start + kGiB + kPages * kPageSize};
  const auto hash_heap = [](uint64_t) { return hash64({kHeap.data(), kHeap.size()}); };
  const auto change_a_page = [](uint64_t draw) -> uint64_t {
    // So few that a parent and its child often change the same one, and to the same value.
    return static_cast<bool>(UserPtr<uint64_t>{kHeap.start + draw % 16 * 300 * kPageSize}.write(draw / 16 % 3)) ? 1 : 0;
  };
  const auto fork_here = [](uint64_t) {
    return reinterpret_cast<uint64_t>(new std::shared_ptr<AddressSpace>(*Machine::current().space_with_turn()->fork()));
  };
  std::vector<AddressSpace*> spaces{new_space().get()};
  visit(*spaces[0], [](uint64_t) {
    return *Machine::current().space_with_turn()->map(
        {kHeap.start, kHeap.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED});
  });
  fill(kHeap);
  for (int round = 0; round < 16; ++round) {
    if (round % 3 == 1) {
      AddressSpace& parent = *spaces[round == 10 ? 1 : 0];
      spaces.push_back(reinterpret_cast<std::shared_ptr<AddressSpace>*>(visit(parent, fork_here))->get());
    }
    std::vector<uint64_t> hashes;
    for (AddressSpace* space : spaces) {
      EXPECT_EQ(visit(*space, change_a_page, random_.next()) + visit(*space, change_a_page, random_.next()), 2);
      hashes.push_back(visit(*space, hash_heap));
    }
    Doubter image;
    machine_->save(image, [](Machine&, ByteSink&) {});
    // A restore ends the watch, and so does the third fork, which moves the parent out of the worker.
    EXPECT_EQ(image.called_unchanged > kPages / 2, round % 4 > 0 && round != 7 && host_can_watch()) << round;
    EXPECT_LT(image.bytes.size(), kHeap.size() + 2 * kMiB) << round;
    if (round % 4 == 3) {
      Machine::destroy(*machine_);
      machine_ = &restore(kSlot, image);
      for (size_t index = 0; index < spaces.size(); ++index) {
        EXPECT_EQ(visit(*spaces[index], hash_heap), hashes[index]) << round;
      }
    }
  }
}

// A later process with the same number would take it for its own, and fail to move any memory.
TEST_F(WatchedPagesTest, HaveAWatcherThatEndsWithTheirProcess) {
  if (!host_can_watch()) {
    GTEST_SKIP() << "this host cannot watch pages";
  }
  std::shared_ptr<AddressSpace>& parent = new_space();
  const auto start = reinterpret_cast<uint64_t>(map(*parent, kPages * kPageSize));
  fill({start, start + kPages * kPageSize});
  fork(*parent);
  {
    const Machine::Scope scope(*machine_);
    parent.reset();
  }
  const ptrdiff_t before = open_watchers();
  Image image = save();
  EXPECT_EQ(open_watchers(), before + 1);
  Machine::destroy(*machine_);
  EXPECT_EQ(open_watchers(), before);
  machine_ = &restore(kSlot, image);
}

}  // namespace
}  // namespace simclock::machine
