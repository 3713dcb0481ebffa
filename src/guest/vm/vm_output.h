#pragma once

#include "guest/open_lines.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// A VM's standard output and error, from what its kernel and its init tell of who writes them.
class VmOutput final : guest::OpenLines::Outlet {
 public:
  void on_start(uint32_t process) { lines_.note_start(process); }
  void on_writer(Instant at, const simclock_writer& writer, uint32_t process, bool is_of_earlier_life);
  void on_text(guest::Sink& sink, Instant at, guest::OutputStream stream, ByteView text);
  void on_writer_ended(guest::Sink& sink, Instant at, int pid, bool is_by_signal);
  void on_kill(guest::Sink& sink, Instant at);
  // Some process that still runs is.
  [[nodiscard]] bool is_in_mid_line() const { return !lines_.pids().empty(); }

 private:
  Outlet& outlet(guest::Sink& sink, Instant at);
  void write_output(guest::OutputStream stream, ByteView text) override { sink_->output(at_, stream, text); }
  void write_note(std::string_view text) override { sink_->note(at_, text); }

  guest::OpenLines lines_;
  simclock_writer writer_{};
  uint32_t writers_process_ = events::kUnknownProcess;
  bool is_of_earlier_life_ = false;
  Instant writer_started_;
  guest::Sink* sink_ = nullptr;
  Instant at_;
};

}  // namespace simclock::vm
