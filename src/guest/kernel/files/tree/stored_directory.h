#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "guest/kernel/files/storage/host_path.h"
#include "guest/kernel/files/tree/directory.h"

namespace simclock::kernel {

// A folder that a guest can change. It may have a lower layer under its entries, which is loaded name by name.
class StoredDirectory : public Directory {
 public:
  using Entries = std::map<std::string, std::shared_ptr<Node>, std::less<>>;
  using Directory::Directory;

  Result<std::shared_ptr<Node>> find(const Process& /*asker*/, std::string_view name) final { return entry(name); }
  Result<std::vector<DirectoryEntry>> list(const Process& /*asker*/) final { return entries(); }
  void describe(struct stat& status) const override;

  Result<std::shared_ptr<Node>> entry(std::string_view name);
  // In order of name.
  Result<std::vector<DirectoryEntry>> entries();
  // Without looking at the lower layer. A name that hides one of that has a null node.
  [[nodiscard]] const Entries& loaded_entries() const { return entries_; }
  // This one and all that are loaded below it, each before its parent. They may be too deep for recursion.
  std::vector<StoredDirectory*> folders_from_below();

  // Null removes the name, which must have been looked up. Gives what it replaced. Only link counts follow: names.h has
  // the operations with their checks, times, events and journal.
  std::shared_ptr<Node> set_entry(std::string_view name, const std::shared_ptr<Node>& node);
  // How many pages ext4 would add to it for one more name. It never gives any back while the folder lasts.
  [[nodiscard]] uint32_t growth_for(std::string_view name) const;
  void grow(uint32_t pages);
  // Removes everything below, leaving the lower layer bare. Children hold their parents, so a tree needs this to go.
  void clear();
  // Whether it has another name or parent than it began with.
  [[nodiscard]] bool was_moved() const;
  // As `renumber`, but no folder in it counts as moved for that.
  void renumber_in_place(uint64_t inode);
  // Drops whatever is unused and can be loaded again. Gives the number of entries that stay.
  size_t drop_unused();
  // That name is the lower layer's to answer for again.
  void forget_entry(std::string_view name);
  // No lower layer will show anything under that name.
  void hide_if_absent(std::string_view name) { entries_.try_emplace(std::string(name)); }
  // A folder of the host's, the scenario's or the image's. One that the guest has made may get it from a new image.
  [[nodiscard]] const HostPath* lower_layer_if_any() const { return lower_.get(); }
  void set_lower_layer(HostPath path) { lower_ = std::make_unique<HostPath>(std::move(path)); }

 protected:
  [[nodiscard]] virtual bool has_lower_layer() const { return lower_ != nullptr; }
  virtual Result<std::shared_ptr<Node>> load(std::string_view name);
  virtual Result<std::vector<NameAndType>> lower_names();

 private:
  void attach(std::string_view name, Node& node);
  void detach(Node& node);

  Entries entries_;  // Null hides a name of the lower layer.
  std::unique_ptr<HostPath> lower_;
  uint32_t subfolders_ = 0;
  uint32_t pages_ = 1;
  int64_t bytes_of_names_ = 0;  // Beyond those of the lower layer.
  uint64_t first_place_ = 0;    // As `inode_for` numbers it.
};

// A folder that has a lower layer from the start.
class HostDirectory : public StoredDirectory {
 public:
  HostDirectory(const NodeInfo& info, HostPath path) : StoredDirectory(info) { set_lower_layer(std::move(path)); }

  [[nodiscard]] const HostPath& lower_layer() const { return *lower_layer_if_any(); }
};

// What `path` is like as `name` in `folder`.
NodeInfo info_from(const Directory& folder, std::string_view name, const HostPath& path, const HostPath::Facts& facts);

// A node for what the host has at `path`, to go into `folder` as `name`.
Result<std::shared_ptr<Node>> load_host_node(const Directory& folder, std::string_view name, HostPath path);

}  // namespace simclock::kernel
