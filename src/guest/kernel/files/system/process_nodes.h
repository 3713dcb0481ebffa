#pragma once

#include <memory>
#include <string>

#include "guest/kernel/files/system/table_directory.h"

// What in /proc/PID is more than a row of a table.

namespace simclock::kernel {

// Each takes the NodeInfo of its place in /proc/PID, which has mode 0.
std::shared_ptr<Node> make_descriptor_folder(NodeInfo info, SubjectId id);       // fd
std::shared_ptr<Node> make_descriptor_info_folder(NodeInfo info, SubjectId id);  // fdinfo
std::shared_ptr<Node> make_namespace_folder(NodeInfo info, SubjectId id);        // ns
std::shared_ptr<Node> make_memory_file(NodeInfo info, SubjectId id);             // mem

// -1 if it is not a number.
int number_in(std::string_view name);
DirectoryEntry numbered_entry(const Directory& folder, int number, uint32_t type);

}  // namespace simclock::kernel
