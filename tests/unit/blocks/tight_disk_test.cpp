// The real store on a disk with a drawn size, quota and delay in freeing room, beside a model of what its files hold.

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <deque>
#include <numeric>
#include <set>

#include "blocks/adoption.h"
#include "modelled_file.h"
#include "support/scratch_folder.h"

namespace simclock::blocks {
namespace {

namespace fs = std::filesystem;

// While one exists, `statvfs` and `write` in this program go by it.
struct TightDisk {
  static inline TightDisk* current = nullptr;

  explicit TightDisk(Random& random)
      : size((24 + random.below(90)) * kMiB),
        quota(random.chance(0.3) ? size / 2 + random.below(size / 2) : size),
        delay(random.chance(0.5) ? random.below(4) : 0) {
    current = this;
  }
  TightDisk(const TightDisk&) = delete;
  ~TightDisk() { current = nullptr; }

  // A file with several names counts once.
  [[nodiscard]] uint64_t in_files() const {
    std::map<ino_t, uint64_t> sizes;
    for (const auto& entry : fs::recursive_directory_iterator(folder.path)) {
      if (struct stat status{}; lstat(entry.path().c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
        sizes[status.st_ino] = status.st_size;
      }
    }
    return std::accumulate(sizes.begin(), sizes.end(), uint64_t{0},
                           [](uint64_t sum, const auto& file) { return sum + file.second; });
  }
  uint64_t taken() {
    const uint64_t now = in_files();
    freed.back() += std::max(last, now) - now;
    last = now;
    return delay == 0 ? now : std::accumulate(freed.begin(), freed.end(), now);
  }
  void let_time_pass() {
    taken();
    freed.push_back(0);
    freed.size() > delay + 1 ? freed.pop_front() : void();
  }

  ScratchFolder folder;
  uint64_t size;
  uint64_t quota;  // Which statvfs does not show.
  size_t delay;
  std::deque<uint64_t> freed{0};  // In each of the last steps.
  uint64_t last = 0;
  uint64_t least_free = size;  // After any write.
};

struct Checkpoint {
  fs::path folder;
  std::vector<std::vector<uint64_t>> numbers;
  std::vector<std::vector<Place>> places;
  std::vector<PackIds> packs;

  [[nodiscard]] fs::path path_of(PackId pack) const { return folder / std::to_string(pack); }
};

class TightHost {
 public:
  explicit TightHost(uint64_t seed) : random_(seed, "tight disk"), disk_(random_) { start(); }

  void run() {
    for (int step = 0; step < 40 && !testing::Test::HasFailure(); ++step) {
      disk_.let_time_pass();
      const uint64_t kind = random_.below(10);
      kind < 5 ? change_or_go_back() : kind < 8 ? take_checkpoint(false) : kind < 9 ? go_back() : settle();
      check();
    }
    take_checkpoint(true);
    go_back();
    check();
    // Only what no writer has asked for may come near the room for votes.
    EXPECT_GE(disk_.least_free, kLeastDiskToVote);
    std::ranges::for_each(files_, [](File& file) { file.fill(0); });
    files_.front().settle();
    committed_ ? void(fs::remove_all(committed_->folder)) : void();
    EXPECT_EQ(disk_.in_files() + files_.front().store.bytes_on_disk(), 0);
    const RoomTally& room = files_.front().store.room();
    EXPECT_EQ(room.reserved_bytes, room.settled_bytes);
  }

 private:
  static constexpr uint32_t kWriters = 2;
  static constexpr size_t kBlocks = 12 * kBlocksInAMiB;

  // Returns false if the disk had no room for it.
  static bool fits(const std::function<void()>& work) try {
    work();
    return true;
  } catch (const std::system_error& error) {
    return is_lack_of_room(error) ? false : throw;
  }

  void start() {
    counted_.reset();
    files_.clear();
    fs::remove_all(scratch_);
    fs::create_directory(scratch_);
    const FileDescriptor memory = Store::create(scratch_, kWriters);
    for (uint32_t writer = 0; writer < kWriters; ++writer) {
      files_.emplace_back(memory, writer, kBlocks);
    }
    counted_.emplace(files_.front().store.room());
  }

  void settle() {
    fits([&] { files_.front().settle(); });
  }

  void change() {
    File& file = files_[random_.below(kWriters)];
    const size_t span = 1 + random_.below(kBlocks);
    const bool frees = random_.chance(0.15);
    for (size_t count = random_.below(2 * kBlocks); count > 0; --count) {
      // Some are blocks that the other writer has too.
      const size_t at = random_.below(span);
      file.write(at, frees ? 0 : random_.chance(0.2) ? files_[random_.below(kWriters)].numbers[at] : ++last_number_);
      count % 1000 == 0 ? settle() : void();
    }
  }

  // A worker whose blocks fit nowhere ends.
  void change_or_go_back() {
    if (!fits([&] { change(); })) {
      const uint64_t others = disk_.in_files() - files_.front().store.bytes_on_disk();
      const bool could_fit = disk_.delay == 0 && disk_.quota == disk_.size && !committed_ && others == 0 &&
                             disk_.size > 1.5 * kWriters * kBlocks * kBlockBytes + 2 * kMostSlots * kBlockBytes;
      EXPECT_FALSE(could_fit) << "the files were refused on a disk of " << disk_.size;
      go_back();
    }
  }

  // The guests run on between the listings and the publishing. Final files are listed in the same way.
  void take_checkpoint(bool is_final) {
    Checkpoint next{disk_.folder.path / std::to_string(++last_number_)};
    fs::create_directory(next.folder);
    Keeper keeper(files_.front().store);
    std::deque<Listing> listings;
    bool have_files_fitted = true;
    for (File& file : files_) {
      Listing& listing = listings.emplace_back(file.store);
      std::vector<Place>& places = next.places.emplace_back(kBlocks);
      const auto list = [&] {
        std::ranges::transform(file.blocks, places.begin(), std::bind_front(&Listing::place_of, &listing));
        next.packs.resize(listings.size());
        next.packs.back() = listing.take_packs();
        return slots_at(places);
      };
      have_files_fitted &= fits([&] {
        for (SlotsByPack slots = list(); is_final && !keeper.gather_final_blocks(slots);) {
          slots = list();
        }
      });
      next.numbers.push_back(file.numbers);
      if (!is_final && have_files_fitted && random_.chance(0.4)) {
        have_files_fitted = fits([&] { change(); });
      }
    }
    const bool is_whole = have_files_fitted && !random_.chance(0.1) && fits([&] {
                            for (const PackIds& packs : next.packs) {
                              for (const auto& [number, id] : packs) {
                                const PackSummary summary = keeper.publish(number, next.path_of(id), RoomFor::kSpare);
                                EXPECT_EQ(summary.checksum, hash64(as_view(read_file(next.path_of(id)))));
                              }
                            }
                          });
    for (const Listing& listing : listings) {
      std::ranges::for_each(listing.pinned(), [&](const auto& pack) { keeper.unpin(pack.first); });
    }
    const std::optional<Checkpoint> gone = is_whole ? std::exchange(committed_, std::move(next)) : std::move(next);
    gone ? void(fs::remove_all(gone->folder)) : void();
    have_files_fitted ? void() : go_back();
  }

  static SlotsByPack slots_at(const std::vector<Place>& places) {
    SlotsByPack slots;
    for (const Place place : std::set(places.begin(), places.end())) {
      place != kNowhere ? slots[pack_of(place)].push_back(slot_of(place)) : void();
    }
    return slots;
  }

  // As after a crash, or into the same store as when guests move.
  void go_back() {
    if (!committed_ || random_.chance(0.5)) {
      start();
    }
    for (uint32_t writer = 0; committed_ && writer < kWriters; ++writer) {
      File& file = files_[writer];
      Adoption adoption(file.store, std::bind_front(&Checkpoint::path_of, &*committed_));
      adoption.begin(committed_->packs[writer], writer);
      file.fill(0);
      adoption.adopt(committed_->places[writer], file.blocks);
      file.numbers = committed_->numbers[writer];
    }
  }

  void check() {
    for (File& file : files_) {
      EXPECT_TRUE(file.is_right());
    }
  }

  Random random_;
  TightDisk disk_;
  fs::path scratch_ = disk_.folder.path / "scratch";
  std::deque<File> files_;
  std::optional<CountedStore> counted_;
  std::optional<Checkpoint> committed_;
  uint64_t last_number_ = 0;
};

class TightDisks : public testing::TestWithParam<int> {};

// Each of --gtest_repeat's rounds has other seeds.
TEST_P(TightDisks, LoseNoBlockAndLeakNoRoom) {
  static std::map<int, uint64_t> rounds;
  const uint64_t seed = 100 * rounds[GetParam()]++ + GetParam();
  SCOPED_TRACE(seed);
  TightHost(seed).run();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TightDisks, testing::Range(0, 12));

}  // namespace
}  // namespace simclock::blocks

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int statvfs(const char* /*path*/, struct statvfs* space) noexcept {
  *space = {.f_frsize = 1};
  if (auto* const disk = simclock::blocks::TightDisk::current) {
    space->f_blocks = disk->size;
    space->f_bfree = space->f_bavail = disk->size - std::min(disk->size, disk->taken());
  }
  return 0;
}

extern "C" ssize_t write(int file, const void* bytes, size_t count) {
  if (auto* const disk = simclock::blocks::TightDisk::current; disk != nullptr && file > STDERR_FILENO) {
    const uint64_t taken = disk->taken() + count;
    if (taken > disk->quota) {
      errno = disk->quota < disk->size ? EDQUOT : ENOSPC;
      disk->least_free = disk->quota < disk->size ? disk->least_free : 0;
      return -1;
    }
    disk->least_free = std::min(disk->least_free, disk->size - taken);
  }
  return syscall(SYS_write, file, bytes, count);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
