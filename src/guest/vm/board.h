#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/packet.h"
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
  class Listener {
   public:
    virtual void on_packet(Instant sent, Instant departed, ByteView packet) = 0;
    virtual void on_output(Instant at, guest::OutputStream stream, ByteView text) = 0;
    virtual void on_writer(Instant at, const simclock_writer& writer) = 0;
    virtual void on_writer_ended(Instant at, int pid, bool is_by_signal) = 0;
    virtual void on_family_ended(int pid) = 0;
    virtual void on_signal_spent(int pid, int signal) = 0;
    virtual void on_notice(Instant at, const InitNotice& notice, ByteView bytes) = 0;
    virtual void on_remapping() = 0;
    virtual const scenario::Corruption& next_corruption() = 0;

   protected:
    ~Listener() = default;
  };

  Board(VmFolder::Boot boot, GuestId id, devices::Uplink& uplink, Listener& listener)
      : kernel_(std::move(boot.kernel)),
        translator_(std::move(boot.translator)),
        files_(std::move(boot.files)),
        disks_(std::move(boot.disks)),
        id_(id),
        uplink_(uplink),
        listener_(listener) {}

  // Lets the kernel do all that it does before this instant, with no input.
  void boot_until(Instant instant);
  // Each puts the clock at `at`, and lets the kernel run on until it wants to reach `limit` or beyond.
  void advance(Instant at, Instant limit) { resume(SIMCLOCK_GO, at, limit); }
  // The NIC got the packet at `due`, which is earlier if it had to keep it.
  void deliver(Instant at, Instant limit, Instant due, ByteView packet) {
    last_packet_due_ = due;
    resume(SIMCLOCK_PACKET, at, limit, packet);
  }
  // An order for init: see init/protocol.h.
  void order(Instant at, Instant limit, int64_t order) { resume(SIMCLOCK_ORDER, at, limit, bytes_of(order)); }
  // At the end of its boot.
  void give_disks(const scenario::GuestSettings& settings, devices::DiskFaultWatch& watch);
  // With no settings, they become sound and quick.
  void change_disks(Instant at, const scenario::GuestSettings* settings);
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

  // Cuts the power, and tears what was not synced. Returns the sectors that are yet to be put into their files.
  std::string tear_writes(Instant at, const guest::Tear& tear);

  // For a kernel that was booted only for this: gives init an order, and runs on until
  // `is_done`, or hours have passed. From now on its programs are held, its disk is sound and quick, and it sends
  // nothing.
  void order_unseen(Instant at, int64_t order, const std::function<bool()>& is_done);
  [[nodiscard]] bool is_unseen() const { return is_unseen_; }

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
  void serve();
  void answer(const BoardDisks::Answer& of_disk);
  void send(ByteView packet);
  simclock_reply_kind outcome_for_nobody(Ipv4Address source, Ipv4Address destination);
  uint64_t price_of(scenario::Price price, ByteView packet) {
    return kernel_prices_ ? kernel_prices_->of_packet(price, packet) : 0;
  }
  void answer_cpuid(ByteView registers);

  std::unique_ptr<KernelProcess> kernel_;
  std::unique_ptr<Translator> translator_;
  FileServer files_;
  BoardDisks disks_;
  GuestId id_;
  devices::Uplink& uplink_;
  Listener& listener_;
  simclock_request latest_{};
  std::optional<ThreadPrices> prices_;
  std::optional<KernelPrices> kernel_prices_;
  Instant last_packet_due_;
  Duration writeback_ = kForever;
  Duration told_writeback_ = kForever;
  Instant room_at_ = Instant::min();  // The kernel sends no packet until then.
  bool has_room_moved_ = false;
  bool holds_programs_ = false;
  bool is_unseen_ = false;
  bool has_sent_to_a_group_ = false;
  bool has_kept_clock_ = false;
  std::optional<TornFiles> torn_files_;
};

}  // namespace simclock::vm
