#include "scenario/compose/mount_keys.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/folders.h"
#include "scenario/compose/native_nodes.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"
#include "scenario/limits.h"

namespace simclock::scenario::compose {
namespace {

namespace fs = std::filesystem;

// Links give one folder several names. What cannot be reached is refused where it is copied.
fs::path real_place_of(const fs::path& path) {
  std::error_code unreachable;
  const fs::path real = fs::weakly_canonical(path, unreachable);
  return plain_target(unreachable ? path : real);
}

class MountReader {
 public:
  MountReader(const Field& root, const Project& project, const fs::path& file, KeyRules& rules, Service& service)
      : root_(root), project_(project), file_(file), rules_(rules), service_(service) {}

  void read() {
    const Field& field = service_.field;
    if (field.boolean_or("read_only", false)) {
      add({field.require("read_only"), "/", Mount::Kind::kRoot, false});
    }
    add_shared_memory();
    for (const Field& tmpfs : field.items_of("tmpfs")) {
      add_short_tmpfs(tmpfs);
    }
    for (const Field& volume : field.items_of("volumes")) {
      add_volume(volume);
    }
    for (const char* key : {"configs", "secrets"}) {
      for (const Field& use : field.items_of(key)) {
        add_config(use, key);
      }
    }
  }

 private:
  using Keys = std::vector<DocumentNode>;

  static DocumentNode size_node(const Field& source, const std::string& size) {
    return text_node(source, "size", std::to_string(source.blame([&] { return parse_size(size); })));
  }

  [[nodiscard]] bool is_replaced(const std::string& target) const {
    const auto own = own_key(service_.field, "mounts");
    return own && std::ranges::any_of(own->entries(), [&](const Field& mount) {
             return plain_target(mount.key()) == plain_target(target);
           });
  }

  void add(Mount mount) {
    mount.target = plain_target(mount.target);
    if (!is_replaced(mount.target)) {
      std::erase_if(service_.mounts, [&](const Mount& earlier) { return earlier.target == mount.target; });
      if (service_.mounts.size() == kMaxMounts) {
        mount.written.fail(fmt::format("this makes more mounts than a guest's limit of {}", kMaxMounts));
      }
      service_.mounts.push_back(std::move(mount));
    }
  }

  // Docker runs no program from one unless it is told to.
  static Keys keys_of_tmpfs(const Field& source, bool runs_programs = false) {
    return {text_node(source, "tmpfs", "true"), text_node(source, "exec", runs_programs ? "true" : "false")};
  }

  void add_shared_memory() {
    const auto given = service_.field.find("shm_size");
    const bool is_given = given && given->as(parse_size) > 0;
    if (const auto ipc = service_.field.find("ipc"); is_given || !ipc || ipc->text() != "host") {
      const Field source = given.value_or(service_.field);
      Keys keys = keys_of_tmpfs(source);
      keys.push_back(size_node(source, is_given ? given->text() : "64m"));
      add({.written = source, .target = "/dev/shm", .contents = std::move(keys)});
    }
  }

  // PATH[:OPTIONS]
  void add_short_tmpfs(const Field& tmpfs) {
    const std::string written = tmpfs.text();
    const size_t colon = std::min(written.find(':'), written.size());
    std::vector<std::string> options;
    boost::split(options, written.substr(std::min(colon + 1, written.size())), boost::is_any_of(","));
    const auto last_on_exec = std::find_if(options.rbegin(), options.rend(), [](const std::string& option) {
      return option == "exec" || option == "noexec";
    });
    Keys keys = keys_of_tmpfs(tmpfs, last_on_exec != options.rend() && *last_on_exec == "exec");
    for (const std::string& option : options) {
      const std::string value = option.substr(option.find('=') + 1);
      if (option.starts_with("size=")) {
        keys.push_back(size_node(tmpfs, value));
      } else if (option.starts_with("mode=")) {
        keys.push_back(text_node(tmpfs, "mode", value));
      } else if (!RE2::FullMatch(option, "|r[ow]|(no)?(exec|suid|dev|atime)|relatime")) {
        rules_.warn(tmpfs, fmt::format("the option {} has no effect", option));
      }
    }
    add({.written = tmpfs,
         .target = written.substr(0, colon),
         .writes = std::ranges::count(options, "ro") == 0,
         .contents = std::move(keys)});
  }

  void add_volume(const Field& volume) {
    using Read = void (MountReader::*)(Mount&);
    rules_.sort(volume, {.read = {"type", "source", "target", "read_only", "bind", "volume", "tmpfs"},
                         .inert = {"consistency", "image"}});
    const Read read = volume.require("type").choice<Read>({{"bind", &MountReader::read_bound},
                                                           {"volume", &MountReader::read_volume},
                                                           {"tmpfs", &MountReader::read_tmpfs}});
    Mount mount{
        .written = volume, .target = volume.require("target").text(), .writes = !volume.boolean_or("read_only", false)};
    if (!is_replaced(mount.target)) {
      (this->*read)(mount);
      add(std::move(mount));
    }
  }

  void read_tmpfs(Mount& mount) {
    Keys& keys = mount.contents = keys_of_tmpfs(mount.written);
    if (const auto options = mount.written.find("tmpfs")) {
      rules_.sort(*options, {.read = {"size", "mode"}});
      if (const auto size = options->find("size")) {
        keys.push_back(size_node(*size, size->text()));
      }
      if (const auto mode = options->find("mode")) {
        keys.push_back(renamed(*mode, "mode"));
      }
    }
  }

  void read_volume(Mount& mount) {
    const Field& volume = mount.written;
    mount.kind = Mount::Kind::kVolume;
    if (const auto options = volume.find("volume")) {
      rules_.sort(*options, {.read = {"nocopy"},
                             .inert = {"labels"},
                             .refused = {{"subpath",
                                          "a volume begins empty or as the image's folder, so give this "
                                          "part a volume of its own"}}});
      mount.may_be_filled = !options->boolean_or("nocopy", false);
    }
    const auto name = volume.find("source");
    if (!name || name->text().empty()) {
      mount.result_name = fs::path(plain_target(mount.target)).filename();
      return;
    }
    const Field definition = definition_of(*name, "volumes");
    if (const auto driver = definition.find("driver"); driver && driver->text() != "local") {
      rules_.ignore(*driver);
    }
    rules_.sort(definition,
                {.read = {"name", "driver"},
                 .inert = {"labels"},
                 .refused = {{"external",
                              "what Docker keeps in this volume is unknown here; copy it into a folder, and "
                              "mount that, or leave this out to begin with an empty one"},
                             {"driver_opts", "a volume lies on its guest's own disk; use a bind mount or tmpfs"}}});
    const auto own_name = definition.find("name");
    mount.source = own_name && !own_name->text().empty() ? own_name->text() : project_.name + "_" + name->text();
    mount.result_name = name->text();
  }

  void read_bound(Mount& mount) {
    const Field& volume = mount.written;
    const auto options = volume.find("bind");
    if (options) {
      rules_.sort(*options, {.read = {"create_host_path"}, .inert = {"propagation", "selinux", "recursive"}});
    }
    const Field source = volume.require("source");
    const std::string written = source.text();
    const fs::path path = without_dots(path_beside(file_, written));
    if (path == "/dev/null") {
      mount.contents = {text_node(source, "text", "")};  // The usual way to blank a file of the image.
      return;
    }
    if (RE2::FullMatch(path.string(), "/|/(dev|proc|sys)(/.*)?|(/var)?/run(/.*\\.sock)?")) {
      source.fail(fmt::format("a guest cannot reach the host's {}; only files and folders can be copied in", written));
    }
    std::error_code unreachable;
    const bool exists = fs::exists(path, unreachable) || unreachable;
    mount.source = real_place_of(path);
    mount.contents = {exists ? renamed(source, "from") : text_node(source, "empty", "true")};
    mount.kind = exists && !fs::is_directory(path, unreachable) ? Mount::Kind::kFile : Mount::Kind::kFolder;
    if (!exists) {
      if (!options || !options->boolean_or("create_host_path", true)) {
        source.fail(fmt::format("there is no file or folder {}", path.string()));
      }
      InputLog::note_absence(path);
      rules_.warn(volume, fmt::format("there is no {}, so the service gets an empty folder", written));
    }
    if (mount.writes && mount.kind == Mount::Kind::kFolder) {
      const std::string plain = plain_target(written);
      mount.result_name =
          fs::path(plain.empty() || plain.ends_with('.') ? plain_target(mount.target) : plain).filename();
    }
  }

  [[nodiscard]] Field definition_of(const Field& name, const char* section) const {
    const auto all = root_.find(section);
    const DocumentNode* found = all ? all->node().find(name.text()) : nullptr;
    if (found == nullptr) {
      name.fail(fmt::format("there is no '{}' under the top-level `{}`", name.text(), section));
    }
    return {*found, nullptr};
  }

  void add_config(const Field& use, const char* section) {
    rules_.sort(use, {.read = {"source", "target", "mode"}, .ignored = {"uid", "gid"}});
    const Field definition = definition_of(use.require("source"), section);
    constexpr std::string_view kUnknown = "what Docker keeps under this name is unknown here; give a `file`";
    rules_.sort(definition, {.read = {"file", "content", "environment"},
                             .inert = {"name", "labels", "driver_opts"},
                             .refused = {{"external", kUnknown}, {"driver", kUnknown}, {"template_driver", kUnknown}}});
    const Field source = definition.require_one_of({"file", "content", "environment"});
    const auto mode = use.find("mode");
    Keys keys{renamed(source, source.key() == "file" ? "from" : "text")};
    if (source.key() == "environment") {
      const auto value = project_.variables_of(service_.name()).find(source.text());
      if (!value) {
        source.fail(fmt::format("the variable {} is not set", source.text()));
      }
      keys.front().text = *value;
    }
    if (mode && source.key() == "file") {
      rules_.ignore(*mode);  // As Docker Compose does.
    } else if (source.key() != "file") {
      keys.push_back(mode ? renamed(*mode, "mode") : text_node(use, "mode", "0444"));
    }
    Mount mount{.written = use, .target = use.require("target").text(), .writes = false, .contents = std::move(keys)};
    if (source.key() == "file") {
      mount.kind = Mount::Kind::kFile;
      mount.source = real_place_of(without_dots(path_beside(file_, source.text())));
    }
    add(std::move(mount));
  }

  Field root_;
  const Project& project_;
  const fs::path& file_;
  KeyRules& rules_;
  Service& service_;
};

}  // namespace

void read_mounts(std::span<Service> services, const Field& root, const Project& project, const fs::path& file,
                 KeyRules& rules) {
  for (Service& service : services) {
    MountReader(root, project, file, rules, service).read();
  }
}

}  // namespace simclock::scenario::compose
