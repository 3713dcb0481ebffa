#pragma once

// Adding, removing and moving names, with Linux's checks.

#include <cstdint>
#include <memory>

#include "guest/kernel/files/tree/path_walk.h"

namespace simclock::kernel {

// For a node that `process` makes in `folder`: its owner, and its mode under the umask.
NodeInfo new_node_in(const Directory& folder, const Process& process, uint32_t mode);

// Gives a node one more name.
Status add_name(const Process& process, const Place& place, const std::shared_ptr<Node>& node);

template <class T, class... Arguments>
Result<std::shared_ptr<T>> create_node(const Process& process, const Place& place, uint32_t mode,
                                       Arguments&&... arguments) {
  auto node = std::make_shared<T>(new_node_in(*place.folder, process, mode), std::forward<Arguments>(arguments)...);
  TRY(add_name(process, place, node));
  return node;
}

Status remove_file(const Process& process, const Place& place);
Status remove_folder(const Process& process, const Place& place);
// `flags` are renameat2's.
Status move_name(const Process& process, const Place& from, const Place& to, uint32_t flags);

}  // namespace simclock::kernel
