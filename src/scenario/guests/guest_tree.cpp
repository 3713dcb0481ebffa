#include "scenario/guests/guest_tree.h"

#include <sys/stat.h>

#include "scenario/guest_paths.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;
using Kind = GuestMount::Kind;

fs::path in_source_of(const GuestMount& mount, const fs::path& path) {
  return path == mount.path ? fs::path(mount.source) : mount.source / path.lexically_relative(mount.path);
}

}  // namespace

fs::path GuestTree::resolve(const fs::path& path) const {
  return rootfs::follow_links(path, [&](const fs::path& each) { return at(each).link_target; });
}

const GuestMount* GuestTree::mount_over(const fs::path& path) const {
  const auto found = std::find_if(guest_.mounts.rbegin(), guest_.mounts.rend(), [&](const GuestMount& mount) {
    return mount.kind != Kind::kWhatIsThere && is_within(path, mount.path);
  });
  return found == guest_.mounts.rend() ? nullptr : &*found;
}

GuestTree::Thing GuestTree::at(fs::path path) const {
  path = first_place_of(guest_, path);
  const GuestMount* mount = mount_over(path);
  const auto name = bundled_at(guest_, path);
  if (name && bundle_.is_link(*name)) {
    return {S_IFLNK, fs::read_symlink(bundle_.source_of_bundled(*name))};
  }
  if (name && bundle_.has(*name)) {
    const fs::path& source = bundle_.source_of_bundled(*name);
    return {.type = fs::is_directory(source) ? uint32_t{S_IFDIR} : S_IFREG, .on_this_machine = source};
  }
  if (mount == nullptr || mount->kind == Kind::kOfImage) {
    const rootfs::Image& image =
        bundle_.image_named(mount == nullptr || mount->image.empty() ? guest_.image : mount->image);
    const rootfs::Entry* entry = image.find(mount == nullptr ? path : in_source_of(*mount, path));
    return {.type = entry == nullptr ? 0 : entry->mode & S_IFMT,
            .link_target = image.target_of(entry),
            .image = &image,
            .entry = entry};
  }
  if (path != mount->path) {
    return {};
  }
  return mount->kind == Kind::kText ? Thing{.type = S_IFREG, .text = mount} : Thing{S_IFDIR};
}

}  // namespace simclock::scenario
