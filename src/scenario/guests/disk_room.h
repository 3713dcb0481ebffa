#pragma once

#include "scenario/document/field.h"
#include "scenario/guests/bundle.h"

namespace simclock::scenario {

// A VM copies to each of its `disks` what that begins with. This counts the files' bytes alone, so it refuses only what
// cannot fit. The VM itself finds out if ext4's own needs leave too little.
void require_room_on_further_disks(const Field& field, const Guest& guest, const Bundle& bundle);

}  // namespace simclock::scenario
