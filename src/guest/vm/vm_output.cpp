#include "guest/vm/vm_output.h"

#include <algorithm>

namespace simclock::vm {

void VmOutput::on_writer(Instant at, const simclock_writer& writer, uint32_t process, bool is_of_earlier_life) {
  writer_ = writer;
  is_of_earlier_life_ = is_of_earlier_life;
  writers_process_ = process;
  writer_started_ = at - Duration(writer.age_ns);
}

void VmOutput::on_text(guest::Sink& sink, Instant at, guest::OutputStream stream, ByteView text) {
  lines_.write(outlet(sink, at), at, stream, text,
               {writer_.lineage[0], writers_process_, writer_started_,
                [this](int pid) { return std::ranges::count(writer_.lineage, pid) > 0; }, is_of_earlier_life_});
}

void VmOutput::on_writer_ended(guest::Sink& sink, Instant at, int pid, bool is_by_signal) {
  lines_.note_end(outlet(sink, at), pid, is_by_signal);
}

void VmOutput::on_kill(guest::Sink& sink, Instant at) { lines_.note_kill(outlet(sink, at)); }

guest::OpenLines::Outlet& VmOutput::outlet(guest::Sink& sink, Instant at) {
  sink_ = &sink;
  at_ = at;
  return *this;
}

}  // namespace simclock::vm
