#pragma once

#include <array>
#include <functional>
#include <vector>

#include "events/process_notes.h"
#include "guest/guest.h"

namespace simclock::guest {

// All of a guest's processes share its standard output and error. This passes their writes on, and notes which of them
// belong together, so that nobody reads one writer's bytes as the rest of another's line. See
// journal/decisions/kernel/lines-by-writer.md.
class OpenLines {
 public:
  // As Sink has them.
  class Outlet {
   public:
    virtual void write_output(OutputStream stream, ByteView text) = 0;
    virtual void write_note(std::string_view text) = 0;

   protected:
    ~Outlet() = default;
  };

  struct Writer {
    int pid = 0;
    uint32_t process = events::kUnknownProcess;  // The scenario's, from which it descends.
    Instant started;
    std::function<bool(int pid)> descends_from;
    bool is_of_earlier_life = false;
  };

  void write(Outlet& outlet, Instant now, OutputStream stream, ByteView text, const Writer& writer);
  // Of the processes that have left a line without its newline.
  [[nodiscard]] std::vector<int> pids() const;
  // A line is broken off if its writer dies of a signal, or the guest is killed.
  void note_end(Outlet& outlet, int pid, bool is_by_signal);
  void note_kill(Outlet& outlet);
  // One of the scenario's processes does not go on with a line from before it was started again.
  void note_start(uint32_t process);

 private:
  static constexpr int kNobody = -1;

  struct Line {
    events::WriterNote note;
    int pid = kNobody;  // Until it exits.
    Instant written_at;
    bool is_lead_in = false;  // It was left open by a short write, and not by a full buffer.
  };
  struct Stream {
    events::WriterNote note;
    bool is_open = false;
  };

  std::vector<Line>::iterator find_line_for(const Writer& writer, bool is_error_stream);
  void pass_on(Outlet& outlet, const events::WriterNote& note, ByteView text);

  std::vector<Line> lines_;
  std::array<Stream, 2> streams_{{{{.is_error_stream = false}}, {{.is_error_stream = true}}}};
  uint64_t last_strand_ = 0;
};

}  // namespace simclock::guest
