#include "guest/vm/vm_output.h"

#include <algorithm>

namespace simclock::vm {

void VmOutput::on_start(uint32_t process, int session) {
  std::erase_if(process_by_session_, [&](const auto& entry) { return entry.second == process; });
  process_by_session_[session] = process;
  lines_.note_start(process);
}

void VmOutput::on_writer(Instant at, const simclock_writer& writer) {
  writer_ = writer;
  writer_started_ = at - Duration(writer.age_ns);
}

void VmOutput::on_text(guest::Sink& sink, Instant at, guest::OutputStream stream, ByteView text) {
  const auto process = process_by_session_.find(writer_.session);
  lines_.write(outlet(sink, at), at, stream, text,
               {writer_.lineage[0], process == process_by_session_.end() ? events::kUnknownProcess : process->second,
                writer_started_, [this](int pid) { return std::ranges::count(writer_.lineage, pid) > 0; }});
}

void VmOutput::on_writer_ended(guest::Sink& sink, Instant at, int pid, bool is_by_signal) {
  lines_.note_end(outlet(sink, at), pid, is_by_signal);
}

void VmOutput::on_kill(guest::Sink& sink, Instant at) {
  lines_.note_kill(outlet(sink, at));
  process_by_session_.clear();
}

guest::OpenLines::Outlet& VmOutput::outlet(guest::Sink& sink, Instant at) {
  sink_ = &sink;
  at_ = at;
  return *this;
}

}  // namespace simclock::vm
