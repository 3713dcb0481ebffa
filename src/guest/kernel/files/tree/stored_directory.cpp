#include "guest/kernel/files/tree/stored_directory.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

StoredDirectory* as_stored_folder(const std::shared_ptr<Node>& node) {
  return node && node->is_folder() ? dynamic_cast<StoredDirectory*>(node.get()) : nullptr;
}

// As ext4 stores it.
int64_t bytes_of_entry(std::string_view name) { return 8 + (std::ssize(name) + 3) / 4 * 4; }

// Past its first page a folder is a tree with a page for its index, whose leaves are split in halves as they fill.
uint32_t pages_for(int64_t bytes_of_names) {
  constexpr int64_t kFirstPageHolds = 4060, kUsualLeafHolds = 3000;
  return bytes_of_names <= kFirstPageHolds ? 1 : 1 + (bytes_of_names + kUsualLeafHolds - 1) / kUsualLeafHolds;
}

Result<std::shared_ptr<Node>> make_node(const NodeInfo& info, HostPath path, uint64_t size) {
  switch (info.attributes.mode & S_IFMT) {
    case S_IFDIR:
      return std::make_shared<HostDirectory>(info, std::move(path));
    case S_IFLNK:
      return std::make_shared<Symlink>(info, TRY(path.link_target()));
    case S_IFIFO:
      return std::make_shared<Fifo>(info);
    default:
      return std::make_shared<RegularFile>(info, std::move(path), size);
  }
}

}  // namespace

void StoredDirectory::describe(struct stat& status) const {
  Directory::describe(status);
  // One link is how a file system says that it does not count subfolders.
  if (!deleted() && !has_lower_layer()) {
    status.st_nlink = 2 + subfolders_;
  }
}

Result<std::shared_ptr<Node>> StoredDirectory::entry(std::string_view name) {
  if (const auto found = entries_.find(name); found != entries_.end()) {
    if (!found->second) {
      return Errno{ENOENT};
    }
    if (!found->second->is_folder()) {
      found->second->place(shared_as<Directory>(), name);  // It may have other links.
    }
    return found->second;
  }
  std::shared_ptr<Node> node = TRY(load(name));
  const bool was_counted = !node->deleted();  // All the links of an image's file are, from the first that is loaded.
  attach(name, *node);
  if (was_counted) {
    node->count_link(-1);
  } else {
    node->mark_pristine();
  }
  entries_.emplace(name, node);
  volume().count_loaded_node();
  return node;
}

Result<std::vector<DirectoryEntry>> StoredDirectory::entries() {
  std::vector<DirectoryEntry> listing;
  // The lower layer never changes, so its names can be counted. Others go by a hash, as on ext4.
  for (const auto& [name, node] : entries_) {
    if (node) {
      listing.push_back(
          {name, node->type(), node->inode(), DirectoryEntry::kPastFixedNames + (hash64(as_view(name)) >> 2)});
    }
  }
  const size_t loaded = listing.size();
  uint64_t position = DirectoryEntry::kFirstPosition;
  for (NameAndType& lower : TRY(lower_names())) {
    if (const auto found = entries_.find(lower.name); found == entries_.end()) {
      const uint64_t inode = lower.inode != 0 ? lower.inode : inode_for(lower.name);
      listing.push_back({std::move(lower.name), lower.type, inode, position});
    } else if (found->second) {
      std::ranges::lower_bound(std::span(listing).first(loaded), lower.name, {}, &DirectoryEntry::name)->position =
          position;
    }
    ++position;
  }
  std::ranges::sort(listing, {}, &DirectoryEntry::name);
  return listing;
}

std::shared_ptr<Node> StoredDirectory::set_entry(std::string_view name, const std::shared_ptr<Node>& node) {
  const auto slot = entries_.try_emplace(std::string(name)).first;
  std::shared_ptr<Node> old = std::exchange(slot->second, node);
  bytes_of_names_ += bytes_of_entry(name) * ((node ? 1 : 0) - (old ? 1 : 0));
  if (old) {
    detach(*old);
  }
  if (node) {
    attach(name, *node);
  } else if (!load(name)) {
    entries_.erase(slot);
  }
  return old;
}

uint32_t StoredDirectory::growth_for(std::string_view name) const {
  return std::max(pages_for(bytes_of_names_ + bytes_of_entry(name)), pages_) - pages_;
}

void StoredDirectory::grow(uint32_t pages) {
  pages_ += pages;
  add_own_pages(pages);
}

void StoredDirectory::attach(std::string_view name, Node& node) {
  node.place(shared_as<Directory>(), name);
  node.count_link(1);
  subfolders_ += node.is_folder() ? 1 : 0;
  if (auto* folder = dynamic_cast<StoredDirectory*>(&node); folder != nullptr && folder->first_place_ == 0) {
    folder->first_place_ = inode_for(name);
  }
}

bool StoredDirectory::was_moved() const { return parent() && parent()->inode_for(name()) != first_place_; }

void StoredDirectory::renumber_in_place(uint64_t inode) {
  std::vector<StoredDirectory*> unmoved;
  for (const auto& [name, node] : entries_) {
    if (StoredDirectory* folder = as_stored_folder(node); folder != nullptr && !folder->was_moved()) {
      unmoved.push_back(folder);
    }
  }
  renumber(inode);
  for (StoredDirectory* folder : unmoved) {
    folder->first_place_ = inode_for(folder->name());
  }
}

void StoredDirectory::detach(Node& node) {
  node.count_link(-1);
  subfolders_ -= node.is_folder() ? 1 : 0;
}

std::vector<StoredDirectory*> StoredDirectory::folders_from_below() {
  std::vector<StoredDirectory*> folders{this};
  for (size_t next = 0; next < folders.size(); ++next) {
    for (const auto& [name, node] : folders[next]->entries_) {
      if (StoredDirectory* folder = as_stored_folder(node)) {
        folders.push_back(folder);
      }
    }
  }
  std::ranges::reverse(folders);
  return folders;
}

void StoredDirectory::clear() {
  for (StoredDirectory* folder : folders_from_below()) {
    for (const auto& [name, node] : std::exchange(folder->entries_, {})) {
      if (node) {
        folder->detach(*node);
      }
    }
  }
}

size_t StoredDirectory::drop_unused() {
  size_t kept = 0;
  for (StoredDirectory* folder : folders_from_below()) {
    std::erase_if(folder->entries_, [&](const auto& entry) {
      const std::shared_ptr<Node>& node = entry.second;
      if (!node || node.use_count() > 1 || !node->pristine()) {
        return false;
      }
      // A file with several links holds only one of its folders.
      if (const StoredDirectory* below = as_stored_folder(node); below != nullptr && !below->entries_.empty()) {
        return false;
      }
      folder->detach(*node);
      return true;
    });
    kept += folder->entries_.size();
  }
  return kept;
}

void StoredDirectory::forget_entry(std::string_view name) {
  const auto found = entries_.find(name);
  detach(*found->second);
  entries_.erase(found);
}

Result<std::shared_ptr<Node>> StoredDirectory::load(std::string_view name) {
  return lower_ ? load_host_node(*this, name, *lower_ / name) : Errno{ENOENT};
}

Result<std::vector<NameAndType>> StoredDirectory::lower_names() {
  return lower_ ? lower_->list() : std::vector<NameAndType>{};
}

NodeInfo info_from(const Directory& folder, std::string_view name, const HostPath& path, const HostPath::Facts& facts) {
  NodeInfo info = folder.info_for(name, facts.mode);
  Attributes& attributes = info.attributes;
  info.open_to_all = !info.volume.has_image();
  info.inode = facts.inode != 0 ? facts.inode : info.inode;
  attributes.modified = attributes.accessed = facts.modified;
  attributes.uid = path.in_image() ? facts.uid : path.bundled() ? info.volume.user() : usual_owner(path.text());
  attributes.gid = path.in_image() ? facts.gid : path.bundled() ? info.volume.group() : attributes.uid;
  return info;
}

Result<std::shared_ptr<Node>> load_host_node(const Directory& folder, std::string_view name, HostPath path) {
  const HostPath::Facts facts = TRY(path.facts());
  const NodeInfo info = info_from(folder, name, path, facts);
  if (facts.links == 1) {
    return make_node(info, std::move(path), facts.size);
  }
  std::shared_ptr<Node>& node = folder.volume().node_with_links(facts.inode);
  if (!node) {
    node = TRY(make_node(info, std::move(path), facts.size));
    node->count_link(static_cast<int>(facts.links));
  }
  return node;
}

}  // namespace simclock::kernel
