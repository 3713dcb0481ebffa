#include "guest/kernel/files/tree/names.h"

#include <sys/inotify.h>

#include <cstdio>

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

Status check_can_change(const Process& process, const Place& place) {
  if (place.folder->deleted()) {
    return Errno{ENOENT};
  }
  if (dynamic_cast<const StoredDirectory*>(place.folder.get()) == nullptr) {
    return Errno{place.node ? EPERM : ENOENT};
  }
  TRY(place.folder->check_access(process.credentials, W_OK | X_OK));
  if (!place.node) {
    return {};
  }
  const bool sticky = (place.folder->attributes().mode & S_ISVTX) != 0;
  if (sticky && !place.folder->owned_by(process.credentials) && !place.node->owned_by(process.credentials)) {
    return Errno{EPERM};
  }
  if (place.node->mount() != place.folder->mount() || place.node->is_mount_point()) {
    return Errno{EBUSY};
  }
  return {};
}

// Linux asks this before it looks at the name.
Status check_mount_of(const Place& place) {
  return place.is_entry() ? place.folder->check_mount_is_writable() : Status{};
}

Status check_empty(const Process& process, Node& folder) {
  if (!TRY(static_cast<Directory&>(folder).list(process)).empty()) {
    return Errno{ENOTEMPTY};
  }
  return {};
}

// Each of the guest's `mounts` counts as one of its own, as a bind mount does. A new node is in none yet.
bool are_in_one_mount(const Node& node, const Node& folder) {
  const bool is_new = !node.parent() && node.deleted();
  return node.mount() == folder.mount() && (is_new || node.mount_point() == folder.mount_point());
}

bool lies_within(const Node& node, const Node& folder) {
  const Node* above = &node;
  while (above != nullptr && above != &folder) {
    above = above->parent().get();
  }
  return above != nullptr;
}

// ext4 keeps a short link's text in its inode.
uint32_t pages_for_new(const Node& node) {
  constexpr off_t kLongestInlineLink = 59;
  struct stat status {};
  node.describe(status);
  return node.is_folder() || (node.type() == S_IFLNK && status.st_size > kLongestInlineLink) ? 1 : 0;
}

// For a name that its folder lacks, and for the node if that is new.
Status take_room(const Place& place, Node& node) {
  if (!place.folder->is_on_disk()) {
    return {};
  }
  TRY(node.take_inode());
  auto& folder = static_cast<StoredDirectory&>(*place.folder);
  const uint32_t growth = folder.growth_for(place.name);
  const uint32_t own = node.deleted() ? pages_for_new(node) : 0;
  if (growth + own > folder.drive().disk().free_pages()) {
    folder.drive().disk().note_want_of_room();
    return Errno{ENOSPC};
  }
  folder.grow(growth);
  node.add_own_pages(own);
  return {};
}

void set_name(const Place& place, const std::shared_ptr<Node>& node) {
  auto& folder = static_cast<StoredDirectory&>(*place.folder);
  const bool was_hidden = !place.node && folder.loaded_entries().contains(place.name);
  const std::shared_ptr<Node> before = folder.set_entry(place.name, node);
  folder.mark_modified();
  for (Node* changed : {before.get(), node.get()}) {
    if (changed != nullptr) {
      changed->mark_changed();
    }
  }
  folder.drive().journal().note_entry(folder, place.name, before, was_hidden);
}

void tell_folder(const Place& place, const Node& node, uint32_t event, uint32_t cookie = 0) {
  place.folder->tell_watchers(event | (node.is_folder() ? IN_ISDIR : 0), place.name, cookie);
}

void tell_of_lost_name(Node& node) {
  if (!node.is_folder()) {
    node.tell_watchers(IN_ATTRIB);
  }
  node.announce_if_gone();
}

void tell_of_move(const Place& from, const Place& to) {
  const auto cookie = static_cast<uint32_t>(from.node->volume().next_inode_number());
  tell_folder(from, *from.node, IN_MOVED_FROM, cookie);
  tell_folder(to, *from.node, IN_MOVED_TO, cookie);
  from.node->tell_watchers(IN_MOVE_SELF);
}

NodeName name_of(const Place& place, bool is_removed = false) { return {place.folder, place.name, is_removed}; }

void remove_name(const Place& place) {
  place.node->change_open_names(name_of(place), name_of(place, true));
  set_name(place, nullptr);
  tell_of_lost_name(*place.node);
  tell_folder(place, *place.node, IN_DELETE);
}

Status check_places_for_move(const Place& from, const Place& to, uint32_t flags) {
  const bool exchange = (flags & RENAME_EXCHANGE) != 0;
  if (!are_in_one_mount(*from.folder, *to.folder)) {
    return Errno{EXDEV};
  }
  if (!from.is_entry() || !to.is_entry()) {
    return Errno{from.is_entry() && (flags & RENAME_NOREPLACE) != 0 ? EEXIST : EBUSY};
  }
  TRY(check_mount_of(from));
  if (!from.node || (exchange && !to.node)) {
    return Errno{ENOENT};
  }
  if (to.node && (flags & RENAME_NOREPLACE) != 0) {
    return Errno{EEXIST};
  }
  const Node& under_new_name = exchange ? *to.node : *from.node;
  if ((from.ends_in_slash && !from.node->is_folder()) || (to.ends_in_slash && !under_new_name.is_folder())) {
    return Errno{ENOTDIR};
  }
  if (lies_within(*to.folder, *from.node)) {
    return Errno{EINVAL};
  }
  if (to.node && lies_within(*from.folder, *to.node)) {
    return Errno{exchange ? EINVAL : ENOTEMPTY};
  }
  return {};
}

Status check_can_replace(const Process& process, Node& old, const Node& replacement) {
  if (old.is_folder() != replacement.is_folder()) {
    return Errno{old.is_folder() ? EISDIR : ENOTDIR};
  }
  return old.is_folder() ? check_empty(process, old) : Status{};
}

}  // namespace

NodeInfo new_node_in(const Directory& folder, const Process& process, uint32_t mode) {
  if (!S_ISLNK(mode)) {
    mode &= ~process.paths->umask;
  }
  uint32_t gid = process.credentials.file_gid;
  if ((folder.attributes().mode & S_ISGID) != 0) {
    gid = folder.attributes().gid;
    mode |= S_ISDIR(mode) ? S_ISGID : 0;
  }
  return folder.volume().new_node(folder.mount(), mode, process.credentials.file_uid, gid);
}

Status add_name(const Process& process, const Place& place, const std::shared_ptr<Node>& node) {
  if (place.node) {
    return Errno{EEXIST};
  }
  if (place.ends_in_slash && !node->is_folder()) {
    return Errno{ENOENT};
  }
  TRY(check_mount_of(place));
  if (!are_in_one_mount(*node, *place.folder)) {
    return Errno{EXDEV};
  }
  TRY(check_can_change(process, place));
  TRY(take_room(place, *node));
  set_name(place, node);
  node->tell_watchers(IN_ATTRIB);
  tell_folder(place, *node, IN_CREATE);
  return {};
}

Status remove_file(const Process& process, const Place& place) {
  TRY(check_mount_of(place));
  if (!place.node) {
    return Errno{ENOENT};
  }
  if (place.node->is_folder()) {
    return Errno{EISDIR};
  }
  if (place.ends_in_slash) {
    return Errno{ENOTDIR};
  }
  TRY(check_can_change(process, place));
  remove_name(place);
  return {};
}

Status remove_folder(const Process& process, const Place& place) {
  if (!place.is_entry()) {
    return Errno{place.name == "." ? EINVAL : ENOTEMPTY};
  }
  TRY(check_mount_of(place));
  if (!place.node) {
    return Errno{ENOENT};
  }
  TRY(check_can_change(process, place));
  if (!place.node->is_folder()) {
    return Errno{ENOTDIR};
  }
  TRY(check_empty(process, *place.node));
  remove_name(place);
  return {};
}

Status move_name(const Process& process, const Place& from, const Place& to, uint32_t flags) {
  TRY(check_places_for_move(from, to, flags));
  if (from.node == to.node) {
    return {};
  }
  TRY(check_can_change(process, from));
  TRY(check_can_change(process, to));
  const bool exchange = (flags & RENAME_EXCHANGE) != 0;
  // A folder's ".." changes with its parent.
  for (const Node* moved : {from.node.get(), exchange ? to.node.get() : nullptr}) {
    if (moved != nullptr && moved->is_folder() && from.folder != to.folder) {
      TRY(moved->check_access(process.credentials, W_OK));
    }
  }
  if (to.node && !exchange) {
    TRY(check_can_replace(process, *to.node, *from.node));
  }
  if (!to.node) {
    TRY(take_room(to, *from.node));
  }
  if (const auto* file = dynamic_cast<RegularFile*>(from.node.get());
      file != nullptr && file->ordered_data() != nullptr && to.node && !exchange) {
    file->ordered_data()->note_replacement();
  }
  from.node->change_open_names(name_of(from), name_of(to));
  if (to.node) {
    to.node->change_open_names(name_of(to), exchange ? name_of(from) : name_of(to, true));
  }
  set_name(to, from.node);
  set_name(from, exchange ? to.node : nullptr);
  tell_of_move(from, to);
  if (exchange) {
    tell_of_move(to, from);
  } else if (to.node) {
    tell_of_lost_name(*to.node);
  }
  return {};
}

}  // namespace simclock::kernel
