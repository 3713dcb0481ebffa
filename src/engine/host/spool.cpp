#include "engine/host/spool.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/error.h"
#include "base/on_exit.h"
#include "engine/host/worker_launch.h"
#include "engine/worker/pieces.h"

namespace simclock::engine {
namespace {

constexpr uint64_t kBytesAddedAtOnce = 1 << 20;

// A first checkpoint holds all the state. What compresses well has structure, and tends to change only in part.
uint64_t expected_after(const CheckpointWritten& report, bool is_first) {
  uint64_t stored = 0;
  for (const WrittenPack& pack : report.pieces) {
    stored += pack.length;
  }
  const uint64_t bytes = is_first ? stored : report.new_bytes;
  return bytes + bytes / 4;
}

}  // namespace

Spool::Spool(SpareCores& spare_cores, std::filesystem::path scratch)
    : spare_cores_(spare_cores),
      scratch_(std::move(scratch)),
      memory_(check_call(memfd_create("simclock-spool", MFD_CLOEXEC), "cannot make a spool")) {}

uint64_t Spool::lend(std::filesystem::path folder, uint64_t most_bytes) {
  const std::scoped_lock lock(mutex_);
  folder_ = std::move(folder);
  most_bytes_ = std::min(most_bytes, kMostSpoolBytes);
  is_lent_ = true;
  return size_;
}

void Spool::write(CheckpointWritten report, const std::function<void(EngineEvent)>& then) {
  thread_ = {};
  thread_ = std::jthread([this, report = std::move(report), &then](const std::stop_token& stop) mutable {
    try {
      write_packs(report, stop);
    } catch (const std::exception& error) {
      return stop.stop_requested() ? void() : then(Broken{Broken::Cause::kWorkerDied, error.what()});
    }
    if (const std::scoped_lock lock(mutex_); !stop.stop_requested()) {
      is_lent_ = false;
    } else {
      return;
    }
    const uint64_t wanted = expected_after(report, std::exchange(is_first_, false));
    then(std::move(report));
    resize(wanted / kBytesAddedAtOnce * kBytesAddedAtOnce, stop);
  });
}

void Spool::await_writing() {
  if (thread_.joinable()) {
    if (const std::scoped_lock lock(mutex_); size_ < most_bytes_) {
      most_bytes_ = size_;
    }
    thread_.join();
  }
}

// While it is lent, nothing else changes its size or folder.
void Spool::write_packs(CheckpointWritten& report, const std::stop_token& stop) {
  if (report.spooled.empty()) {
    return;
  }
  const std::scoped_lock core(spare_cores_);
  void* const start = mmap(nullptr, size_, PROT_READ, MAP_SHARED, memory_.get(), 0);
  if (start == MAP_FAILED) {
    throw_errno("cannot map a spool");
  }
  const OnExit unmap([&] { munmap(start, size_); });
  try {
    for (const SpooledPack& pack : report.spooled) {
      const DiskWait waiting(folder_);
      PackWriter file(folder_ / pack.name);
      for (size_t chunk = 0; chunk < pack.offsets.size(); ++chunk) {
        if (stop.stop_requested()) {
          return;
        }
        file.add({static_cast<const uint8_t*>(start) + pack.offsets[chunk], pack.lengths[chunk]});
      }
      report.pieces.push_back(file.finish());
    }
    demand_room_for_files(scratch_);
  } catch (const std::system_error& error) {
    report.fits = is_lack_of_room(error) ? false : throw;
    std::ranges::for_each(report.spooled, [this](const auto& pack) { std::filesystem::remove(folder_ / pack.name); });
    for (const WrittenPack& pack : std::exchange(report.pieces, {})) {
      std::filesystem::remove(folder_ / pack.name);
    }
  }
  report.spooled.clear();
}

// If the host has no more memory, it stays smaller.
void Spool::resize(uint64_t wanted, const std::stop_token& stop) {
  const auto shrink_and_see_if_done = [&] {
    wanted = is_lent_ ? size_ : std::min(wanted, most_bytes_);
    size_ = wanted < size_ && ftruncate(memory_.get(), static_cast<off_t>(wanted)) == 0 ? wanted : size_;
    return size_ + kBytesAddedAtOnce > wanted;
  };
  if (const std::scoped_lock lock(mutex_); shrink_and_see_if_done()) {
    return;
  }
  const Bytes zeros(kBytesAddedAtOnce);
  while (!stop.stop_requested()) {
    const std::scoped_lock core(spare_cores_);
    std::unique_lock lock(mutex_);
    if (shrink_and_see_if_done()) {
      return;
    }
    const uint64_t end = size_;
    lock.unlock();
    const bool has_grown =
        pwrite(memory_.get(), zeros.data(), zeros.size(), static_cast<off_t>(end)) == std::ssize(zeros);
    lock.lock();
    if (!has_grown || is_lent_ || size_ != end) {
      return;
    }
    size_ += zeros.size();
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
