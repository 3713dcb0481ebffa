#include "engine/host/block_keeper.h"

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "blocks/merger.h"

namespace simclock::engine {
namespace {

// Each writes over a gigabyte a second.
constexpr size_t kMostTendingThreads = 4;

}  // namespace

BlockKeeper::BlockKeeper(const HostJob& job, size_t workers, const std::function<void(EngineEvent)>& on_event)
    : memory_(blocks::Store::create(job.scratch_folder, workers, job.host)), store_(memory_), keeper_(store_) {
  job.checkpoints_folder.copy(store_.room().checkpoints_folder.data(), store_.room().checkpoints_folder.size() - 1);
  if (job.restore) {
    note_restore(*job.restore);
  }
  const auto tend_and_report = [this, &on_event] {
    try {
      tend();
    } catch (const blocks::Abandoned&) {
      // Nothing needs the blocks any more.
    } catch (const std::exception& error) {
      if (!is_abandoned_) {
        on_event(Broken{Broken::Cause::kWorkerDied,
                        "this host cannot keep its guests' files: " + std::string(error.what())});
      }
    }
  };
  while (threads_.size() < std::min({std::max<size_t>(job.spare_cores, 1), workers, kMostTendingThreads})) {
    try {
      threads_.emplace_back(tend_and_report);
    } catch (const std::system_error&) {
      // One is enough, and it would never end for a constructor that throws.
      threads_.empty() ? throw : void();
      break;
    }
  }
}

void BlockKeeper::tend() {
  for (;;) {
    const uint32_t rings = keeper_.rings();
    try {
      while (merge_copies() || keeper_.work()) {
      }
    } catch (const std::system_error& error) {
      // The blocks stay in memory. A worker that runs out of that finds out why.
      is_lack_of_room(error) ? void() : throw;
    }
    keeper_.await_ring(rings);
  }
}

void BlockKeeper::note_restore(const RestorePoint& point) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& path : point.packs) {
    listed_[point.at].insert(pack_at(path).value_or(0));
  }
}

void BlockKeeper::note_committed(Instant at, const std::vector<std::string>& paths) {
  const std::scoped_lock lock(mutex_);
  const std::set<PackId> known = std::exchange(offered_, {});
  for (const std::string& path : paths) {
    if (const auto pack = pack_at(path)) {
      offered_.insert(*pack);
      const bool is_unused = listed_[at].insert(*pack).second;
      if (is_unused && !known.contains(*pack) && blocks::Merger::gives_way_to(store_, *pack)) {
        unmerged_.push_back(path);
      }
    }
  }
  unmerged_.empty() ? void() : keeper_.ring();
}

bool BlockKeeper::merge_copies() {
  std::unique_lock lock(mutex_);
  const std::vector<std::string> paths = std::exchange(unmerged_, {});
  lock.unlock();
  if (paths.empty()) {
    return false;
  }
  blocks::Merger merger(store_);
  for (const std::string& path : paths) {
    try {
      const DiskWait waiting(path);
      merger.merge(pack_at(path).value(), path);
    } catch (const std::runtime_error&) {
      // It holds memory, or is not here. If it is damaged, those who count on that copy find out.
    }
  }
  return true;
}

void BlockKeeper::begin_checkpoint(Instant committed) {
  const std::scoped_lock lock(mutex_);
  committed_ = committed;
  std::erase_if(listed_, [&](const auto& checkpoint) { return checkpoint.first != committed; });
  // Packs that only a checkpoint which did not count had kept can be collected now.
  keeper_.ring();
}

bool BlockKeeper::is_new(Instant at, PackId pack) {
  const std::scoped_lock lock(mutex_);
  return listed_[at].insert(pack).second && !listed_[committed_].contains(pack);
}

void BlockKeeper::add_to_checkpoint(const CheckpointWritten& report, const std::filesystem::path& folder,
                                    const std::function<void(WrittenPack)>& on_new) {
  for (const auto& [number, id] : report.block_packs) {
    if (is_new(report.at, id)) {
      demand_room(RoomFor::kSpare, folder, keeper_.unwritten_bytes(number));
      const blocks::PackSummary summary = keeper_.publish(number, folder / pack_name(id), RoomFor::kSpare);
      on_new({pack_name(id), summary.length, summary.checksum});
    }
  }
}

void BlockKeeper::unpin(const blocks::PackIds& packs) {
  for (const auto& [number, id] : packs) {
    keeper_.unpin(number);
  }
}

}  // namespace simclock::engine
