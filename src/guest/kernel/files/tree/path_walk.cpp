#include "guest/kernel/files/tree/path_walk.h"

#include <climits>

#include "guest/kernel/core/process.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

Result<std::shared_ptr<Directory>> as_folder(const std::shared_ptr<Node>& node) {
  if (!node) {
    return Errno{ENOENT};
  }
  if (!node->is_folder()) {
    return Errno{ENOTDIR};
  }
  return std::static_pointer_cast<Directory>(node);
}

// Takes the first name, and the slashes around it, off `path`.
std::string_view take_name(std::string_view& path) {
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(std::min(path.find_first_not_of('/', name.size()), path.size()));
  return name.empty() ? "." : name;
}

class Walk {
 public:
  Walk(const PathContext& paths, const Process* process) : paths_(paths), process_(process) {}
  explicit Walk(const Process& process) : Walk(*process.paths, &process) {}

  Result<Place> from(std::shared_ptr<Directory> folder, std::string_view path, LastLink last_link) {
    if (path.starts_with('/')) {
      folder = paths_.root;
    }
    const bool ends_in_slash = path.ends_with('/');
    std::string_view name = take_name(path);
    for (; !path.empty(); name = take_name(path)) {
      folder = TRY(as_folder(TRY(step(std::move(folder), name, LastLink::kFollow)).node));
    }
    const bool stops = ends_in_slash && last_link == LastLink::kFollowToFile;
    Place place = TRY(step(std::move(folder), name, stops ? LastLink::kKeep : last_link));
    place.ends_in_slash |= ends_in_slash;
    return place;
  }

 private:
  Result<Place> step(std::shared_ptr<Directory> folder, std::string_view name, LastLink last_link) {
    std::shared_ptr<Node> node = TRY(look_up(folder, name));
    if (node && node->type() == S_IFLNK && last_link != LastLink::kKeep) {
      if (--links_left_ < 0) {
        return Errno{ELOOP};
      }
      const auto& link = static_cast<const Symlink&>(*node);
      if (!link.destination()) {
        return link.target().empty() ? Errno{ENOENT} : from(std::move(folder), link.target(), last_link);
      }
      node = link.destination();
    }
    return Place{std::move(folder), std::string(name), std::move(node)};
  }

  // Null if there is no such name.
  Result<std::shared_ptr<Node>> look_up(const std::shared_ptr<Directory>& folder, std::string_view name) {
    if (process_ != nullptr) {
      TRY(folder->check_access(process_->credentials, X_OK));
    } else if (dynamic_cast<StoredDirectory*>(folder.get()) == nullptr) {
      return Errno{EACCES};
    }
    if (name == "." || (name == ".." && (folder == paths_.root || !folder->parent()))) {
      return folder;
    }
    if (name == "..") {
      return folder->as_reached().parent();
    }
    if (name.size() > NAME_MAX) {
      return Errno{ENAMETOOLONG};
    }
    Result<std::shared_ptr<Node>> found =
        process_ != nullptr ? folder->find(*process_, name) : static_cast<StoredDirectory&>(*folder).entry(name);
    return found.is(ENOENT) ? nullptr : folder->volume().second_places.arrive_at(TRY(std::move(found)));
  }

  const PathContext& paths_;
  const Process* process_;
  int links_left_ = 40;
};

Result<std::shared_ptr<Node>> node_of_descriptor(Process& process, int descriptor) {
  if (descriptor == AT_FDCWD) {
    return process.paths->reach_working();
  }
  return node_of(process.paths->root->volume(), TRY(process.descriptors->share_any(descriptor)));
}

}  // namespace

void PathContext::work_in(std::shared_ptr<Directory> folder) {
  working = std::move(folder);
  ways = working->volume().second_places.ways;
}

const std::shared_ptr<Directory>& PathContext::reach_working() const {
  working->volume().second_places.ways = ways;
  return working;
}

std::shared_ptr<Node> find_stored_node(const PathContext& paths, std::string_view path) {
  const Result<Place> place = Walk(paths, nullptr).from(paths.working, path, LastLink::kFollow);
  return place && (!place->ends_in_slash || (place->node && place->node->is_folder())) ? place->node : nullptr;
}

Result<Place> locate(Process& process, int folder, std::string_view path, LastLink last_link) {
  if (path.empty()) {
    return Errno{ENOENT};
  }
  process.paths->root->volume().drop_unused_nodes_if_many();
  std::shared_ptr<Directory> start;
  if (!path.starts_with('/')) {
    start = TRY(as_folder(TRY(node_of_descriptor(process, folder))));
  }
  return Walk(process).from(std::move(start), path, last_link);
}

Result<std::shared_ptr<Node>> find_node(Process& process, int folder, std::string_view path, int flags) {
  if (path.empty() && (flags & AT_EMPTY_PATH) != 0) {
    return node_of_descriptor(process, folder);
  }
  const bool keep_link = (flags & AT_SYMLINK_NOFOLLOW) != 0 && !path.ends_with('/');
  Place place = TRY(locate(process, folder, path, keep_link ? LastLink::kKeep : LastLink::kFollow));
  if (!place.node) {
    return Errno{ENOENT};
  }
  if (place.ends_in_slash && !place.node->is_folder()) {
    return Errno{ENOTDIR};
  }
  return std::move(place.node);
}

}  // namespace simclock::kernel
