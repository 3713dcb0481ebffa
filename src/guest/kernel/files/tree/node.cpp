#include "guest/kernel/files/tree/node.h"

#include <sys/inotify.h>
#include <sys/sysmacros.h>
#include <boost/range/adaptor/reversed.hpp>

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/directory.h"
#include "guest/kernel/files/tree/node_extras.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

timespec file_timespec(Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time - seconds).count()};
}

}  // namespace

bool is_in_group(const Credentials& who, uint32_t gid) {
  return who.file_gid == gid || std::ranges::count(who.groups, gid) > 0;
}

Node::Node(const NodeInfo& info)
    : volume_(info.volume),
      inode_(info.inode),
      attributes_(info.attributes),
      mount_(info.mount),
      open_to_all_(info.open_to_all) {}

// A chain of deleted folders may be too long to let go of by recursion.
Node::~Node() {
  for (std::shared_ptr<Node> above = std::move(name_.parent); above.use_count() == 1;) {
    above = std::move(above->name_.parent);
  }
}

Drive& Node::drive() const { return volume_.drive(disk_number_of(mount_)); }

std::string Node::path_by(const NodeName& own) const {
  if (facts_of(mount_).path == nullptr) {
    return own.text;
  }
  std::vector<std::string_view> names;
  for (const NodeName* name = &as_reached() == this ? &own : &as_reached().name_; name->parent;
       name = &name->parent->as_reached().name_) {
    names.emplace_back(name->text);
  }
  std::string path;
  for (const std::string_view name : boost::adaptors::reverse(names)) {
    path.append("/").append(name);
  }
  return path.empty() ? "/" : path;
}

std::string Node::shown_path_by(const NodeName& name) const {
  return path_by(name) + (deleted() || name.is_removed ? " (deleted)" : "");
}

void Node::place(std::shared_ptr<Directory> parent, std::string_view name) {
  name_.parent = std::move(parent);
  name_.text = name;
  name_.is_removed = false;
}

void Node::place(const NodeName& name) {
  if (name_ != name) [[unlikely]] {
    name_ = name;
  }
}

void Node::add_open_name(OpenName& name) {
  static_cast<NodeName&>(name) = name_;
  name.is_removed |= deleted();
  open_names_.push_back(name);
}

void Node::change_open_names(const NodeName& from, const NodeName& to) {
  for (NodeName& name : open_names_) {
    if (name == from) {
      name = to;
    }
  }
}

void Node::describe(struct stat& status) const {
  status.st_dev = makedev(facts_of(mount_).major, facts_of(mount_).minor);
  status.st_ino = inode_;
  status.st_mode = attributes_.mode;
  status.st_nlink = links_;
  status.st_uid = attributes_.uid;
  status.st_gid = attributes_.gid;
  status.st_blksize = kBlockBytes;
  status.st_atim = file_timespec(attributes_.accessed);
  status.st_mtim = file_timespec(attributes_.modified);
  status.st_ctim = file_timespec(attributes_.changed);
}

Result<std::shared_ptr<File>> Node::open(Process& /*process*/, int /*flags*/) { return Errno{ENXIO}; }

Status Node::check_access(const Credentials& who, int wanted) const {
  if ((wanted & W_OK) != 0 && (is_folder() || type() == S_IFREG)) {
    TRY(check_mount_is_writable());
  }
  if ((wanted & X_OK) != 0 && type() == S_IFREG && is_forbidden_as_code()) {
    return Errno{EACCES};
  }
  uint32_t granted = attributes_.mode;
  if (who.has(CAP_DAC_OVERRIDE) || open_to_all_) {
    granted = R_OK | W_OK | (is_folder() || (attributes_.mode & 0111) != 0 ? X_OK : 0);
  } else if (who.file_uid == attributes_.uid) {
    granted >>= 6;
  } else if (is_in_group(who, attributes_.gid)) {
    granted >>= 3;
  }
  const bool only_reads = is_folder() ? (wanted & W_OK) == 0 : wanted == R_OK;
  if ((wanted & ~granted) != 0 && !(only_reads && who.has(CAP_DAC_READ_SEARCH))) {
    return Errno{EACCES};
  }
  return {};
}

bool Node::owned_by(const Credentials& who) const { return belongs_to(who) || who.has(CAP_FOWNER); }

bool Node::belongs_to(const Credentials& who) const { return open_to_all_ || who.file_uid == attributes_.uid; }

const Node& Node::as_reached() const { return volume_.second_places.as_reached(*this); }

void Node::make_mount_point(bool read_only) {
  is_mount_point_ = true;
  is_read_only_mount_ = read_only;
  volume_.has_mount_points = true;
  volume_.has_read_only_mount |= read_only;
  keep_loaded();
}

const Node* Node::mount_point() const {
  for (const Node* node = this; volume_.has_mount_points && node != nullptr && node->mount_ == mount_;
       node = node->parent().get()) {
    node = &node->as_reached();
    if (node->is_mount_point_) {
      return node;
    }
  }
  return nullptr;
}

Status Node::check_mount_is_writable() const {
  const Node* top = volume_.has_read_only_mount ? mount_point() : nullptr;
  return top != nullptr && top->is_read_only_mount_ ? Errno{EROFS} : Status{};
}

bool Node::is_forbidden_as_code() const {
  return mount_ >= Mount::kFirstOfScenario && !is_on_disk() &&
         volume_.kernel().spec().mounts[index_in_scenario(mount_)].forbids_code;
}

void Node::set_attributes(const Attributes& attributes, uint32_t event) {
  drive().journal().note_attributes(*this);
  attributes_ = attributes;
  mark_changed();
  announce(event);
}

void Node::drop_set_id_bits(const Credentials& who) {
  if ((attributes_.mode & (S_ISUID | S_ISGID)) == 0 || who.has(CAP_FSETID)) [[likely]] {
    return;
  }
  Attributes attributes = attributes_;
  const bool keeps_group = (attributes.mode & S_IXGRP) == 0 && is_in_group(who, attributes.gid);
  attributes.mode &= ~(S_ISUID | (keeps_group ? 0 : S_ISGID));
  if (attributes.mode != attributes_.mode) {
    set_attributes(attributes);
  }
}

void Node::mark_modified(Change change) {
  mark_changed(change);
  attributes_.modified = attributes_.changed;
}

void Node::mark_changed(Change change) {
  if (is_on_disk()) {
    drive().note_change(*this, change);
  } else if ((type() == S_IFREG || type() == S_IFDIR) && facts_of(mount_).magic == TMPFS_MAGIC) {
    volume_.kernel().processes().init->on_change_in_memory();
  }
  attributes_.changed = volume_.kernel().realtime();
  pristine_ = false;
}

bool Node::is_at_risk() const { return is_on_disk() && volume_.will_lose_power(); }

NodeExtras& Node::extras() {
  if (!extras_) {
    extras_ = std::make_unique<NodeExtras>();
  }
  return *extras_;
}

void Node::tell_watchers(uint32_t event, std::string_view name, uint32_t cookie) const {
  if (extras_) {
    for (auto next = extras_->watchers.begin(); next != extras_->watchers.end();) {
      (next++)->on_event(event, name, cookie);
    }
  }
}

void Node::count_link(int change) {
  const bool had_name = !deleted();
  const bool was_gone = is_gone();
  links_ += change;
  count_inode(was_gone);
  if (own_pages_ > 0 && had_name == deleted()) {
    uint64_t& taken = drive().disk().pages_of_names;
    taken = had_name ? taken - own_pages_ : taken + own_pages_;
  }
}

void Node::add_own_pages(uint32_t more) {
  own_pages_ += more;
  drive().disk().pages_of_names += deleted() ? 0 : more;
}

Status Node::take_inode() {
  if (!is_on_disk() || !is_gone()) {
    return {};
  }
  if (drive().disk().free_inodes() == 0) {
    drive().disk().note_want_of_room();
    return Errno{ENOSPC};
  }
  takes_inode_ = true;
  return {};
}

void Node::count_inode(bool was_gone) {
  if (takes_inode_ && was_gone != is_gone()) {
    uint64_t& taken = drive().disk().inodes_taken;
    taken = was_gone ? taken + 1 : taken - 1;
  }
}

void Node::count_open_file(int change) {
  const bool was_gone = is_gone();
  open_files_ += change;
  count_inode(was_gone);
  announce_if_gone();
}

void Node::announce_if_gone() {
  if (is_gone()) {
    tell_watchers(IN_DELETE_SELF);
    on_gone();
  }
}

void Node::announce(uint32_t event) const {
  event |= is_folder() ? IN_ISDIR : 0;
  if (name_.parent) {
    name_.parent->tell_watchers(event, name_.text);
  }
  tell_watchers(event);
}

}  // namespace simclock::kernel
