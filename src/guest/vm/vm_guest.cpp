#include "guest/vm/vm_guest.h"

#include <deque>

#include "base/hash.h"
#include "events/timeline.h"
#include "guest/guest.h"
#include "guest/kernel/services.h"
#include "guest/sent_file.h"
#include "guest/vm/board.h"
#include "guest/vm/input_log.h"
#include "guest/vm/vm_folder.h"
#include "guest/world.h"

namespace simclock::vm {
namespace {

using guest::OutputStream;
using EventKind = scenario::GuestEvent::Kind;

// For time that has been recorded already, or that lies past the end.
class NoSink final : public guest::Sink {
  void transmit(Instant /*sent*/, Instant /*departed*/, ByteView /*packet*/) override {}
  void output(Instant /*at*/, OutputStream /*stream*/, ByteView /*text*/) override {}
  void settled(Instant /*at*/) override {}
  void failed(Instant /*at*/, std::string_view /*reason*/) override {}
};

class VmGuest final : public guest::Guest, private Board::Listener {
 public:
  explicit VmGuest(GuestId id)
      : id_(id),
        spec_(guest::world().scenario().guests[id]),
        random_(guest::world().scenario().seed, spec_.name),
        settings_(spec_.first_settings()),
        services_(spec_),
        uplink_(spec_.uplink()),
        folder_(id),
        log_(folder_.path() / "input") {}

  Instant deliver(Instant due, ByteView packet) override {
    due = std::max(due, now_);
    log_.add(due, packet);
    inbox_.push_back({due, Bytes(packet.begin(), packet.end())});
    return due;
  }

  guest::GrantResult run(Instant horizon, guest::Sink& sink) override {
    sink_ = &sink;
    progress_.horizon = std::max(progress_.horizon, horizon);
    try {
      while (next_wakeup() < horizon) {
        step(horizon);
        sink.still_running(now_, false);
      }
    } catch (const VmFailure& failure) {
      sink.failed(board_ ? std::max(now_, board_->now()) : now_, failure.what());
      power_off();
      has_failed_ = true;
    }
    return {next_wakeup(), now_};
  }

  void note_picked(uint32_t pick) override { timeline_.note_picked(pick); }

  void save(ByteSink& image) override {
    image.write(bytes_of(progress_));
    image.write(bytes_of(timeline_.picked_by().size()));
    for (const scenario::PickId pick : timeline_.picked_by()) {
      image.write(bytes_of(pick));
    }
    log_.save(image);
  }

  void repeat(ByteSource& image) {
    Progress saved;
    image.read(mutable_bytes_of(saved));
    size_t picks = 0;
    image.read(mutable_bytes_of(picks));
    for (scenario::PickId pick = 0; picks > 0; --picks) {
      image.read(mutable_bytes_of(pick));
      note_picked(pick);
    }
    InputLog::read(image, [&](Instant due, ByteView packet) {
      run(std::min(due, saved.horizon), no_sink_);
      deliver(due, packet);
    });
    run(saved.horizon, no_sink_);
    if (progress_.digest != saved.digest) {
      throw std::runtime_error(spec_.name + ": repeated from boot, this VM sent or printed something else than before");
    }
  }

  // Ends the VM, since only its own kernel knows what its files hold.
  void export_files(guest::FileSink& files) override {
    if (has_failed_ || !has_booted_) {
      return;
    }
    report_ = report();
    is_over_ = true;
    sink_ = &no_sink_;
    files_ = &files;
    if (!board_) {
      boot();
    }
    board_->change_disk({});  // Its files are handed back whatever has befallen its disk.
    board_->finish(now_);
    while (files_ != nullptr) {
      board_->advance(board_->wanted(), kNever);
    }
    board_.reset();
  }

  guest::Report report() override {
    guest::Report report = report_;
    if (!is_over_) {
      report.unmet_expectations = services_.unmet_expectations(spec_);
      if (board_) {
        board_->add_counts_to(report);
      }
    }
    return report;
  }

 private:
  struct Progress {
    Instant horizon;
    uint64_t digest = 0;  // Of all that the VM has sent and printed.
  };
  struct Arrival {
    Instant due;
    Bytes packet;
  };

  [[nodiscard]] bool is_running() const { return board_ && !is_paused_; }
  [[nodiscard]] Instant next_event() const {
    return !has_booted_ ? kStart : has_failed_ ? kNever : timeline_.next_at(spec_);
  }
  [[nodiscard]] Instant next_input() const {
    const Instant arrival = is_running() && !(ring_.empty() && orders_.empty()) ? now_
                            : inbox_.empty()                                    ? kNever
                                                                                : inbox_.front().due;
    return std::min(arrival, next_event());
  }
  [[nodiscard]] Instant next_wakeup() const {
    return std::min(next_input(), is_running() ? std::max(board_->wanted(), now_) : kNever);
  }

  // At one instant: events, then packets, then the kernel's own timers.
  void step(Instant horizon) {
    now_ = next_wakeup();
    if (next_event() == now_) {
      const scenario::GuestEvent first_start{.kind = EventKind::kStart};
      if (const auto event = std::exchange(has_booted_, true) ? timeline_.take(spec_) : first_start) {
        apply(*event);
      }
      review(now_);
    } else if (is_running() && !orders_.empty()) {
      const int64_t order = orders_.front();
      orders_.pop_front();
      board_->order(now_, std::min(horizon, next_input()), order);
    } else if (is_running() && !ring_.empty()) {
      const Bytes packet = std::move(ring_.front());
      ring_.pop_front();
      board_->deliver(now_, std::min(horizon, next_input()), packet);
    } else if (next_input() == now_) {
      if (board_) {
        ring_.push_back(std::move(inbox_.front().packet));
      }
      inbox_.pop_front();
    } else {
      board_->advance(now_, std::min(horizon, next_input()));
    }
    now_ = board_ ? std::max(now_, board_->now()) : now_;
  }

  void apply(const scenario::GuestEvent& event) {
    switch (event.kind) {
      case EventKind::kStart:
        services_.power_on(spec_, now_, random_);
        return boot();
      case EventKind::kKill:
        return power_off();
      case EventKind::kPause:
      case EventKind::kResume:
        is_paused_ = event.kind == EventKind::kPause && board_;
        return;
      case EventKind::kSignal:
        services_.on_signalled(static_cast<int>(event.value));
        return orders_.push_back(order_to_signal(event.value));
      case EventKind::kSet:
      case EventKind::kUnset:
        return follow_settings();
    }
  }

  void follow_settings() {
    const Duration offset_before = settings_.clock.offset;
    settings_ = timeline_.settings(guest::world().scenario(), id_);
    uplink_.change(settings_.uplink);
    if (board_) {
      board_->change_disk(settings_.disk);
    }
    if (board_ && settings_.clock.offset > offset_before) {
      orders_.push_back(order_to_step(settings_.clock.offset - offset_before));
    }
  }

  void boot() {
    scenario::Guest timed = spec_;
    timed.clock = settings_.clock;
    timed.disk.errors = 0;  // It boots on time that nobody sees.
    for (size_t index = 0; index < timed.processes.size(); ++index) {
      timed.processes[index].start = services_.all()[index].start;
      timed.processes[index].stop = services_.all()[index].stop;
    }
    board_ = std::make_unique<Board>(folder_.boot(timed, random_.next()), id_, uplink_, static_cast<Listener&>(*this));
    board_->boot_until(now_);
    board_->change_disk(settings_.disk);
  }

  void power_off() {
    if (board_) {
      board_->add_counts_to(report_);
    }
    board_.reset();
    ring_.clear();
    orders_.clear();
    is_paused_ = false;
    services_.power_off();
  }

  void review(Instant at) {
    if (!is_settled_ && services_.is_settled(spec_) && !timeline_.may_start_again(spec_)) {
      is_settled_ = true;
      sink_->settled(at);
    }
  }

  void on_packet(Instant sent, Instant departed, ByteView packet) override {
    progress_.digest = hash64(packet, progress_.digest + to_ns(sent));
    sink_->transmit(sent, departed, packet);
  }

  void on_output(Instant at, OutputStream stream, ByteView text) override {
    progress_.digest = hash64(text, progress_.digest + to_ns(at));
    sink_->output(std::max(at, now_), stream, text);
  }

  void on_notice(Instant at, const InitNotice& notice, ByteView bytes) override {
    switch (notice.kind) {
      case InitNotice::Kind::kTrouble:
        throw VmFailure(std::string(as_text(bytes)));
      case InitNotice::Kind::kCannotStart:
        throw VmFailure(kernel::describe_failed_start(spec_.processes.at(notice.index), notice.value));
      case InitNotice::Kind::kStarted:
        services_.on_started(notice.index, notice.value);
        return review(at);
      case InitNotice::Kind::kToldToStop:
        return services_.on_told_to_stop(notice.index);
      case InitNotice::Kind::kExited:
        if (const auto failure = services_.on_exit(spec_, notice.index, notice.value)) {
          sink_->failed(at, *failure);
        }
        return review(at);
      default:
        return on_file_notice(notice, bytes);
    }
  }

  void on_file_notice(const InitNotice& notice, ByteView bytes) {
    if (files_ == nullptr) {
      throw VmFailure("a program wrote to /dev/simclock/control");
    }
    if (notice.kind == InitNotice::Kind::kFileBegin) {
      files_->begin(as_text(bytes), notice.value);
      wants_contents_ = true;
    } else if (notice.kind == InitNotice::Kind::kFileId && bytes.size() == sizeof(ContentId)) {
      const auto id = load<ContentId>(bytes.data());
      wants_contents_ =
          id.size <= guest::FileSink::kLargestUnshared || !files_->end_by_reference(id, guest::was_sent(id));
    } else if (notice.kind == InitNotice::Kind::kFileContents) {
      if (wants_contents_) {
        files_->contents(notice.value, bytes);
      }
    } else if (notice.kind == InitNotice::Kind::kFileEnd) {
      if (wants_contents_) {
        files_->end(notice.value);
      }
    } else {
      files_ = nullptr;
    }
  }

  GuestId id_;
  const scenario::Guest& spec_;
  Random random_;
  scenario::GuestSettings settings_;
  kernel::Services services_;
  kernel::Uplink uplink_;
  VmFolder folder_;
  InputLog log_;
  std::unique_ptr<Board> board_;  // While the power is on.
  std::deque<Arrival> inbox_;
  std::deque<Bytes> ring_;
  Instant now_;
  Progress progress_;
  events::Timeline timeline_;
  std::deque<int64_t> orders_;  // They wait through a pause.
  guest::Report report_;        // Of earlier boots.
  NoSink no_sink_;
  guest::Sink* sink_ = &no_sink_;
  guest::FileSink* files_ = nullptr;
  bool wants_contents_ = false;  // Of the file that is being handed back.
  bool has_booted_ = false;
  bool is_paused_ = false;
  bool is_settled_ = false;
  bool has_failed_ = false;
  bool is_over_ = false;
};

}  // namespace
}  // namespace simclock::vm

namespace simclock::guest {

std::unique_ptr<Guest> start_vm_guest(GuestId id) { return std::make_unique<vm::VmGuest>(id); }

std::unique_ptr<Guest> restore_vm_guest(GuestId id, ByteSource& image) {
  auto guest = std::make_unique<vm::VmGuest>(id);
  guest->repeat(image);
  return guest;
}

}  // namespace simclock::guest
