#pragma once

#include <fcntl.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "guest/kernel/files/tree/directory.h"

namespace simclock::kernel {

struct PathContext {
  std::shared_ptr<Directory> root;
  std::shared_ptr<Directory> working;
  SecondPlaces::Ways ways = 0;  // To the working folder.
  uint32_t umask = 022;

  // For a folder that has just been reached.
  void work_in(std::shared_ptr<Directory> folder);
  // It then counts as reached in the way that it was entered.
  [[nodiscard]] const std::shared_ptr<Directory>& reach_working() const;
};

// Where a path leads.
struct Place {
  std::shared_ptr<Directory> folder;
  std::string name;            // "." for the root.
  std::shared_ptr<Node> node;  // Null if `folder` has no such name.
  bool ends_in_slash = false;

  // Whether this is a name that can be added to `folder` or taken from it.
  [[nodiscard]] bool is_entry() const { return std::string_view(name) != "." && std::string_view(name) != ".."; }
};

enum class LastLink : uint8_t {
  kFollow,
  kKeep,
  kFollowToFile,  // A name that ends in a slash stops the walk, since no file can be made there.
};

// A relative path starts from the descriptor `folder`, or from the working folder for AT_FDCWD.
Result<Place> locate(Process& process, int folder, std::string_view path, LastLink last_link);

// For no process, so with no checks of access, and only through the guest's stored folders. Null if there is none.
std::shared_ptr<Node> find_stored_node(const PathContext& paths, std::string_view path);

// For what must exist. `flags` may hold AT_SYMLINK_NOFOLLOW and AT_EMPTY_PATH.
Result<std::shared_ptr<Node>> find_node(Process& process, int folder, std::string_view path, int flags = 0);

}  // namespace simclock::kernel
