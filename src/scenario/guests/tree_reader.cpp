#include "scenario/guests/tree_reader.h"

#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/stat.h>

#include <charconv>
#include <utility>

#include "scenario/document/budget.h"
#include "scenario/guest_paths.h"
#include "scenario/guests/accounts.h"
#include "scenario/guests/guest_tree.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

// PATH, PATH:NAME as skopeo and umoci write it, or a map.
rootfs::Origin read_origin(const Field& field, const Bundle& bundle) {
  if (field.is_map()) {
    field.allow_keys({"from", "name"});
    const auto name = field.find("name");
    return {bundle.source_of(field.require("from").text()), name ? name->text() : ""};
  }
  const std::string written = field.text();
  const auto exists = [&](const std::string& path) {
    std::error_code unreachable;
    return !path.empty() && (fs::exists(bundle.source_of(path), unreachable) || unreachable);
  };
  if (exists(written)) {
    return {bundle.source_of(written)};
  }
  for (size_t colon = 0; (colon = written.find(':', colon + 1)) != std::string::npos;) {
    if (exists(written.substr(0, colon))) {
      return {bundle.source_of(written.substr(0, colon)), written.substr(colon + 1)};
    }
  }
  field.fail(
      fmt::format("there is no file or folder '{}'. Images are not fetched: save one with `docker save -o "
                  "FILE NAME`, and give that file",
                  written));
}

std::string add_image(const Field& field, Bundle& bundle) {
  const rootfs::Origin origin = read_origin(field, bundle);
  return field.blame([&] { return bundle.add_image(origin); });
}

fs::path parse_guest_path(std::string_view text) {
  fs::path path = (fs::path(text) / "").lexically_normal().parent_path();
  if (!path.is_absolute()) {
    throw InputError(fmt::format("'{}' is not an absolute path, such as /var/lib/db", text));
  }
  const auto is_too_long = [](const fs::path& step) { return step.native().size() > NAME_MAX; };
  if (text.size() > PATH_MAX / 2 || std::any_of(path.begin(), path.end(), is_too_long)) {
    throw InputError(fmt::format("a path may have at most {} bytes, and each name in it {}", PATH_MAX / 2, NAME_MAX));
  }
  return path;
}

// Null unless the path lies in one.
const char* special_folder_of(const fs::path& path) {
  for (const char* own : {"/proc", "/sys", "/dev", kBundleMount}) {
    if (is_within(path, own) && !is_within(path, "/dev/shm")) {
      return own;
    }
  }
  return nullptr;
}

void refuse_special_place(const fs::path& path) {
  if (const char* own = special_folder_of(path)) {
    throw InputError(fmt::format("{} is the guest's own, so nothing can be put at {}", own, path.string()));
  }
}

fs::path place_in_image(const fs::path& path, bool is_folder, const GuestTree& tree) {
  fs::path place = tree.resolve(path);
  // The guest's own files stand in the place of these links. One such as a log's to /dev/stdout gives way too.
  const fs::path own_name = tree.resolve(path.parent_path()) / path.filename();
  const std::set<fs::path> own_files{"/etc/hostname", "/etc/hosts", "/etc/mtab", "/etc/resolv.conf"};
  if (!is_folder && (special_folder_of(place) != nullptr || own_files.contains(own_name))) {
    place = own_name;
  }
  for (fs::path above = is_folder ? place : place.parent_path(); above != "/"; above = above.parent_path()) {
    if (const GuestTree::Thing thing = tree.at(above); thing.entry != nullptr && thing.type != S_IFDIR) {
      throw InputError(fmt::format("the image has a file where the folder {} would be",
                                   (is_folder ? path : path.parent_path()).string()));
    }
  }
  if (const GuestTree::Thing covered = tree.at(place);
      !is_folder && covered.entry != nullptr && covered.type == S_IFDIR) {
    throw InputError(fmt::format("this is a file, and the image has a folder at {}", place.string()));
  }
  return place;
}

// Where a path leads, through the links of the image and the mounts, or else through those of this machine's folders.
fs::path place_for(const fs::path& path, bool is_folder, const Guest& guest, const Bundle& bundle) {
  refuse_special_place(path);
  fs::path place;
  if (guest.image.empty()) {
    const fs::path folder = is_folder ? path : path.parent_path();
    if (std::error_code closed; (place = fs::weakly_canonical(folder, closed)).empty()) {
      place = folder;
    }
    place = is_folder ? place : place / path.filename();
  } else {
    place = place_in_image(path, is_folder, GuestTree(guest, bundle));
  }
  refuse_special_place(place);
  return place;
}

uint32_t parse_permissions(std::string_view text) {
  constexpr int kOctal = 8;
  uint32_t bits = 0;
  const auto [end, error] = std::from_chars(text.begin() + (text.starts_with("0o") ? 2 : 0), text.end(), bits, kOctal);
  if (error != std::errc{} || end != text.end() || bits > ALLPERMS) {
    throw InputError(fmt::format("'{}' is not a mode in octal, such as 1777", text));
  }
  return bits;
}

std::string parse_volume_name(std::string_view text) {
  constexpr size_t kLongest = 200;
  const auto is_plain = [](unsigned char each) {
    return std::isalnum(each) != 0 || std::strchr("_.-", each) != nullptr;
  };
  if (text.empty() || text.size() > kLongest || !std::ranges::all_of(text, is_plain)) {
    throw InputError(fmt::format("a volume's name has up to {} letters, digits and any of _.-", kLongest));
  }
  return std::string(text);
}

using Kind = GuestMount::Kind;

GuestMount read_settings_of_mount(const Field& entry, Bundle& bundle, const Guest& guest) {
  if (!entry.is_map()) {
    return {.kind = Kind::kBundled, .source = entry.as(std::bind_front(&Bundle::add_with_links, &bundle))};
  }
  entry.allow_keys({"from", "text", "empty", "tmpfs", "from_image", "image", "same_as", "copy", "volume", "read_only",
                    "size", "mode", "exec"});
  GuestMount mount{.read_only = entry.boolean_or("read_only", false)};
  const auto is = [&](Kind kind, uint32_t permissions) {
    if (std::exchange(mount.kind, kind) != Kind::kWhatIsThere) {
      entry.fail("give only one of: from, text, empty, tmpfs, from_image, same_as");
    }
    mount.permissions = permissions;
  };
  if (const auto from = entry.find("from")) {
    is(Kind::kBundled, 0);
    mount.source = from->as(std::bind_front(&Bundle::add_with_links, &bundle));
  }
  if (const auto text = entry.find("text")) {
    is(Kind::kText, 0644);
    mount.source = text->text();
  }
  if (entry.boolean_or("empty", false)) {
    is(Kind::kEmpty, 0755);
  }
  if (entry.boolean_or("tmpfs", false)) {
    is(Kind::kInMemory, 01777);
  }
  if (const auto folder = entry.find("from_image")) {
    is(Kind::kOfImage, 0);
    const auto other = entry.find("image");
    mount.image = other ? add_image(*other, bundle) : "";  // The guest's may change.
    const std::string& image = other ? mount.image : guest.image;
    if (image.empty()) {
      folder->fail("neither this mount nor its guest has an `image`");
    }
    const rootfs::Image::Place place = bundle.image_named(image).resolve(folder->as(parse_guest_path));
    if (place.entry != nullptr && !S_ISDIR(place.entry->mode)) {
      folder->fail(fmt::format("the image has a file where the folder {} would be", folder->text()));
    }
    mount.source = place.path;
  }
  if (const auto first_place = entry.find("same_as")) {
    is(Kind::kSecondPlace, 0);
    mount.source = first_place->as(parse_guest_path);
  }
  const auto allow_only_if = [&](bool allowed, const char* key, const char* why_not) {
    if (const auto misplaced = allowed ? std::nullopt : entry.find(key)) {
      misplaced->fail(why_not);
    }
  };
  allow_only_if(mount.kind == Kind::kOfImage, "image", "this key goes with `from_image`");
  allow_only_if(!guest.image.empty(), "same_as", "this key is only for a guest with an `image`");
  allow_only_if(mount.in_memory(), "size", "this key is only for `tmpfs: true`");
  allow_only_if(mount.in_memory(), "exec", "this key is only for `tmpfs: true`");
  allow_only_if(mount.permissions != 0, "mode", "this key is only for `text`, `empty` or `tmpfs`");
  allow_only_if(!mount.in_memory(), "volume", "a volume is on the disk, so it cannot be a tmpfs");
  allow_only_if(mount.kind != Kind::kText && !mount.in_memory() && mount.kind != Kind::kSecondPlace, "copy",
                "this key does not go with `text`, `tmpfs` or `same_as`");
  mount.is_copy = entry.find("copy").has_value();
  mount.forbids_code = !entry.boolean_or("exec", true);
  entry.read("size", mount.size, parse_bytes);
  entry.read("mode", mount.permissions, parse_permissions);
  entry.read("volume", mount.volume, parse_volume_name);
  return mount;
}

bool is_mount_of_file(const GuestMount& mount, const Bundle& bundle) {
  return mount.kind == Kind::kText ||
         (mount.kind == Kind::kBundled && !fs::is_directory(bundle.source_of_bundled(mount.source)));
}

GuestMount read_mount(const Field& entry, Bundle& bundle, const Guest& guest) {
  GuestMount mount = read_settings_of_mount(entry, bundle, guest);
  bool is_folder = !is_mount_of_file(mount, bundle);
  if (mount.kind == Kind::kSecondPlace) {
    const GuestTree tree(guest, bundle);
    mount.source = tree.resolve(mount.source);
    is_folder = tree.at(mount.source).type != S_IFREG;
  }
  const std::string written = entry.expanded_key();
  mount.path = entry.blame([&] { return place_for(parse_guest_path(written), is_folder, guest, bundle); });
  const bool changes_contents = mount.kind != Kind::kWhatIsThere || !mount.volume.empty() || mount.is_copy;
  if (!changes_contents && !mount.read_only) {
    entry.fail("give a file or folder, or one of: from, text, empty, tmpfs, copy, volume, read_only");
  }
  if (changes_contents && mount.path == "/") {
    entry.fail("/ can only be made `read_only`; `image` gives a guest another root");
  }
  if (!is_folder && mount.is_copy) {
    entry.fail("a copy goes into a folder, and this is a file");
  }
  if (!is_folder && !mount.volume.empty()) {
    entry.fail("a volume begins from a folder, and this is a file");
  }
  entry.blame([&] { Budget::spend(sizeof mount + mount.path.size() + mount.source.size()); });
  return mount;
}

// Something must not be put into what an outer mount makes a file.
void refuse_place_below_file(const fs::path& folder, const Guest& guest, const Bundle& bundle) {
  for (fs::path above = folder; above != "/"; above = above.parent_path()) {
    const auto bundled = bundled_at(guest, above);
    if (text_at(guest, above) != nullptr ||
        (bundled && bundle.has(*bundled) && !fs::is_directory(bundle.source_of_bundled(*bundled)))) {
      throw InputError(fmt::format("a mount makes {} a file, so it cannot hold anything", above.string()));
    }
  }
}

// Both places must show the same, whichever kind of guest it is.
void check_second_place(const GuestMount& mount, const Guest& guest) {
  const GuestMount* holder = nullptr;
  for (const GuestMount& other : guest.mounts) {
    holder = is_within(mount.source, other.path) ? &other : holder;
    for (const std::string& place : {mount.source, mount.path}) {
      if (other.path != place && is_within(other.path, place)) {
        throw InputError(
            fmt::format("{} is mounted twice, so nothing can be mounted inside it, as {} is", place, other.path));
      }
    }
  }
  if (holder == nullptr || holder->path == "/" || holder->in_memory() || holder->kind == Kind::kSecondPlace) {
    throw InputError(
        fmt::format("{} must lie in another mount, which has neither `tmpfs` nor `same_as`", mount.source));
  }
  if (std::cmp_greater(std::ranges::count(guest.mounts, Kind::kSecondPlace, &GuestMount::kind), kMaxSecondPlaces)) {
    throw InputError(fmt::format("a guest may mount at most {} things a second time", kMaxSecondPlaces));
  }
}

// A disk's folder is an empty mount, unless one of `mounts` at the same path gives it other first contents.
void mount_disk_of(const Field& at, uint8_t disk, const Bundle& bundle, std::map<fs::path, Field>& by_path,
                   Guest& guest) {
  const fs::path path = at.blame([&] { return place_for(parse_guest_path(at.text()), true, guest, bundle); });
  if (path == "/") {
    at.fail("/ is on the guest's own disk, whose settings are under `disk`");
  }
  const auto [place, is_new] = by_path.try_emplace(path, at);
  auto mount = guest.mounts.begin() + std::distance(by_path.begin(), place);
  if (is_new) {
    mount = guest.mounts.insert(mount, {.path = path});
  }
  if (mount->disk != 0) {
    at.fail(fmt::format("two disks are at {}", mount->path));
  }
  if (mount->kind == Kind::kWhatIsThere) {
    mount->kind = Kind::kEmpty;
    mount->permissions = 0755;
  }
  if (mount->in_memory() || mount->kind == Kind::kSecondPlace || is_mount_of_file(*mount, bundle)) {
    at.fail(fmt::format("a disk is a folder of its own, and `mounts` puts something else at {}", mount->path));
  }
  mount->disk = disk;
}

void read_mounts(const Field& field, Bundle& bundle, Guest& guest) {
  // As in Docker the outer come first, and an inner one's path leads through them.
  std::multimap<std::pair<bool, ptrdiff_t>, Field> in_order;
  for (const Field& entry : field.entries_of("mounts")) {
    const fs::path path = (fs::path(entry.expanded_key()) / "").lexically_normal();
    in_order.emplace(std::pair(entry.is_map() && entry.find("same_as"), std::distance(path.begin(), path.end())),
                     entry);
    if (in_order.size() > kMaxMounts) {
      entry.fail(fmt::format("this makes more mounts than a guest's limit of {}", kMaxMounts));
    }
  }
  std::map<fs::path, Field> by_path;
  std::set<std::string> volumes;
  for (const auto& [turn, entry] : in_order) {
    const GuestMount mount = read_mount(entry, bundle, guest);
    const auto [place, is_new] = by_path.try_emplace(mount.path, entry);
    if (!is_new) {
      entry.fail(fmt::format("two mounts lead to {}", mount.path));
    }
    if (!mount.volume.empty() && !volumes.insert(mount.volume).second) {
      entry.fail(fmt::format("the volume '{}' is mounted twice", mount.volume));
    }
    guest.mounts.insert(guest.mounts.begin() + std::distance(by_path.begin(), place), mount);
  }
  for (uint8_t disk = 1; const Field& entry : field.given_entries_of("disks")) {
    if (const auto at = entry.find("at")) {
      mount_disk_of(*at, disk, bundle, by_path, guest);
    }
    ++disk;
  }
  for (const GuestMount& mount : guest.mounts) {
    by_path.at(mount.path).blame([&] {
      refuse_place_below_file(fs::path(mount.path).parent_path(), guest, bundle);
      if (mount.kind == Kind::kSecondPlace) {
        refuse_place_below_file(fs::path(mount.source).parent_path(), guest, bundle);
        check_second_place(mount, guest);
      }
    });
  }
}

void read_user(const Field& field, const rootfs::Image* image, Guest& guest) {
  const Accounts accounts(image);
  const auto parse_user = std::bind_front(&Accounts::user, &accounts);
  if (const auto user = field.find("user")) {
    guest.user = user->as(parse_user);
  } else if (image != nullptr) {
    const std::string& own = image->config().user;
    guest.user = field.require("image").blame([&] { return parse_user(own.empty() ? "0" : own); });
  }
  for (const Field& group : field.items_of("groups")) {
    guest.user.groups.push_back(group.as(std::bind_front(&Accounts::group, &accounts)));
  }
  std::vector<uint32_t>& groups = guest.user.groups;
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
}

}  // namespace

void refuse_clash_with_mounts(const GuestFile& file, const Guest& guest, const Bundle& bundle) {
  const std::string place = place_of(guest, file);
  const auto is_plain_file = [&](const fs::path& name) {
    return bundle.has(name) && !fs::is_directory(bundle.source_of_bundled(name));
  };
  if (place == "/dev") {
    throw InputError("/dev is the guest's own, so nothing can be put there");
  }
  refuse_special_place(place);
  if (place == "/dev/shm" && is_plain_file(file.bundled)) {
    throw InputError("this is a file, and /dev/shm is a folder");
  }
  for (const GuestMount& mount : guest.mounts) {
    const bool is_file = is_mount_of_file(mount, bundle);
    if (is_file && is_within(place, mount.path)) {
      throw InputError(fmt::format("`mounts` puts a file at {} already", mount.path));
    }
    // What a mount hides may be of any type, but the way to it may not.
    for (fs::path folder = mount.path; is_within(folder, place); folder = folder.parent_path()) {
      if (!is_hidden_by_mount(guest, place, folder) &&
          is_plain_file(file.bundled + folder.native().substr(place.size()))) {
        throw InputError(
            fmt::format("this makes {} a file, but the mount at {} needs a folder there", folder.string(), mount.path));
      }
    }
  }
}

void read_tree(const Field& field, Bundle& bundle, Guest& guest) {
  const auto image = field.find("image");
  if (image) {
    guest.image = add_image(*image, bundle);
  }
  for (const char* key : {"workdir", "entrypoint", "args"}) {
    if (const auto misplaced = image ? std::nullopt : field.find(key)) {
      misplaced->fail("this key is only for a guest with an `image`");
    }
  }
  read_user(field, bundle.image_of(guest), guest);
  read_mounts(field, bundle, guest);
  if (image) {
    const auto given = field.find("workdir");
    const std::string written = given ? given->text() : "/" + bundle.image_of(guest)->config().working_folder;
    given.value_or(*image).blame([&] {
      guest.working_folder = place_for(parse_guest_path(written), true, guest, bundle);
      refuse_place_below_file(guest.working_folder, guest, bundle);
    });
  }
}

}  // namespace simclock::scenario
