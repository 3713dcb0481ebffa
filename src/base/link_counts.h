#pragma once

#include <filesystem>

namespace simclock {

// Some file systems, such as sshfs, make hard links and still give every file a link count of 1. So a count proves
// nothing until it has been seen to follow a link.

// Whether the counts show that `second` has just been linked to `first`.
bool is_link_counted(const std::filesystem::path& first, const std::filesystem::path& second);

// Whether the file may have another name: it has by its count, or counts in its folder do not follow links.
bool may_have_other_names(const std::filesystem::path& file);

// For a file that is about to be removed, and would keep its room while any process has it open. It is emptied only if
// it is proved to have no other name. Failures are passed over.
void empty_if_last_name(const std::filesystem::path& file);

}  // namespace simclock
