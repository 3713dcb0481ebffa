#pragma once

#include "scenario/document/field.h"
#include "scenario/guests/bundle.h"

namespace simclock::scenario {

// Reads what a guest's file tree is made of, and as whom and where its programs start: `image`, `mounts`, `user`,
// `groups` and `workdir`.
void read_tree(const Field& field, Bundle& bundle, Guest& guest);

}  // namespace simclock::scenario
