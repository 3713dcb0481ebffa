#include "engine/host/spool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <future>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/error.h"
#include "base/on_exit.h"

namespace simclock::engine {
namespace {

constexpr uint64_t kBytesAddedAtOnce = 1 << 20;
// Enough packs to keep a few cores writing, while the worker fills the next.
constexpr uint64_t kBytesLentUnready = 128 << 20;
// A worker that has so much gets as much ready for its first checkpoint, which keeps ten cores writing.
constexpr uint64_t kLargeStateBytes = 384 << 20;

uint64_t stored_bytes(const CheckpointWritten& report) {
  uint64_t stored = 0;
  for (const WrittenPack& pack : report.pieces) {
    stored += pack.length;
  }
  return stored;
}

}  // namespace

void WritingCores::count_standing(int change) {
  const std::scoped_lock lock(mutex_);
  standing_ += change;
  freed_.notify_all();
}

// A thread that takes one worker's core stops them all, so it had better be brief.
void WritingCores::lock() {
  std::unique_lock lock(mutex_);
  freed_.wait(lock, [this] {
    return taken_ == 0 || taken_ + standing_ < spare_ + (standing_ > 0 || !has_spare() ? workers_.load() : 0);
  });
  ++taken_;
}

void WritingCores::unlock() {
  const std::scoped_lock lock(mutex_);
  --taken_;
  freed_.notify_one();
}

// One checkpoint's packs, each on a thread of its own.
class Spool::Writing {
 public:
  explicit Writing(Spool& spool) : spool_(spool) {}
  Writing(const Writing&) = delete;
  ~Writing() {
    running_.clear();
    munmap(mapped_.data(), mapped_.size());
  }

  void begin(SpooledPack pack, const std::stop_token& stop) {
    if (mapped_.empty() && !pack.slots.empty()) {
      void* const start = mmap(nullptr, spool_.size_, PROT_READ | PROT_WRITE, MAP_SHARED, spool_.descriptor(), 0);
      if (start == MAP_FAILED) {
        throw_errno("cannot map a spool");
      }
      mapped_ = {static_cast<uint8_t*>(start), spool_.size_};
    }
    names_.push_back(pack.name);
    const auto write = [this, stop](const SpooledPack& pack, std::unique_lock<WritingCores> /*core*/) {
      const SpoolSlots slots(mapped_);
      const OnExit free(
          [&] { std::ranges::for_each(pack.slots, [&](uint32_t slot) { slots.set_taken(slot, false); }); });
      std::optional<WrittenPack> written;
      unless_failed([&] {
        const DiskWait waiting(spool_.folder_);
        written = pack.write(spool_.folder_, slots, stop);
      });
      return written;
    };
    running_.push_back(std::async(std::launch::async, write, std::move(pack), std::unique_lock(spool_.cores_)));
    while (!running_.empty() && running_.front().wait_for(0s) == std::future_status::ready) {
      await_oldest();
    }
  }

  // Adds them to the worker's own pieces. If anything has failed it removes all, and gives any cause but a lack of
  // room.
  std::optional<std::string> finish(CheckpointWritten& report) {
    if (!report.fits) {
      has_failed_ = true;
    }
    unless_failed([&] {
      spool_.blocks_.add_to_checkpoint(report, spool_.folder_, [this](WrittenPack pack) {
        names_.push_back(pack.name);
        written_.push_back(std::move(pack));
      });
    });
    spool_.blocks_.unpin(std::exchange(report.block_packs, {}));
    while (!running_.empty()) {
      await_oldest();
    }
    report.fits = !has_failed_;
    if (report.fits) {
      report.pieces.insert(report.pieces.end(), written_.begin(), written_.end());
      return std::nullopt;
    }
    std::ranges::transform(std::exchange(report.pieces, {}), std::back_inserter(names_), &WrittenPack::name);
    for (const std::string& name : names_) {
      unlink((spool_.folder_ / name).c_str());
    }
    return failure_;
  }

 private:
  // A failure waits for the worker's last part, since the worker may outlive this checkpoint.
  void unless_failed(const std::function<void()>& work) {
    try {
      has_failed_ ? void() : work();
    } catch (const blocks::Abandoned&) {
      throw;
    } catch (const std::exception& error) {
      if (!has_failed_.exchange(true) && !is_lack_of_room(error)) {
        failure_ = error.what();
      }
    }
  }

  void await_oldest() {
    if (std::optional<WrittenPack> written = running_.front().get()) {
      written_.push_back(std::move(*written));
    }
    running_.pop_front();
  }

  Spool& spool_;  // While it is lent, nothing changes its size or folder.
  MutableByteView mapped_;
  std::atomic<bool> has_failed_ = false;
  std::optional<std::string> failure_;
  std::vector<std::string> names_;
  std::vector<WrittenPack> written_;
  std::deque<std::future<std::optional<WrittenPack>>> running_;
};

Spool::Spool(WritingCores& cores, BlockKeeper& blocks)
    : cores_(cores),
      blocks_(blocks),
      memory_(check_call(memfd_create("simclock-spool", MFD_CLOEXEC), "cannot make a spool")) {}

Spool::~Spool() {
  thread_ = {};
  cores_.count_standing(is_standing_ ? -1 : 0);
}

void Spool::expect_state(uint64_t bytes, const std::function<uint64_t()>& most_bytes) {
  if (bytes < kLargeStateBytes || !is_first_ || !cores_.has_spare() || preparer_.joinable()) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  most_bytes_ = most_bytes();
  try {
    preparer_ = std::jthread([this](const std::stop_token& stop) { resize(kLargeStateBytes, stop); });
  } catch (const std::system_error&) {
    // The first checkpoint then only takes longer.
  }
}

void Spool::lend(WorkerCommand& order) {
  is_lent_ = true;  // First, so that whoever is filling it lets go.
  const std::scoped_lock lock(mutex_);
  folder_ = order.folder;
  most_bytes_ = std::min(order.most_spool_bytes, SpoolSlots::kMostBytes);
  if (const uint64_t least = std::min(kBytesLentUnready, most_bytes_);
      size_ < least && ftruncate(memory_.get(), static_cast<off_t>(least)) == 0) {
    size_ = least;
  }
  order.most_spool_bytes = size_;
  order.first_spool_bytes = cores_.has_one_for_each_worker() ? size_ : cores_.has_spare() ? ready_bytes_ : 0;
}

void Spool::write(CheckpointWritten part, const std::function<void(EngineEvent)>& then) {
  const bool was_standing = std::exchange(is_standing_, part.spooled.has_value());
  cores_.count_standing(int{is_standing_} - int{was_standing});
  if (!was_standing) {
    thread_ = {};
    thread_ = std::jthread([this, &then](const std::stop_token& stop) {
      try {
        serve_checkpoint(then, stop);
      } catch (const blocks::Abandoned&) {
        // The workers have been killed.
      } catch (const std::exception& error) {
        stop.stop_requested() ? void() : then(Broken{Broken::Cause::kWorkerDied, error.what()});
      }
    });
  }
  const std::scoped_lock lock(mutex_);
  parts_.push_back(std::move(part));
  arrived_.notify_one();
}

std::optional<CheckpointWritten> Spool::next_part(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!arrived_.wait(lock, stop, [this] { return !parts_.empty(); }) || stop.stop_requested()) {
    return std::nullopt;
  }
  const OnExit pop([this] { parts_.pop_front(); });
  return std::move(parts_.front());
}

void Spool::serve_checkpoint(const std::function<void(EngineEvent)>& then, const std::stop_token& stop) {
  std::optional<Writing> writing(std::in_place, *this);
  std::optional<CheckpointWritten> report;
  bool was_used = false;
  while ((report = next_part(stop)) && report->spooled) {
    was_used |= !report->spooled->slots.empty();
    writing->begin(std::move(*report->spooled), stop);
  }
  if (!report) {
    return;
  }
  uint64_t wanted = was_used || cores_.has_spare() ? report->spool_wanted : 0;
  // A first checkpoint holds all the state. What compresses well has structure, and tends to change only in part.
  if (is_first_.exchange(false) && !was_used) {
    wanted = std::min(wanted, stored_bytes(*report));
  }
  // Changes come in bursts, so it shrinks slowly.
  wanted = std::max(wanted + wanted / 4, ready_bytes_ - ready_bytes_ / 32);
  const std::optional<std::string> failure = writing->finish(*report);
  writing.reset();
  if (stop.stop_requested()) {
    return;
  }
  is_lent_ = false;
  failure ? then(Broken{Broken::Cause::kWorkerDied, *failure}) : then(std::move(*report));
  resize(wanted / kBytesAddedAtOnce * kBytesAddedAtOnce, stop);
}

void Spool::await_writing() {
  if (thread_.joinable()) {
    if (const std::scoped_lock lock(mutex_); ready_bytes_ < most_bytes_) {
      most_bytes_ = ready_bytes_;
    }
    thread_.join();
  }
}

// If the host has no more memory, it stays smaller.
void Spool::resize(uint64_t wanted, const std::stop_token& stop) {
  const auto shrink_and_see_if_done = [&] {
    wanted = std::min(wanted, most_bytes_);
    if (!is_lent_ && wanted < size_ && ftruncate(memory_.get(), static_cast<off_t>(wanted)) == 0) {
      size_ = wanted;
      ready_bytes_ = std::min(ready_bytes_, size_);
    }
    return is_lent_ || ready_bytes_ + kBytesAddedAtOnce > wanted;
  };
  if (const std::scoped_lock lock(mutex_); shrink_and_see_if_done()) {
    return;
  }
  const Bytes zeros(kBytesAddedAtOnce);
  while (!stop.stop_requested()) {
    const std::scoped_lock core(cores_);
    // It must not be lent meanwhile, since the worker would fill what is being zeroed.
    const std::scoped_lock lock(mutex_);
    if (shrink_and_see_if_done() ||
        pwrite(memory_.get(), zeros.data(), zeros.size(), static_cast<off_t>(ready_bytes_)) != std::ssize(zeros)) {
      return;
    }
    size_ = std::max(size_, ready_bytes_ += zeros.size());
  }
}

bool Spool::give_up_memory() {
  std::unique_lock lock(mutex_);
  most_bytes_ = 0;
  const bool had_any = size_ > 0;
  lock.unlock();
  resize(0, {});
  return had_any;
}

}  // namespace simclock::engine
