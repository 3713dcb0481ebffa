#pragma once

#include "scenario/document/node.h"

namespace simclock::scenario::compose {

// Lays one project or service over another, by the specification's rules. Both are in their long forms.
void merge(DocumentNode& base, DocumentNode over);

// Lays our own keys over others: maps are merged, and anything else is replaced.
void merge_own_keys(DocumentNode& base, DocumentNode over);

// Once nothing is left to merge: removes what is tagged !reset.
void drop_resets(DocumentNode& top);

}  // namespace simclock::scenario::compose
