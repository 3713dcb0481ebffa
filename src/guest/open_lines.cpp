#include "guest/open_lines.h"

#include <algorithm>
#include <utility>

namespace simclock::guest {
namespace {

constexpr size_t kLeastBuffer = 512;

}  // namespace

void OpenLines::write(Outlet& outlet, Instant now, OutputStream stream, ByteView text, const Writer& writer) {
  const Stream& present = streams_.at(static_cast<size_t>(stream));
  events::WriterNote note{present.note.is_error_stream, writer.process, present.note.strand, writer.is_of_earlier_life};
  if (const auto line = find_line_for(writer, note.is_error_stream); line != lines_.end()) {
    note.strand = line->note.strand;
    lines_.erase(line);
  } else if (present.is_open) {
    note.strand = ++last_strand_;
  }
  pass_on(outlet, note, text);
  if (present.is_open) {
    lines_.push_back({note, writer.pid, now, text.size() < kLeastBuffer});
  }
}

// A script's commands write one line between them, as in `cat count; echo` and `printf lost=; wc -l <lost`.
std::vector<OpenLines::Line>::iterator OpenLines::find_line_for(const Writer& writer, bool is_error_stream) {
  const auto own = std::ranges::find_if(
      lines_, [&](const Line& line) { return line.note.is_error_stream == is_error_stream && line.pid == writer.pid; });
  const auto is_left_to_it = [&](const Line& line) {
    return line.note.is_error_stream == is_error_stream && line.note.process == writer.process &&
           line.note.is_of_earlier_life == writer.is_of_earlier_life &&
           (line.pid == kNobody ||
            (line.is_lead_in && line.written_at <= writer.started && writer.descends_from(line.pid)));
  };
  return own != lines_.end() ? own : std::ranges::find_if(lines_, is_left_to_it);
}

void OpenLines::pass_on(Outlet& outlet, const events::WriterNote& note, ByteView text) {
  Stream& stream = streams_[note.is_error_stream ? 1 : 0];
  if (std::exchange(stream.note, note) != note) {
    outlet.write_note(note.text());
  }
  stream.is_open = !text.empty() && !as_text(text).ends_with('\n');
  outlet.write_output(note.is_error_stream ? OutputStream::kStderr : OutputStream::kStdout, text);
}

std::vector<int> OpenLines::pids() const {
  std::vector<int> pids;
  for (const Line& line : lines_) {
    if (line.pid != kNobody) {
      pids.push_back(line.pid);
    }
  }
  return pids;
}

void OpenLines::note_end(Outlet& outlet, int pid, bool is_by_signal) {
  for (Line& line : lines_) {
    if (line.pid == pid && is_by_signal) {
      pass_on(outlet, line.note, {});
    } else if (line.pid == pid) {
      line.pid = kNobody;
    }
  }
  std::erase_if(lines_, [pid](const Line& line) { return line.pid == pid; });
}

void OpenLines::note_kill(Outlet& outlet) {
  for (const Line& line : std::exchange(lines_, {})) {
    pass_on(outlet, line.note, {});
  }
}

void OpenLines::note_start(uint32_t process) {
  std::erase_if(lines_, [&](const Line& line) { return line.note.process == process && line.pid == kNobody; });
}

}  // namespace simclock::guest
