#pragma once

#include "scenario/document/field.h"
#include "scenario/guests/bundle.h"

namespace simclock::scenario {

// Reads what a guest's file tree is made of, and as whom and where its programs start: `image`, `mounts`, `user`,
// `groups` and `workdir`.
void read_tree(const Field& field, Bundle& bundle, Guest& guest);
// For one of its `files`, once its tree is read. Throws InputError.
void refuse_clash_with_mounts(const GuestFile& file, const Guest& guest, const Bundle& bundle);

}  // namespace simclock::scenario
