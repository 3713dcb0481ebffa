#include "guest/carrier/tree_stream.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <vector>

#include "base/content_id.h"
#include "base/error.h"
#include "base/file_descriptor.h"

namespace simclock::carrier {
namespace {

namespace fs = std::filesystem;
using Status = struct stat;

// Each has a slash at its end.
const std::vector<std::string>& all_mounts() {
  static const std::vector<std::string> kMounts = [] {
    std::vector<std::string> mounts;
    const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
    while (const mntent* mount = getmntent(table.get())) {
      mounts.push_back(fs::path(mount->mnt_dir) / "");
    }
    return mounts;
  }();
  return kMounts;
}

bool is_in_another_mount(const fs::path& top, const std::string& name) {
  const std::string path = top / name / "";
  return std::ranges::any_of(all_mounts(), [&](const std::string& mount) {
    return mount.size() > top.native().size() + 1 && path.starts_with(mount);
  });
}

// Of each entry below `top`, with its name there. It enters a folder if `visit` returns true.
void walk(const fs::path& top, const auto& visit) {
  for (fs::recursive_directory_iterator entry(top); entry != fs::end(entry); ++entry) {
    if (!visit(entry->path().lexically_relative(top).string())) {
      entry.disable_recursion_pending();
    }
  }
}

void remove_others(const fs::path& top, const Names& kept, const Names& unseen) {
  Names others;
  walk(top, [&](const std::string& name) {
    const bool is_hidden = unseen.contains(name) || is_in_another_mount(top, name);
    if (!is_hidden && !kept.contains(name)) {
      others.insert(name);
    }
    return !is_hidden;
  });
  for (const std::string& name : std::vector(others.rbegin(), others.rend())) {
    // A folder stays if it leads to a mount, or to the guest's working folder.
    if (!fs::is_directory(fs::symlink_status(top / name)) ||
        (fs::is_empty(top / name) && !fs::equivalent(top / name, "."))) {
      fs::remove(top / name);
    }
  }
}

// An entry is its name, its status, and its earlier name if it has one. Otherwise there follows a link's target, or a
// file's pieces, each with its offset. An empty piece ends those, and an empty name the entries. The names of the
// mounts follow, and end likewise.
void send_entry(const fs::path& top, const std::string& name,
                std::map<std::pair<dev_t, ino_t>, std::string>& first_names, Stream& out) {
  const fs::path path = top / name;
  Status status{};
  check_call(lstat(path.c_str(), &status), "look at " + path.string());
  const bool has_others = !S_ISDIR(status.st_mode) && status.st_nlink > 1;
  const std::string& first =
      has_others ? first_names.try_emplace({status.st_dev, status.st_ino}, name).first->second : name;
  out.write_text(name);
  out.write({reinterpret_cast<const uint8_t*>(&status), sizeof status});
  out.write_text(first == name ? "" : first);
  if (first == name && S_ISLNK(status.st_mode)) {
    out.write_text(fs::read_symlink(path).native());
  } else if (first == name && S_ISREG(status.st_mode)) {
    for_each_data(FileDescriptor::open(path, O_RDONLY), status.st_size, [&](uint64_t offset, ByteView bytes) {
      out.write_text(as_text(bytes));
      out.write(bytes_of(offset));
    });
    out.write_text("");
  }
}

void receive_file(Stream& in, const fs::path& path, uint64_t size) {
  const auto file = FileDescriptor::open(path, O_WRONLY | O_CREAT | O_EXCL);
  for (std::string piece; !(piece = in.read_text()).empty();) {
    file.seek(in.read<uint64_t>());
    file.write_all(as_view(piece));
  }
  fs::resize_file(path, size);
}

void give_status(const fs::path& path, const Status& status) {
  const std::string doing = "change the status of " + path.string();
  const std::array times{status.st_atim, status.st_mtim};
  check_call(lchown(path.c_str(), status.st_uid, status.st_gid), doing);
  check_call(S_ISLNK(status.st_mode) ? 0 : chmod(path.c_str(), status.st_mode & ALLPERMS), doing);
  check_call(utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW), doing);
}

}  // namespace

Stream::Stream(int socket, const char* mode) : file_(fdopen(check_call(dup(socket), "dup"), mode), fclose) {}

void Stream::write(ByteView bytes) {
  if (fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) {
    throw ConnectionLost();
  }
}

void Stream::read(MutableByteView bytes) {
  if (fread(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) {
    throw ConnectionLost();
  }
}

void Stream::flush() {
  if (fflush(file_.get()) != 0) {
    throw ConnectionLost();
  }
}

void Stream::write_text(std::string_view text) {
  write(bytes_of(text.size()));
  write(as_view(text));
}

std::string Stream::read_text() {
  constexpr size_t kLongest = 64 << 20;
  const auto size = read<size_t>();
  if (size > kLongest) {
    throw ConnectionLost();  // It is some other program that has connected.
  }
  std::string text(size, '\0');
  read({reinterpret_cast<uint8_t*>(text.data()), text.size()});
  return text;
}

void send_tree(const fs::path& folder, Stream& out) {
  const fs::path top = fs::canonical(folder);
  std::map<std::pair<dev_t, ino_t>, std::string> first_names;
  send_entry(top, ".", first_names, out);
  Names mounts;
  walk(top, [&](const std::string& name) {
    is_in_another_mount(top, name) ? void(mounts.insert(name)) : send_entry(top, name, first_names, out);
    return !mounts.contains(name);
  });
  out.write_text("");
  std::ranges::for_each(mounts, std::bind_front(&Stream::write_text, &out));
  out.write_text("");
  out.flush();
}

Names names_in(const fs::path& folder) {
  const fs::path top = fs::canonical(folder);
  Names names;
  walk(top, [&](const std::string& name) { return !is_in_another_mount(top, *names.insert(name).first); });
  return names;
}

void receive_tree(Stream& in, const fs::path& folder, Names spared) {
  const fs::path top = fs::canonical(folder);
  std::vector<std::pair<fs::path, Status>> folders;  // Filling one changes its times.
  std::map<std::string, fs::path> stand_ins;         // Of the hidden files whose other names may be yet to come.
  for (std::string name; !(name = in.read_text()).empty();) {
    const auto status = in.read<Status>();
    const std::string first = in.read_text();
    spared.insert(name);
    // What a mount hides is unpacked to nowhere.
    const bool is_hidden = is_in_another_mount(top, name);
    const fs::path path = top / (is_hidden ? ".simclock-hidden" + std::to_string(stand_ins.size()) : name);
    if (!S_ISDIR(status.st_mode) || !fs::is_directory(fs::symlink_status(path))) {
      fs::remove_all(path);
    }
    if (S_ISDIR(status.st_mode)) {
      // Docker gives a new volume the owner and mode of the image's folder, which the giver's image may have lacked.
      const bool is_as_made =
          name == "." && status.st_mode == (S_IFDIR | 0755) && status.st_uid == 0 && status.st_gid == 0;
      if (!is_hidden && !is_as_made) {
        fs::create_directory(path);
        folders.emplace_back(path, status);
      }
      continue;
    }
    if (!first.empty()) {
      fs::create_hard_link(stand_ins.contains(first) ? stand_ins.at(first) : top / first, path);
    } else if (S_ISLNK(status.st_mode)) {
      fs::create_symlink(in.read_text(), path);
    } else if (S_ISREG(status.st_mode)) {
      receive_file(in, path, status.st_size);
    } else {
      check_call(mknod(path.c_str(), status.st_mode, status.st_rdev), "make " + path.string());
    }
    give_status(path, status);
    if (is_hidden && first.empty() && status.st_nlink > 1) {
      stand_ins.emplace(name, path);
    } else if (is_hidden) {
      fs::remove(path);
    }
  }
  for (const auto& [name, path] : stand_ins) {
    fs::remove(path);
  }
  Names unseen;
  for (std::string name; !(name = in.read_text()).empty();) {
    unseen.insert(name);
  }
  remove_others(top, spared, unseen);
  for (const auto& [path, status] : folders) {
    give_status(path, status);
  }
}

}  // namespace simclock::carrier
