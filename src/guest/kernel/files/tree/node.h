#pragma once

#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/files/tree/mount.h"

namespace simclock::kernel {

class Directory;
class Drive;
class File;
class Process;
class Volume;
struct Credentials;
struct NodeExtras;

inline constexpr uint64_t kBlockBytes = 4096;

// The number of one of the journal's.
using Transaction = uint64_t;

struct Attributes {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Duration accessed{};  // On the guest's CLOCK_REALTIME. Reading does not move it, as under `noatime`.
  Duration modified{};
  Duration changed{};
};

struct NodeInfo {
  Volume& volume;
  Mount mount;
  uint64_t inode;
  Attributes attributes;
  // It stands for something of the host's. A guest's writes stay its own, so any of its users may change such a node.
  bool open_to_all = false;
};

// One way to a node, as Linux's dentry is. The root has no parent.
struct NodeName {
  std::shared_ptr<Directory> parent;
  std::string text;
  bool is_removed = false;
  bool operator==(const NodeName&) const = default;
};

// The name by which a file was opened. It follows that name's renames, whatever other links the file has.
struct OpenName : NodeName,
                  boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {};

// An inode.
class Node : public std::enable_shared_from_this<Node> {
 public:
  explicit Node(const NodeInfo& info);
  virtual ~Node();

  [[nodiscard]] Volume& volume() const { return volume_; }
  [[nodiscard]] Mount mount() const { return mount_; }
  [[nodiscard]] bool is_on_disk() const { return kernel::is_on_disk(mount_); }
  // The guest's own, if it is on none.
  [[nodiscard]] Drive& drive() const;
  [[nodiscard]] uint64_t inode() const { return inode_; }
  [[nodiscard]] const Attributes& attributes() const { return attributes_; }
  [[nodiscard]] uint32_t type() const { return attributes_.mode & S_IFMT; }
  [[nodiscard]] bool is_folder() const { return type() == S_IFDIR; }
  [[nodiscard]] bool is_regular_or_raw() const { return type() == S_IFREG || type() == S_IFBLK; }
  [[nodiscard]] bool deleted() const { return links_ == 0; }
  [[nodiscard]] bool has_other_names() const { return links_ > 1; }

  // Where it was last seen, by a look-up or through an open file.
  [[nodiscard]] const std::shared_ptr<Directory>& parent() const { return name_.parent; }
  [[nodiscard]] const std::string& name() const { return name_.text; }
  [[nodiscard]] std::string path() const { return path_by(name_); }
  // With " (deleted)" after it where that is so, as /proc shows paths.
  [[nodiscard]] std::string shown_path() const { return shown_path_by(name_); }
  [[nodiscard]] std::string shown_path_by(const NodeName& name) const;
  void place(std::shared_ptr<Directory> parent, std::string_view name);
  void place(const NodeName& name);
  // Sets it to where the node was last seen.
  void add_open_name(OpenName& name);
  void change_open_names(const NodeName& from, const NodeName& to);
  void count_link(int change);
  // A folder or a symbolic link takes these of its disk for as long as it has a name.
  void add_own_pages(uint32_t more);
  // A node that the guest has made takes one of its disk's inodes for as long as it has a name or is open.
  Status take_inode();
  void count_open_file(int change);

  // `status` comes zeroed.
  virtual void describe(struct stat& status) const;
  // Access has been checked.
  virtual Result<std::shared_ptr<File>> open(Process& process, int flags);

  // `wanted` is a mask of R_OK, W_OK and X_OK.
  [[nodiscard]] virtual Status check_access(const Credentials& who, int wanted) const;
  [[nodiscard]] bool owned_by(const Credentials& who) const;
  // The same, but no capability stands in.
  [[nodiscard]] bool belongs_to(const Credentials& who) const;

  // For the top of one of the guest's `mounts`.
  void make_mount_point(bool read_only);
  [[nodiscard]] bool is_mount_point() const { return as_reached().is_mount_point_; }
  // As SecondPlaces has it.
  [[nodiscard]] const Node& as_reached() const;
  // The top of the one that it lies in, if any.
  [[nodiscard]] const Node* mount_point() const;
  // EROFS if it lies in a mount that is read-only.
  [[nodiscard]] Status check_mount_is_writable() const;
  // Whether it lies in a mount with `exec: false`.
  [[nodiscard]] bool is_forbidden_as_code() const;

  // A power loss undoes this unless something is synced first.
  // inotify's watchers are told of `event`, unless it is 0.
  void set_attributes(const Attributes& attributes, uint32_t event = IN_ATTRIB);
  // For one who has changed its contents.
  void drop_set_id_bits(const Credentials& who);
  void restore_attributes(const Attributes& attributes) { attributes_ = attributes; }
  // A change of nothing but times waits for the journal only once in a tick of Linux's clock.
  enum class Change : uint8_t { kAny, kOnlyTimes };
  void mark_modified(Change change = Change::kAny);
  void mark_changed(Change change = Change::kAny);
  // Whether it could be dropped and loaded again with no guest the wiser.
  [[nodiscard]] bool pristine() const { return pristine_ && !extras_; }
  void mark_pristine() { pristine_ = true; }
  void keep_loaded() { pristine_ = false; }
  // Whether it has stayed through a change of image as the guest's, whatever a later image has under its name.
  [[nodiscard]] bool is_own() const { return is_own_; }
  void make_own() {
    is_own_ = true;
    keep_loaded();
  }
  // While nothing has it open.
  void renumber(uint64_t inode) { inode_ = inode; }

  // Whether a power loss is yet to come that would undo its changes.
  [[nodiscard]] bool is_at_risk() const;
  // For the journal.
  Transaction changed_in = 0;
  Instant changed_at = Instant::min();

  // Locks, watches and extended attributes, which few nodes have.
  NodeExtras& extras();
  [[nodiscard]] NodeExtras* extras_if_any() const { return extras_.get(); }
  // Tells inotify's watchers of this node; `name` is for an event about something in a folder.
  void tell_watchers(uint32_t event, std::string_view name = {}, uint32_t cookie = 0) const;
  // Tells those of its folder too.
  void announce(uint32_t event) const;
  // The same for what is done through an open file, which IN_EXCL_UNLINK hides once the node is deleted.
  void announce_use(uint32_t event) const { announce(event | (deleted() || name_.is_removed ? IN_EXCL_UNLINK : 0)); }
  // Ends its watches, if it has neither a name nor an open file left.
  void announce_if_gone();

  template <class T>
  std::shared_ptr<T> shared_as() {
    return std::static_pointer_cast<T>(shared_from_this());
  }

  [[nodiscard]] bool is_gone() const { return deleted() && open_files_ == 0; }

 private:
  virtual void on_gone() {}
  void count_inode(bool was_gone);
  [[nodiscard]] std::string path_by(const NodeName& name) const;

  Volume& volume_;
  uint64_t inode_;
  Attributes attributes_;
  NodeName name_;
  boost::intrusive::list<OpenName, boost::intrusive::constant_time_size<false>> open_names_;
  std::unique_ptr<NodeExtras> extras_;
  uint32_t links_ = 0;
  uint32_t open_files_ = 0;
  uint32_t own_pages_ = 0;
  Mount mount_;
  bool open_to_all_;
  bool pristine_ = false;
  bool is_own_ = false;
  bool takes_inode_ = false;
  bool is_mount_point_ = false;
  bool is_read_only_mount_ = false;
};

bool is_in_group(const Credentials& who, uint32_t gid);

}  // namespace simclock::kernel
