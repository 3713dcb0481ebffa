#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/packet.h"
#include "guest/corruption_notes.h"
#include "guest/devices/uplink.h"
#include "guest/guest.h"
#include "guest/vm/board_disks.h"
#include "guest/vm/init/protocol.h"
#include "guest/vm/kernel_prices.h"
#include "guest/vm/thread_prices.h"
#include "guest/vm/torn_files.h"
#include "guest/vm/vm_folder.h"

namespace simclock::vm {

// The worker's side of a running kernel's devices. Between calls the kernel stands still, asking to move its clock.
class Board {
 public:
  // A VM reports this often even when it is given no limit, as at the end of the run.
  static constexpr Duration kLongestSilence = 1ms;

  class Listener {
   public:
    virtual void on_packet(Instant sent, Instant departed, ByteView packet) = 0;
    virtual void on_output(Instant at, guest::OutputStream stream, ByteView text) = 0;
    virtual void on_writer(Instant at, const simclock_writer& writer) = 0;
    virtual void on_writer_ended(Instant at, int pid, bool is_by_signal) = 0;
    virtual void on_assertion(Instant at, int family, int pid, ByteView bytes) = 0;
    virtual void on_family_ended(int pid) = 0;
    virtual void on_signal_spent(int pid, int signal) = 0;
    virtual void on_death(int pid, int status) = 0;
    virtual void on_child_death(int family, const simclock_child_death& death) = 0;
    virtual void on_command(int family, uint32_t command) = 0;
    virtual void on_parting_words(int family, int pid, ByteView bytes) = 0;
    virtual void on_struck(int family, int signal) = 0;
    virtual void on_listening(int family, const simclock_listener& listener) = 0;
    virtual void on_change(const simclock_change& change) = 0;
    virtual void on_notice(Instant at, const InitNotice& notice, ByteView bytes) = 0;
    virtual void on_remapping() = 0;
    virtual void on_storage_used() = 0;  // One of the host's files, or a disk.
    virtual const scenario::Corruption& next_corruption() = 0;
    virtual guest::CorruptionNotes& corruption_notes() = 0;

   protected:
    ~Listener() = default;
  };

  Board(VmFolder::Boot boot, GuestId id, devices::Uplink& uplink, Listener& listener)
      : kernel_(std::move(boot.kernel)),
        files_(std::move(boot.files)),
        disks_(std::move(boot.disks)),
        id_(id),
        uplink_(uplink),
        listener_(listener) {}

  // Lets the kernel do all that it does before this instant, with no input.
  void boot_until(Instant instant);
  // Each puts the clock at `at`, and lets the kernel run on until it wants to reach `limit` or beyond.
  void advance(Instant at, Instant limit) { resume(SIMCLOCK_GO, at, limit); }
  // The first of the packets on offer arrives at `at`.
  void deliver(Instant at, Instant limit) { resume(SIMCLOCK_PACKET, at, limit); }
  // An order for init: see init/protocol.h.
  void order(Instant at, Instant limit, int64_t order) { resume(SIMCLOCK_ORDER, at, limit, bytes_of(order)); }
  // For the next of those. The kernel takes each packet when it is due, or at once if the NIC had to keep it, as long
  // as that is before the limit and it has memory. False if there is no room for this one.
  bool offer(Instant due, ByteView packet);
  // Gives how many it has taken.
  size_t withdraw_offers() { return kernel_->link().withdraw_offers(); }
  // At the end of its boot.
  void give_disks(const scenario::GuestSettings& settings, devices::DiskFaultWatch& watch);
  // With no settings, they become sound and quick.
  void change_disks(Instant at, const scenario::GuestSettings* settings);
  void make_disks_free(BoardDisks::Free whose) { disks_.make_free(whose); }
  void note_uplink_change(Instant at);
  // Until this is called, programs run in place, where the host's CPU answers them.
  void count_programs(const scenario::Profile& profile, bool is_charged) {
    prices_.emplace(profile, is_charged);
    if (is_charged) {
      kernel_prices_.emplace(profile);
    }
  }
  // From the next of those on, nothing but init runs.
  void hold_programs(bool holds) { holds_programs_ = holds; }
  // Programs are held, or a real-time one would keep the core from init. They have to be let go to die.
  void finish(Instant at) {
    holds_programs_ = true;
    resume(SIMCLOCK_FINISH, at, kNever);
  }

  // The kernel tells what it has not saved, and gets no further.
  void cut_power();
  // May follow that, to tear what was not synced.
  TornFiles tear_writes(Instant at, const guest::Tear& tear);

  // For a kernel that was booted only for this: gives init an order, and runs on until
  // `is_done`, or hours have passed. From now on its programs are held, its disk is sound and quick, and it sends
  // nothing.
  void order_unseen(Instant at, int64_t order, const std::function<bool()>& is_done);
  [[nodiscard]] bool is_unseen() const { return is_unseen_; }

  // What the arena lacks. The KernelProcess that it points to after a restore was another worker's.
  void save(ByteSink& image);
  void restore(ByteSource& image, const VmFolder& folder);

  // Where the kernel's clock stands, and where it wants to move it.
  [[nodiscard]] Instant now() const;
  [[nodiscard]] Instant wanted() const;
  [[nodiscard]] bool takes_packets() const { return latest_.is_nic_full == 0; }
  [[nodiscard]] uint64_t system_calls() const { return latest_.system_calls; }
  // What its programs' own code has cost, whether or not they were charged.
  [[nodiscard]] Duration computed() const {
    return prices_ ? prices_->time_of(static_cast<machine::Work>(latest_.work)) : 0ns;
  }
  void add_counts_to(guest::Report& report) const;
  // Since it was powered on. Nothing may be left to do before `at`.
  [[nodiscard]] guest::Usage usage(Instant at) const;

 private:
  void resume(simclock_reply_kind kind, Instant at, Instant limit, ByteView payload = {});
  [[nodiscard]] Duration cpu_time() const { return cpu_time_before_restore_ + kernel_->cpu_time(); }
  void serve();
  void answer(const BoardDisks::Answer& of_disk);
  simclock_reply_kind send(ByteView packet);
  void describe_uplink();
  simclock_reply_kind outcome_for_nobody(Ipv4Address source, Ipv4Address destination);
  void answer_cpuid(ByteView registers);

  std::unique_ptr<KernelProcess> kernel_;
  FileServer files_;
  BoardDisks disks_;
  std::optional<uint64_t> flipped_sector_;  // Until the kernel has said which file that is in.
  GuestId id_;
  devices::Uplink& uplink_;
  Listener& listener_;
  simclock_request latest_{};
  std::optional<ThreadPrices> prices_;
  std::optional<KernelPrices> kernel_prices_;
  Duration cpu_time_before_restore_{};
  Duration writeback_ = kForever;
  Duration told_writeback_ = kForever;
  Instant grant_end_;
  Instant room_at_ = Instant::min();  // The kernel sends no packet until then.
  bool has_room_moved_ = false;
  bool holds_programs_ = false;
  bool is_unseen_ = false;
  bool has_sent_to_a_group_ = false;
  bool has_kept_clock_ = false;
  std::optional<TornFiles> torn_files_;
};

}  // namespace simclock::vm
