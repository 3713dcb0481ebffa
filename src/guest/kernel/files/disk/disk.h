#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "guest/devices/disk_fault_watch.h"
#include "guest/devices/disk_queue.h"
#include "guest/devices/disk_statistics.h"
#include "guest/kernel/core/timer.h"
#include "guest/kernel/files/disk/disk_work.h"
#include "guest/kernel/files/disk/file_memory.h"
#include "guest/kernel/files/disk/journal_writes.h"
#include "guest/kernel/files/disk/page_cache.h"

namespace simclock::kernel {

class Kernel;

// One of a guest's disks, with its page cache: turns work into requests, and writes dirty pages back in the background.
class Disk final : private Timer {
 public:
  static constexpr uint64_t kSectorBytes = devices::DiskQueue::kSectorBytes;
  // It may wrap round, since only the sequence matters.
  static uint64_t sector_of(uint64_t page) { return page * (Pages::kBytesEach / kSectorBytes); }

  Disk(Kernel& kernel, uint8_t number, FileMemory& shared_memory, devices::DiskFaultWatch& faults);

  [[nodiscard]] uint8_t number() const { return number_; }
  // For its streams of chance.
  [[nodiscard]] std::string label() const;
  [[nodiscard]] const scenario::Disk& settings() const { return queue_.settings(); }
  // Every wait for the disk then ends as its new speed has it.
  void change(const scenario::Disk& settings);

  // Submits the next part. Call it again at the instant that it gives; once that is not ahead, the work is done.
  // Long work goes in parts so that others get their turns.
  Instant advance(DiskWork& work);

  // In the background. Pages stay dirty until the disk is nearly ready for them, so that their writer can be held back.
  void start_writing(Pages pages);
  // Bytes move at once, so the fate of all of a direct write's requests is drawn before they do.
  bool will_fail_direct_write(uint64_t bytes);
  void start_reading(Pages pages);
  // Whether a mapping may show them with no wait. It stays false for pages that were read until `read_now` has seen
  // them arrive, so it does not depend on the time.
  [[nodiscard]] bool is_at_hand(Pages pages) const;
  // Both submit all of it at once, and give the instant of the last answer.
  Instant submit_now(DiskWork work);
  struct Read {
    Instant answered;
    Pages given;  // Those before the first that has failed. They may have left the cache again.
  };
  Read read_now(Pages pages);
  // A thread has faulted on that page, which must stay in the cache until the thread has run again.
  void keep_for_fault(uint64_t page);
  [[nodiscard]] bool lacks(Pages pages) const;
  // Whether they are cached, and no longer on their way.
  [[nodiscard]] bool has_in_memory(Pages pages) const;
  // The work of waiting for those of the pages that are on their way to the disk.
  // It tries those again that have failed and stayed dirty, so whoever waits for it learns the truth.
  [[nodiscard]] DiskWork started_writes(Pages pages) const;
  // For a call that has had its effect. It returns no sooner than that instant of this disk's, and no signal ends it.
  void hold_caller(Instant until) const;
  // Pages that are on their way to or from the disk cannot leave the cache, so the call that takes them out waits.
  // Gives the instant until which it does.
  Instant hold_caller_for(Pages pages);
  [[nodiscard]] bool is_moving(Pages pages) const;
  // ext4's lock on a file, which a call keeps while it waits for the disk. Direct transfers share it. Only time is at
  // stake: a call that finds it taken has its effect at once, and is held until it is free.
  enum class Lock : uint8_t { kShared, kSole };
  void lock_until(Pages file, Lock lock, Instant until);
  [[nodiscard]] bool is_solely_locked(Pages file) const;
  void hold_caller_for_lock(Pages file, Lock wanted) const;

  // Gives how many dirty pages the writer must now see written, so that it cannot outrun the disk.
  uint64_t add_dirty(Pages pages);
  [[nodiscard]] uint64_t background_limit() const { return cache.capacity() / 10; }
  [[nodiscard]] uint64_t dirty_limit() const { return cache.capacity() / 5; }
  [[nodiscard]] DiskWork sync_of_all() const;
  // As ext4 does when nobody has synced for a while. It saves nothing here, and only holds up writers.
  void write_journal_unasked();
  // Whether an inode that was last changed at that instant is in a commit that is being written. The caller then waits.
  [[nodiscard]] bool holds_caller_for_journal(Instant changed_at) const;

  [[nodiscard]] uint64_t size_in_pages() const { return queue_.settings().size / Pages::kBytesEach; }
  [[nodiscard]] uint64_t free_pages() const {
    return size_in_pages() - std::min(size_in_pages(), allocated.count() - released_pages + pages_of_names);
  }
  [[nodiscard]] uint64_t inodes() const;
  [[nodiscard]] uint64_t free_inodes() const { return inodes() - std::min(inodes(), inodes_taken); }
  // A write has found too little room, or a program has asked how much there is.
  void note_want_of_room() const { faults_.meet(number_, devices::DiskFaultWatch::kRoom); }
  // For a new file. Gives the first.
  uint64_t take_page_numbers(uint64_t count);
  // For an instant of this disk's that the running thread will wait for, with no DiskWork. Gives it back.
  Instant hold_current_thread(Instant until) const;  // NOLINT(modernize-use-nodiscard)

  // See PageCache.
  void on_loss(Pages pages);
  void on_clean(Pages pages);

  void lose_power();
  [[nodiscard]] uint32_t power_losses() const { return power_losses_; }

  FileMemory& memory;
  PageCache& cache;
  devices::DiskStatistics statistics;  // Since the last boot.
  PageSet with_data;                   // The rest of a file is holes, which take no time to read.
  PageSet allocated;
  // Under `failed_sync: clean`, the pages whose writes have failed. They are cached and clean, yet not on the disk.
  PageSet failed;
  WriteFailures failures_to_tell;
  std::function<void(Pages)> on_loss_of_failed;  // Some of them may have left the cache. It may not change that.
  PageSet open_to_stores;  // Dirty pages that have had a store since a sync of them last began. Stores reach no others.
  uint64_t pages_of_names = 0;  // Those of folders and of long symbolic links.
  uint64_t inodes_taken = 0;    // By the nodes that the guest has made.
  uint64_t released_pages = 0;  // Allocated to deleted files, which a power loss may yet bring back.

 private:
  // The requests that have not been answered.
  class InFlight {
   public:
    void add(Instant now, Pages pages, Instant answered);
    void forget_answered(Instant now);
    void follow(const devices::Retiming& retiming);
    [[nodiscard]] Instant last_answer_for(Pages pages) const;

   private:
    std::list<std::pair<Pages, Instant>> requests_;
  };

  void on_expiry() override;
  [[nodiscard]] Instant end_of_turn() const;
  void catch_up(DiskWork& work) const;
  void start_background();
  void submit_one(DiskWork& work);
  Instant submit_all(DiskWork& work);
  // Gives the instant of the answer, unless the request fails.
  Instant spend_time(DiskWork& work, devices::DiskStatistics::Kind kind, uint64_t sector, uint64_t bytes);
  std::optional<Instant> transfer(DiskWork& work, devices::DiskStatistics::Kind kind, uint64_t sector, uint64_t bytes);
  // False if the work must stop, since the request has failed.
  bool write(DiskWork& work, Pages run);
  // Gives the first of the sectors for one more entry.
  uint64_t take_place_in_journal();
  void write_started();
  void write_next_started();
  [[nodiscard]] bool has_room_for_started() const;
  [[nodiscard]] bool has_backlog_over(uint64_t limit) const;
  Pages next_of_backlog();
  void write_backlog(DiskWork& work);
  void read(DiskWork& work);

  Kernel& kernel_;
  uint8_t number_;
  devices::DiskFaultWatch& faults_;
  devices::DiskQueue queue_;
  std::vector<devices::Retiming>
      retimings_;   // Work is kept by whoever waits for it, and hears of these at its next turn.
  InFlight reads_;  // Their pages are in the cache already.
  InFlight writes_;
  InFlight shared_locks_;
  InFlight sole_locks_;
  JournalWrites journal_writes_;
  std::list<DiskWork> background_;
  PageSet started_;                // To be written as soon as the disk has time.
  std::vector<uint64_t> faulted_;  // The pages that the cache spares. The oldest is first.
  uint64_t started_cursor_ = 0;
  uint64_t backlog_cursor_ = 0;
  uint64_t numbered_pages_ = 0;
  uint64_t journal_entries_ = 0;
  Instant dirty_since_;
  uint32_t power_losses_ = 0;
  bool background_runs_ = false;
};

}  // namespace simclock::kernel
