#pragma once

// Antithesis's SDKs report to a library if there is one, and otherwise to a file that a variable names. In a guest
// whose assertions a check judges, each of those leads to scenario::kAssertionDevice, whatever the image holds and
// whatever its scripts do to the environment.

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "guest/kernel/core/kernel.h"

namespace simclock::kernel {

class Node;

// For each program that starts.
void add_sdk_variables(const Kernel& kernel, std::vector<std::string>& environment);

// What to open in place of the file at `path`. Null for the file itself. The library stands in only for one that is
// `found`, but a report is taken even where no file could be made for it.
std::shared_ptr<Node> sdk_outlet_for(Process& process, std::string_view path, int flags, const Node* found);

// For a path that a program has asked after or opened in vain. Every SDK looks for the library before it reads the
// variable, so the records show one that then finds no outlet, as when its program has dropped the variable.
void note_missing_file(Process& process, std::string_view path);
void note_opened_outlet(Process& process);

// For each call that would link or move a file. What is written by its old name is never heard, so the records say so
// if the new name is that of reports.
void note_new_name(Process& process, std::string_view old_path, std::string_view new_path);

}  // namespace simclock::kernel
