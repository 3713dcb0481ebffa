// HostProcesses' part that changes which space the worker holds, as the Residence advises.

#include "guest/machine/processes/residence.h"

#include "guest/machine/address_space.h"
#include "guest/machine/processes/host_processes.h"
#include "guest/machine/translation/space_code.h"

namespace simclock::machine {
namespace {

// For a moment the host holds it twice.
constexpr uint64_t kMostCopiedToMoveIn = 256 * kMiB;

Duration cost_of_moving(const AddressSpace* space) {
  return space != nullptr ? Residence::cost_of_moving(space->touched.bytes()) : 0ns;
}

}  // namespace

void HostProcesses::note_work(Work work) {
  const Duration loss = holder_->has_low_memory ? Residence::loss_by_displacement(work) : 0ns;
  holder_ == &worker_ ? residence_.note_run_in_worker(loss) : residence_.note_run_in(*holder_, loss);
}

void HostProcesses::prepare_to_leave_worker() {
  if (residence_.lost() > cost_of_moving(worker_.space)) {
    is_leaving_worker_ = true;
    put_low_memory_in_place();
    translation::SpaceCode::forget(*worker_.space);
  }
}

void HostProcesses::review_residence() {
  if (worker_.space != nullptr && (is_leaving_worker_ || residence_.lost() > cost_of_moving(worker_.space))) {
    move_out_of_worker(*worker_.space);
  }
  HostProcess* child = residence_.candidate();
  if (child == nullptr ||
      (free_moves_ == 0 && residence_.gained() <= cost_of_moving(child->space) + cost_of_moving(worker_.space))) {
    return;
  }
  residence_.forget(*child);
  if (child->space != nullptr && suits_worker(*child->space) && child->space->touched.bytes() <= kMostCopiedToMoveIn) {
    move_into_worker(*child);
    free_moves_ -= free_moves_ > 0 ? 1 : 0;
  }
}

void HostProcesses::move_into_worker(HostProcess& child) {
  AddressSpace& space = *child.space;
  if (worker_.space != nullptr) {
    move_out_of_worker(*worker_.space);
  }
  copy_childs_space(child);
  vacate(space);
  bind(space, worker_);
  // It gives its pages back as it gets the turn.
  visit(
      child, [](void*) {}, nullptr);
}

}  // namespace simclock::machine
