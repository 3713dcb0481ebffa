#include "guest/vm/vm_guest.h"

#include <cmath>
#include <deque>
#include <functional>

#include "base/error.h"
#include "base/task.h"
#include "events/timeline.h"
#include "guest/corruption_notes.h"
#include "guest/guest.h"
#include "guest/kernel/cpu/hidden_load.h"
#include "guest/kernel/net/ip/ip_header.h"
#include "guest/kernel/services.h"
#include "guest/vm/authorship.h"
#include "guest/vm/board.h"
#include "guest/vm/file_intake.h"
#include "guest/vm/housing.h"
#include "guest/vm/vm_folder.h"
#include "guest/vm/vm_output.h"
#include "guest/world.h"

namespace simclock::vm {
namespace {

using guest::OutputStream;
using EventKind = scenario::GuestEvent::Kind;

// A kernel that hands back nothing for this long, on a sound disk, never will.
constexpr Duration kExportPatience = 1h;
constexpr uint64_t kMemoryForNames = uint64_t{2} << 30;  // Init holds all those of a folder that it hands back.

// A `corrupt` takes no time, unless init has to wait for a request that a disk already has. Programs then go on.
constexpr Duration kLongestHoldForCorruption = 1ms;

// For time that lies past the end.
class NoSink final : public guest::Sink {
  void transmit(Instant /*sent*/, Instant /*departed*/, ByteView /*packet*/) override {}
  void output(Instant /*at*/, OutputStream /*stream*/, ByteView /*text*/) override {}
  void settled(Instant /*at*/) override {}
  void failed(Instant /*at*/, std::string_view /*reason*/) override {}
};

class VmGuest final : public HousedGuest, private Board::Listener, private kernel::Services::Init {
 public:
  explicit VmGuest(GuestId id)
      : id_(id),
        random_(guest::world().scenario().seed, spec().name),
        settings_(spec().first_settings()),
        services_(*this, spec()),
        uplink_(spec().uplink()),
        folder_(id) {}

  Instant deliver(Instant due, ByteView packet) override {
    due = std::max(due, now_);
    inbox_.push_back({due, Bytes(packet.begin(), packet.end())});
    return due;
  }

  guest::GrantResult run(Instant horizon, guest::Sink& sink) override {
    const Doing doing(Task::kVms);
    sink_ = &sink;
    if (std::exchange(is_just_restored_, false)) {
      services_.foresee();
    }
    try {
      while (next_wakeup() < horizon) {
        step(horizon);
        sink.still_running(now_, false);
      }
    } catch (const VmFailure& failure) {
      sink.failed(board_ ? std::max(now_, board_->now()) : now_, failure.what());
      end_usage(now());
      power_off();
      has_failed_ = true;
    }
    sink_ = &no_sink_;
    return {next_wakeup(), now_};
  }

  void note_picked(uint32_t pick) override { timeline_.note_picked(pick); }
  void note_void_move(uint32_t address, Instant at) override { timeline_.note_void_move(address, at); }
  void note_cue(uint32_t cue, Instant at) override { timeline_.note_cue(spec(), cue, at); }

  void read_usage(Instant at, guest::Usage& usage) override {
    if (usage_at_boot_) {
      usage = board_->usage(at);
      usage.add(*usage_at_boot_, -1);
    }
    usage.add(usage_of_earlier_boots_, 1);
  }

  void save(ByteSink& image) override {
    ensure(!is_over_, "a VM was to be saved after it had handed back its files");
    folder_.disks().save(image);
    if (board_) {
      board_->save(image);
    }
  }

  void restore(ByteSource& image) override {
    folder_.disks().restore(image);
    if (board_) {
      board_->restore(image, folder_);
    }
    timeline_.foresee(spec());
    is_just_restored_ = true;
  }

  guest::Prospect prospect() override { return {kStart, services_.is_at_rest()}; }

  // Ends the VM, since only its own kernel knows what its files hold. What that cannot give is read from the disk.
  void export_files(guest::FileSink& files) override {
    if (!has_booted_) {
      return;
    }
    report_ = report();
    is_over_ = true;
    is_synced_ = false;
    FileIntake& intake = intake_.emplace(files);
    if (board_) {
      attempt_export(intake, [&] {
        board_->change_disks(now_, nullptr);
        board_->finish(now_);
      });
    }
    if (has_lost_changes_unnoted_ || (!intake.has_all() && !is_synced_ && authorship_.may_have_unsaved())) {
      report_.warnings.emplace_back(events::kUndoneAtTheEnd);
    }
    // The page cache would fill any memory, so more of that is the last resort.
    for (const uint64_t more_memory : {uint64_t{0}, kMemoryForNames}) {
      if (!intake.has_all()) {
        scenario::Guest guest = spec();
        guest.memory_bytes += more_memory;
        attempt_export(intake, [&] {
          power_on(guest, BootPurpose::kExport);
          board_->boot_until(kStart - guest::kUptimeAtStart);
        });
      }
    }
    std::ranges::move(intake.losses(), std::back_inserter(report_.unmet_expectations));
  }

  guest::Report report() override {
    guest::Report report = report_;
    if (!is_over_) {
      services_.add_to(report);
      report.has_finished &= !output_.is_in_mid_line();
      if (board_) {
        board_->add_counts_to(report);
      }
      if (const auto warning = hidden_load_.warning(); warning && !is_charged_for_computing()) {
        report.warnings.push_back(*warning);
      }
    }
    return report;
  }

 private:
  struct Arrival {
    Instant due;
    Bytes packet;
  };

  [[nodiscard]] bool is_charged_for_computing() const { return spec().cpu.model == scenario::Cpu::Model::kModelled; }
  [[nodiscard]] bool has_packet_to_take() const { return !ring_.empty() && board_->takes_packets(); }
  [[nodiscard]] bool has_order_to_give() const { return !orders_.empty() && unobeyed_ < SIMCLOCK_MAX_ORDERS; }
  [[nodiscard]] bool has_open_orders() const { return !orders_.empty() || unobeyed_ > 0; }
  [[nodiscard]] bool is_running() const { return board_ && !is_paused_; }
  [[nodiscard]] Instant next_event() const {
    return !has_booted_ ? kStart : has_failed_ ? kNever : timeline_.next_at(spec());
  }
  [[nodiscard]] Instant next_input() const {
    const Instant arrival = is_running() && (has_packet_to_take() || has_order_to_give()) ? now_
                            : inbox_.empty()                                              ? kNever
                                                                                          : inbox_.front().due;
    return std::min(
        {arrival, next_event(), next_service(), is_running() ? std::max(corruption_holds_until_, now_) : kNever});
  }
  [[nodiscard]] Instant next_service() const { return std::max(services_.next_action(), now_); }
  [[nodiscard]] Instant next_wakeup() const {
    return std::min(next_input(), is_running() ? std::max(board_->wanted(), now_) : kNever);
  }
  // As soon as init has obeyed an order, the next is due or programs may go on. So the kernel must ask before each
  // move.
  [[nodiscard]] Instant limit_within(Instant horizon) const {
    return has_open_orders() ? now_ : std::min(horizon, next_input());
  }

  // At one instant: events, then packets, then the kernel's own timers.
  void step(Instant horizon) {
    now_ = next_wakeup();
    if (board_) {
      hold_programs_for_orders();
    }
    if (next_event() == now_) {
      const scenario::GuestEvent first_start{.kind = EventKind::kStart};
      if (const auto event = std::exchange(has_booted_, true) ? services_.take_event(timeline_, id_) : first_start) {
        apply(*event);
      }
      if (next_event() != now_) {
        services_.act();
      }
    } else if (next_service() == now_) {
      services_.act();
    } else if (is_running() && has_order_to_give()) {
      const int64_t order = orders_.front();
      orders_.pop_front();
      ++unobeyed_;
      if (order == Order{.kind = Order::Kind::kCorrupt}.encoded()) {
        ++corruptions_given_;
        corruption_holds_until_ = now_ + kLongestHoldForCorruption;
        hold_programs_for_orders();
      }
      board_->order(now_, limit_within(horizon), order);
    } else if (!inbox_.empty() && inbox_.front().due == now_) {
      if (board_) {
        ring_.push_back(std::move(inbox_.front()));
      }
      inbox_.pop_front();
    } else {
      run_with_packets(horizon);
    }
    if (board_) {
      now_ = std::max(now_, board_->now());
      hidden_load_.add(now_, board_->computed() - computed_);
      computed_ = board_->computed();
    }
  }

  void hold_programs_for_orders() {
    using Free = BoardDisks::Free;
    if (corruptions_given_ == 0) {
      corruption_holds_until_ = kNever;
    }
    const bool is_held_for_corruption = corruption_holds_until_ != kNever && corruption_holds_until_ > now_;
    board_->hold_programs(is_held_for_corruption || !orders_.empty() || unobeyed_ > corruptions_given_);
    board_->make_disks_free(is_held_for_corruption ? Free::kAll : corruptions_given_ > 0 ? Free::kInit : Free::kNobody);
  }

  // Returns the limit, which comes sooner if the kernel cannot be offered all that is due before it.
  Instant offer_packets(Instant limit) {
    for (const std::deque<Arrival>* queue : {&ring_, &inbox_}) {
      for (const Arrival& arrival : *queue) {
        if (arrival.due >= limit && arrival.due > now_) {
          return limit;
        }
        if (!board_->offer(arrival.due, arrival.packet)) {
          return std::max(arrival.due, now_);
        }
      }
    }
    return limit;
  }

  void run_with_packets(Instant horizon) {
    if (corruption_holds_until_ <= now_) {
      corruption_holds_until_ = kNever;  // The kernel is about to hear so.
    }
    const Instant unbroken = std::min({horizon, next_event(), next_service(), now_ + Board::kLongestSilence});
    const Instant limit =
        board_->takes_packets() ? offer_packets(has_open_orders() ? now_ : unbroken) : limit_within(horizon);
    has_packet_to_take() ? board_->deliver(now_, limit) : board_->advance(now_, limit);
    for (size_t taken = board_->withdraw_offers(); taken > 0; --taken) {
      (ring_.empty() ? inbox_ : ring_).pop_front();
      hidden_load_.note_packet();
    }
  }

  void apply(const scenario::GuestEvent& event) {
    switch (event.kind) {
      case EventKind::kStart:
        services_.power_on();
        return boot();
      case EventKind::kKill:
        output_.on_kill(*sink_, now_);
        end_usage(now_);
        board_ ? board_->cut_power() : void();
        tear_writes();
        power_off();
        if (std::exchange(may_have_lost_damage_, false) || corruption_notes_.has_overwritten()) {
          boot_for_chore(BootPurpose::kFindLostDamage);
          corruption_notes_.forget_overwritten();
        }
        return corrupt_while_off();
      case EventKind::kPause:
      case EventKind::kResume:
        is_paused_ = event.kind == EventKind::kPause && board_;
        return services_.set_paused(is_paused_);
      case EventKind::kSet:
      case EventKind::kUnset:
        return follow_settings(event);
      case EventKind::kCorrupt:
        corruptions_.push_back(event.value);
        return board_ ? order(Order::Kind::kCorrupt) : corrupt_while_off();
      case EventKind::kRenew:
        return renew(spec().renewals[event.value]);
      case EventKind::kMove:
        names_.note_move(guest::world().names(), {event.value});
        return order(Order::Kind::kMove, event.value);
      default:
        return;
    }
  }

  // Its own kernel formats a blank disk. That is done at once, since the run may end before the next boot.
  void renew(const scenario::Renewal& renewal) {
    const bool is_other_image = folder_.renew(renewal, timeline_.version());
    for (const size_t disk : renewal.emptied_disks) {
      corruption_notes_.on_emptied(disk);
    }
    if (is_other_image && std::ranges::count(renewal.emptied_disks, 0) == 0) {
      boot_for_chore(BootPurpose::kChangeImage);
    }
    if (!renewal.emptied_disks.empty()) {
      for (const uint32_t disk : renewal.emptied_disks) {
        services_.on_changes_lost(authorship_.empty_disk(disk));
      }
      boot();
      usage_at_boot_.reset();
      board_.reset();
    }
  }

  // The kernel gets no further. Only ext4 can give blocks to the sectors that are kept, so another is booted for that.
  void tear_writes() {
    const auto undoes_writes = [](const scenario::NamedDisk& disk) {
      return disk.is_raw || disk.settings.crash == scenario::Disk::Crash::kTorn;
    };
    if (!board_ ||
        (spec().disk.crash != scenario::Disk::Crash::kTorn && std::ranges::none_of(spec().disks, undoes_writes))) {
      return;
    }
    board_->add_counts_to(report_);
    TornFiles torn = board_->tear_writes(now_, {guest::world().scenario().fault_seed, spec().name, now_});
    board_.reset();
    for (const simclock_last_file& file : torn.damaged()) {
      services_.on_changes_lost(authorship_.damage_file(file.disk, file.inode, file.generation));
    }
    for (uint32_t disk = 0; disk < spec().disk_count(); ++disk) {
      if (torn.has_damaged_others(disk)) {
        services_.on_changes_lost(authorship_.damage_any_file(disk));
      }
    }
    if (std::string kept_sectors = torn.take_kept_sectors(); !kept_sectors.empty()) {
      boot_for_chore(BootPurpose::kWriteKeptSectors, std::move(kept_sectors));
    }
  }

  // It takes none of the run's time.
  void boot_for_chore(BootPurpose purpose, std::string kept_sectors = {}) {
    is_ready_ = false;
    scenario::Guest timed = spec();
    timed.clock.offset = settings_.clock.offset + guest::kUptimeAtStart + (now_ - kStart);
    is_synced_ = false;
    power_on(timed, purpose, std::move(kept_sectors));
    board_->boot_until(kStart);
    while (!is_synced_ && board_->wanted() < kStart + kExportPatience) {
      board_->advance(board_->wanted(), kStart + kExportPatience);
    }
    board_.reset();
    if (!is_synced_) {
      throw VmFailure("its kernel hangs");
    }
  }

  // Only its own kernel can find its files, so that is booted for the purpose. These include any that a kill has
  // overtaken before its first flip.
  void corrupt_while_off() {
    if (corruption_notes_.has_hit()) {
      end_corruption();
    }
    while (!corruptions_.empty()) {
      const size_t left = corruptions_.size();
      boot();
      usage_at_boot_.reset();  // To the run it is still off.
      board_->order_unseen(now_, Order{.kind = Order::Kind::kCorrupt}.encoded(),
                           [&] { return corruptions_.size() < left; });
      if (corruptions_.size() == left) {
        throw VmFailure("its kernel hangs");
      }
      board_.reset();
    }
  }

  const scenario::Corruption& next_corruption() override {
    if (corruptions_.empty()) {
      throw VmFailure("a program wrote to /dev/simclock/control");
    }
    return guest::world().scenario().corruptions[corruptions_.front()];
  }

  void end_corruption() {
    corruption_notes_.on_end(next_corruption());
    corruptions_.pop_front();
    corruptions_given_ = std::max(corruptions_given_ - 1, 0);
  }

  guest::CorruptionNotes& corruption_notes() override { return corruption_notes_; }

  void follow_settings(const scenario::GuestEvent& event) {
    const Duration offset_before = settings_.clock.offset;
    const uint32_t quota_before = settings_.quota_thousandths;
    settings_ = timeline_.settings(guest::world().scenario(), id_);
    disk_faults_.follow(event, settings_);
    uplink_.change(now_, settings_.uplink);
    if (settings_.quota_thousandths != quota_before) {
      order(Order::Kind::kQuota, settings_.quota_thousandths);
    }
    names_.settings = settings_.dns;
    if (has_name_server(spec())) {
      order(Order::Kind::kNamesLatency, settings_.dns.latency / 1us);
      order(Order::Kind::kNamesErrors, std::lround(settings_.dns.errors * Order::kCertain));
      order(Order::Kind::kNamesLoss, std::lround(settings_.dns.loss * Order::kCertain));
    }
    if (board_) {
      board_->change_disks(now_, &settings_);
      board_->note_uplink_change(now_);
    }
    if (board_ && settings_.clock.offset > offset_before) {
      orders_.push_back(order_to_step(settings_.clock.offset - offset_before));
    }
  }

  void boot() {
    scenario::Guest timed = spec();
    timed.clock = settings_.clock;
    timed.cpu.quota_thousandths = settings_.quota_thousandths;
    timed.address = names_.address_of(guest::world().names(), id_);
    is_ready_ = false;
    power_on(timed, BootPurpose::kRun);
    board_->boot_until(now_);
    if (!is_ready_) {
      throw VmFailure("it could not boot and copy its `files` in the time that it has before the run");
    }
    board_->give_disks(settings_, disk_faults_);
    board_->count_programs(guest::world().scenario().profiles.at(spec().cpu.profile), is_charged_for_computing());
    computed_ = board_->computed();
    usage_at_boot_ = board_->usage(now_);
  }

  void end_usage(Instant at) {
    guest::Usage usage;
    read_usage(at, usage);
    usage_of_earlier_boots_ = usage;
    usage_at_boot_.reset();
  }

  [[nodiscard]] std::vector<guest::CorruptionNotes::Place> damage_for(BootPurpose purpose) const {
    if (purpose == BootPurpose::kChangeImage) {
      return corruption_notes_.flipped_in({.disk = 0}, {.disk = 1});
    }
    return purpose == BootPurpose::kFindLostDamage ? corruption_notes_.never_read()
                                                   : std::vector<guest::CorruptionNotes::Place>{};
  }

  void power_on(const scenario::Guest& guest, BootPurpose purpose, std::string kept_sectors = {}) {
    board_ = std::make_unique<Board>(
        folder_.boot(guest, names_, random_.next(), purpose, std::move(kept_sectors), damage_for(purpose)), id_,
        uplink_, static_cast<Listener&>(*this));
  }

  void attempt_export(FileIntake& intake, const std::function<void()>& start) {
    intake.begin_attempt();
    try {
      start();
      for (Instant heard_at = board_->now(); !intake.is_attempt_over();) {
        if (board_->wanted() > heard_at + kExportPatience) {
          throw VmFailure("its kernel hangs");
        }
        const uint64_t notices = intake.notices();
        board_->advance(board_->wanted(), kNever);
        heard_at = intake.notices() > notices ? board_->now() : heard_at;
      }
    } catch (const VmFailure& failure) {
      if (!intake.is_attempt_over()) {
        intake.on_failure(failure.what());
      }
    }
    board_.reset();
  }

  void power_off() {
    if (board_) {
      board_->add_counts_to(report_);
    }
    board_.reset();
    uplink_.lose_power(now_);
    ring_.clear();
    orders_.clear();
    unobeyed_ = corruptions_given_ = 0;
    corruption_holds_until_ = kNever;
    is_paused_ = false;
    families_.clear();
    services_.power_off();
  }

  [[nodiscard]] const scenario::Guest& spec() const override { return guest::world().scenario().guests[id_]; }
  [[nodiscard]] const events::Timeline& timeline() const override { return timeline_; }
  [[nodiscard]] Instant now() const override {
    return board_ && !board_->is_unseen() ? std::max(now_, board_->now()) : now_;
  }
  Random& random() override { return random_; }
  // Programs are held until init has obeyed.
  void order(Order::Kind kind, size_t subject = 0, int signal = 0) {
    if (board_) {
      orders_.push_back(Order{static_cast<uint32_t>(subject), static_cast<uint16_t>(signal), kind}.encoded());
    }
  }
  void start(size_t process) override { order(Order::Kind::kStart, process); }
  void signal(size_t process, int signal) override { order(Order::Kind::kSignal, process, signal); }
  void kill_group(size_t process) override { order(Order::Kind::kKillGroup, process); }
  void kill_all() override { order(Order::Kind::kKillAll); }
  [[nodiscard]] bool has_family(size_t process) const override {
    return std::ranges::any_of(families_, [&](const auto& family) { return family.second == process; });
  }
  void note(std::string_view text) override { sink_->note(now(), text); }
  void settle() override { sink_->settled(now()); }
  void fail(std::string_view reason) override { sink_->failed(now(), reason); }

  [[nodiscard]] size_t process_of(const InitNotice& notice) const {
    if (notice.index >= spec().processes.size()) {
      throw VmFailure("a program wrote to /dev/simclock/control");
    }
    return notice.index;
  }

  void on_packet(Instant sent, Instant departed, ByteView packet) override { sink_->transmit(sent, departed, packet); }

  void on_output(Instant at, OutputStream stream, ByteView text) override {
    if (board_ && board_->is_unseen()) {
      return;
    }
    output_.on_text(*sink_, std::max(at, now_), stream, text);
  }

  void on_writer(Instant at, const simclock_writer& writer) override {
    const auto family = families_.find(writer.family);
    if (family == families_.end()) {
      return output_.on_writer(at, writer, events::kUnknownProcess, false);
    }
    output_.on_writer(at, writer, family->second, family->first != last_pids_[family->second]);
  }

  void on_assertion(Instant at, int family, int pid, ByteView bytes) override {
    if (!board_->is_unseen()) {
      const uint32_t process = families_.contains(family) ? families_[family] : events::kUnknownProcess;
      sink_->note(std::max(at, now_),
                  events::AssertionNote{process, static_cast<uint32_t>(pid), as_text(bytes)}.text());
    }
  }

  void on_family_ended(int pid) override {
    families_.erase(pid);
    if (board_ && !board_->is_unseen()) {
      services_.on_orphans_end();
    }
  }

  void on_signal_spent(int pid, int signal) override {
    if (const auto family = families_.find(pid); family != families_.end()) {
      services_.on_signal_spent(family->second, signal);
    }
  }

  // Of a family of a process's last life.
  [[nodiscard]] std::optional<uint32_t> present_process_of(int family) const {
    const auto found = families_.find(family);
    const bool is_present = found != families_.end() && last_pids_.at(found->second) == family;
    return is_present && !is_over_ ? std::optional(found->second) : std::nullopt;
  }

  void on_death(int pid, int status) override {
    if (const auto process = present_process_of(pid)) {
      services_.on_death(*process, status);
    }
  }

  void on_child_death(int family, const simclock_child_death& death) override {
    if (const auto process = present_process_of(family)) {
      services_.on_child_death(*process, {.pid = death.pid,
                                          .status = death.status,
                                          .signals_from_kin = death.signals_from_kin,
                                          .own_signals = death.own_signals,
                                          .sent_away_by = death.sent_away_by,
                                          .command = death.command,
                                          .has_execed = death.has_execed != 0,
                                          .is_orphan = death.is_orphan != 0,
                                          .has_listened = death.has_listened != 0,
                                          .is_below_a_listener = death.is_below_a_listener != 0,
                                          .is_spare = death.is_spare != 0});
    }
  }

  void on_command(int family, uint32_t command) override {
    if (const auto process = present_process_of(family)) {
      services_.on_command(*process, command);
    }
  }

  void on_parting_words(int family, int pid, ByteView bytes) override {
    if (const auto process = present_process_of(family)) {
      services_.on_parting_words(*process, pid, as_text(bytes));
    }
  }

  void on_struck(int family, int signal) override {
    if (const auto process = present_process_of(family)) {
      services_.on_signal_from_another(*process, signal);
    }
  }

  void on_listening(int family, const simclock_listener& listener) override {
    if (const auto process = present_process_of(family)) {
      services_.on_family_listening(*process, listener.command, listener.port);
    }
  }

  void on_change(const simclock_change& change) override {
    may_have_lost_damage_ |=
        change.kind == SIMCLOCK_UNSAVED_LOST &&
        corruption_notes_.has_unread_in({change.disk, uint64_t{change.generation} << 32 | change.inode, 0, UINT64_MAX});
    if (!guest::may_files_be_checked()) {
      return;
    }
    const auto family = families_.find(change.family);
    const bool counts = family != families_.end() && services_.may_report(family->second);
    if (change.kind == SIMCLOCK_MEMORY_CHANGED) {
      return counts ? services_.on_change_in_memory(family->second) : void();
    }
    const guest::Authors lost = authorship_.take(change, counts ? std::optional(family->second) : std::nullopt, now());
    has_lost_changes_unnoted_ |= is_over_ && !lost.empty();
    services_.on_changes_lost(lost);
  }

  void on_writer_ended(Instant at, int pid, bool is_by_signal) override {
    if (!board_ || !board_->is_unseen()) {
      output_.on_writer_ended(*sink_, std::max(at, now_), pid, is_by_signal);
    }
  }

  // The host's limit on mappings can make a second's computing last for minutes, and that is no fault of the program.
  void on_remapping() override { sink_->held_up_by_host(); }

  // A boot moves no clock, and takes long if it has many files to copy or to keep.
  void on_storage_used() override {
    if (!is_ready_) {
      sink_->got_on();
    }
  }

  void on_notice(Instant /*at*/, const InitNotice& notice, ByteView bytes) override {
    switch (notice.kind) {
      case InitNotice::Kind::kFlipped:
        return corruption_notes_.on_flip(as_text(bytes), notice.value);
      case InitNotice::Kind::kCorrupted:
        return end_corruption();
      case InitNotice::Kind::kDamageLost:
        return corruption_notes_.on_overwrite(load<guest::CorruptionNotes::Place>(bytes.data()));
      case InitNotice::Kind::kSectorFound:
        return corruption_notes_.on_power_loss(load<guest::CorruptionNotes::Place>(bytes.data()), notice.value);
      case InitNotice::Kind::kSynced:
        is_synced_ = true;
        return;
      default:
        return board_->is_unseen() ? void() : on_notice_in_sight(notice, bytes);
    }
  }

  void on_notice_in_sight(const InitNotice& notice, ByteView bytes) {
    switch (notice.kind) {
      case InitNotice::Kind::kTrouble:
        throw VmFailure(std::string(as_text(bytes)));
      case InitNotice::Kind::kCannotStart:
        return services_.on_cannot_start(process_of(notice), notice.value);
      case InitNotice::Kind::kReady:
        is_ready_ = true;
        return;
      case InitNotice::Kind::kObeyed:
        --unobeyed_;
        return;
      case InitNotice::Kind::kAllKilled:
        return board_->hold_programs(false);
      case InitNotice::Kind::kCatches:
        return services_.on_signal_caught(process_of(notice), notice.value);
      case InitNotice::Kind::kSurvived:
        return services_.on_signal_survived(process_of(notice), notice.value);
      case InitNotice::Kind::kIgnores:
        return services_.on_signal_ignored(process_of(notice), notice.value);
      case InitNotice::Kind::kStarted:
        families_[notice.value] = process_of(notice);
        last_pids_[process_of(notice)] = notice.value;
        return output_.on_start(process_of(notice));
      case InitNotice::Kind::kListening:
        return services_.on_listening(notice.value);
      case InitNotice::Kind::kExited:
        return services_.on_exit(process_of(notice), notice.value);
      default:
        if (!intake_) {
          throw VmFailure("a program wrote to /dev/simclock/control");
        }
        return intake_->on_notice(notice, bytes);
    }
  }

  GuestId id_;
  Random random_;
  scenario::GuestSettings settings_;
  kernel::NameServer::State names_{spec().dns};
  kernel::Services services_;
  devices::Uplink uplink_;
  VmFolder folder_;
  std::unique_ptr<Board> board_;  // While the power is on.
  std::deque<Arrival> inbox_;
  std::deque<Arrival> ring_;
  Instant now_;
  events::Timeline timeline_;
  std::deque<int64_t> orders_;        // They wait through a pause.
  int unobeyed_ = 0;                  // Of the orders that the kernel has.
  std::deque<uint32_t> corruptions_;  // That are not over, by their places in the scenario.
  int corruptions_given_ = 0;         // Those of them that are among the unobeyed orders.
  Instant corruption_holds_until_ = kNever;
  guest::CorruptionNotes corruption_notes_{[this](std::string_view text) { note(text); }};
  bool may_have_lost_damage_ = false;  // A file with unread damage was unsaved. Only its recovery shows what is left.
  devices::DiskFaultWatch disk_faults_{spec(), [this](std::string_view text) { note(text); }};
  guest::Report report_;  // Of earlier boots.
  guest::Usage usage_of_earlier_boots_;
  std::optional<guest::Usage> usage_at_boot_;  // Which takes none of the run's time. Nothing unless it is up.
  VmOutput output_;
  NoSink no_sink_;
  guest::Sink* sink_ = &no_sink_;
  std::optional<FileIntake> intake_;
  kernel::HiddenLoad hidden_load_{1};
  Duration computed_{};  // As much of this boot's as `hidden_load_` has.
  bool is_ready_ = false;
  bool is_synced_ = false;
  bool has_booted_ = false;
  bool is_paused_ = false;
  std::map<int, uint32_t> families_;   // The scenario's processes by pid, while anything of theirs lives.
  std::map<uint32_t, int> last_pids_;  // The other way round, of each one's last life.
  Authorship authorship_;
  bool has_lost_changes_unnoted_ = false;
  bool has_failed_ = false;
  bool is_over_ = false;
  bool is_just_restored_ = false;
};

}  // namespace
}  // namespace simclock::vm

namespace simclock::guest {

std::unique_ptr<Guest> start_vm_guest(GuestId id, uint32_t slot) {
  return vm::house(slot, [id] { return new vm::VmGuest(id); });
}

std::unique_ptr<Guest> restore_vm_guest(uint32_t slot, ByteSource& image) { return vm::rehouse(slot, image); }

}  // namespace simclock::guest
