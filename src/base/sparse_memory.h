#pragma once

#include <cstdint>
#include <string>

#include "base/file_descriptor.h"

namespace simclock {

// A file in memory, of which only the pages that are used count. That holds even on a host that does not overcommit,
// where all of an anonymous mapping would. Throws InputError if files may not be so large.
FileDescriptor make_sparse_memory_file(const char* name, uint64_t size);
void resize_sparse_memory_file(const FileDescriptor& file, uint64_t size);

// For an ENOMEM from mmap or mprotect: the setting of this host or process that most likely caused it.
std::string cause_of_refused_memory();

}  // namespace simclock
