#include "engine/host/worker_main.h"
#include "guest/kernel/process_guest.h"
#include "guest/machine/machine.h"
#include "guest/vm/vm_guest.h"

namespace simclock {
namespace {

std::unique_ptr<guest::Guest> make_guest(GuestId id, uint32_t slot, ByteSource* image) {
  if (guest::world().scenario().guests[id].kind == scenario::GuestKind::kVm) {
    return image != nullptr ? guest::restore_vm_guest(slot, *image) : guest::start_vm_guest(id, slot);
  }
  return image != nullptr ? guest::restore_process_guest(id, slot, *image) : guest::start_process_guest(id, slot);
}

}  // namespace
}  // namespace simclock

int main(int argument_count, char** arguments) {
  simclock::machine::ensure_fixed_layout(arguments);
  simclock::engine::run_worker(argument_count, arguments, [] {
    simclock::guest::prepare_process_guests({});
    return simclock::make_guest;
  });
}
