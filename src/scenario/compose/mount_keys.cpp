#include "scenario/compose/mount_keys.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/folders.h"
#include "scenario/compose/native_nodes.h"
#include "scenario/compose/sharing.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"

namespace simclock::scenario::compose {
namespace {

namespace fs = std::filesystem;

std::string plain_target(const std::string& written) {
  return (fs::path(written) / "").lexically_normal().parent_path();
}

class MountTranslator {
 public:
  MountTranslator(const Field& root, const Project& project, const fs::path& file, KeyRules& rules, Sharing& sharing)
      : root_(root), project_(project), file_(file), rules_(rules), sharing_(sharing) {}

  void translate(Service& service) {
    const Field& field = service.field;
    service_ = &service;
    mounts_ = map_node(field, "mounts");
    volume_names_.clear();
    for (const Field& volume : field.items_of("volumes")) {
      if (const auto name = volume.find("source"); name && volume.require("type").text() == "volume") {
        volume_names_.insert(name->text());
      }
    }
    if (field.boolean_or("read_only", false)) {
      add(field.require("read_only"), "/", {}, true);
    }
    if (const auto size = field.find("shm_size")) {
      add(*size, "/dev/shm", {text_node(*size, "tmpfs", "true"), size_node(*size, size->text())});
    }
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
    if (!mounts_.children.empty()) {
      service.add(std::move(mounts_));
    }
  }

 private:
  using Keys = std::vector<DocumentNode>;

  static DocumentNode size_node(const Field& source, const std::string& size) {
    return text_node(source, "size", std::to_string(source.blame([&] { return parse_size(size); })));
  }

  [[nodiscard]] Sharing::Use use_of(const Field& volume, bool writes) const {
    return {service_, volume, plain_target(volume.require("target").text()), writes};
  }

  [[nodiscard]] bool is_replaced(const std::string& target) const {
    const auto own = own_key(service_->field, "mounts");
    return own && std::ranges::any_of(own->entries(), [&](const Field& mount) {
             return plain_target(mount.key()) == plain_target(target);
           });
  }

  void add(const Field& source, const std::string& target, Keys keys, bool is_read_only = false) {
    if (is_read_only) {
      keys.push_back(text_node(source, "read_only", "true"));
    }
    if (!is_replaced(target)) {
      std::erase_if(mounts_.children, [&](const DocumentNode& mount) { return mount.key == plain_target(target); });
      mounts_.children.push_back(map_node(source, plain_target(target), std::move(keys)));
    }
  }

  // PATH[:OPTIONS]
  void add_short_tmpfs(const Field& tmpfs) {
    const std::string written = tmpfs.text();
    const size_t colon = std::min(written.find(':'), written.size());
    std::vector<std::string> options;
    boost::split(options, written.substr(std::min(colon + 1, written.size())), boost::is_any_of(","));
    Keys keys{text_node(tmpfs, "tmpfs", "true")};
    for (const std::string& option : options) {
      const std::string value = option.substr(option.find('=') + 1);
      if (option.starts_with("size=")) {
        keys.push_back(size_node(tmpfs, value));
      } else if (option.starts_with("mode=")) {
        keys.push_back(text_node(tmpfs, "mode", value));
      } else if (!RE2::FullMatch(option, "|r[ow]|exec|(no)?(suid|dev|atime)|relatime")) {
        rules_.warn(tmpfs, fmt::format("the option {} has no effect", option));
      }
    }
    add(tmpfs, written.substr(0, colon), std::move(keys), std::ranges::count(options, "ro") > 0);
  }

  void add_volume(const Field& volume) {
    using Translate = Keys (MountTranslator::*)(const Field&, bool);
    rules_.sort(volume, {.read = {"type", "source", "target", "read_only", "bind", "volume", "tmpfs"},
                         .inert = {"consistency", "image"}});
    const Translate translate = volume.require("type").choice<Translate>({{"bind", &MountTranslator::bound},
                                                                          {"volume", &MountTranslator::named},
                                                                          {"tmpfs", &MountTranslator::in_memory}});
    const bool is_read_only = volume.boolean_or("read_only", false);
    if (const std::string target = volume.require("target").text(); !is_replaced(target)) {
      add(volume, target, (this->*translate)(volume, !is_read_only), is_read_only);
    }
  }

  Keys in_memory(const Field& volume, bool /*writes*/) {
    Keys keys{text_node(volume, "tmpfs", "true")};
    if (const auto options = volume.find("tmpfs")) {
      rules_.sort(*options, {.read = {"size", "mode"}});
      if (const auto size = options->find("size")) {
        keys.push_back(size_node(*size, size->text()));
      }
      if (const auto mode = options->find("mode")) {
        keys.push_back(renamed(*mode, "mode"));
      }
    }
    return keys;
  }

  // For the results' copy of a folder that has no name of its own.
  DocumentNode volume_called_after(const Field& source, const fs::path& path) {
    constexpr size_t kLongest = 100;
    std::string stem = path.filename().string().substr(0, kLongest);
    RE2::GlobalReplace(&stem, RE2("[^\\w.-]", RE2::Latin1), "_");
    std::string name = stem;
    for (int copy = 2; !volume_names_.insert(name).second; ++copy) {
      name = fmt::format("{}-{}", stem, copy);
    }
    return text_node(source, "volume", name);
  }

  Keys named(const Field& volume, bool writes) {
    Keys keys;
    if (const auto options = volume.find("volume")) {
      rules_.sort(*options, {.read = {"nocopy"},
                             .inert = {"labels"},
                             .refused = {{"subpath",
                                          "a volume begins empty or as the image's folder, so give this "
                                          "part a volume of its own"}}});
      if (options->boolean_or("nocopy", false)) {
        keys.push_back(text_node(*options, "empty", "true"));
      }
    }
    const auto name = volume.find("source");
    if (!name || name->text().empty()) {
      keys.push_back(volume_called_after(volume, plain_target(volume.require("target").text())));
      return keys;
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
    sharing_.add_volume(definition.find("name").value_or(*name).text(), use_of(volume, writes));
    keys.push_back(renamed(*name, "volume"));
    return keys;
  }

  Keys bound(const Field& volume, bool writes) {
    const auto options = volume.find("bind");
    if (options) {
      rules_.sort(*options, {.read = {"create_host_path"}, .inert = {"propagation", "selinux", "recursive"}});
    }
    const Field source = volume.require("source");
    const std::string written = source.text();
    const fs::path path = without_dots(path_beside(file_, written));
    if (path == "/dev/null") {
      return {text_node(source, "text", "")};  // The usual way to blank a file of the image.
    }
    if (RE2::FullMatch(path.string(), "/|/(dev|proc|sys)(/.*)?|(/var)?/run(/.*\\.sock)?")) {
      source.fail(fmt::format("a guest cannot reach the host's {}; only files and folders can be copied in", written));
    }
    std::error_code unreachable;
    const bool exists = fs::exists(path, unreachable) || unreachable;
    if (exists && !fs::is_directory(path, unreachable)) {
      sharing_.add_file(path, use_of(volume, writes));
      return {renamed(source, "from")};
    }
    Keys keys{exists ? renamed(source, "from") : text_node(source, "empty", "true")};
    if (!exists) {
      if (!options || !options->boolean_or("create_host_path", true)) {
        source.fail(fmt::format("there is no file or folder {}", path.string()));
      }
      InputLog::note_absence(path);
      rules_.warn(volume, fmt::format("there is no {}, so the service gets an empty folder", written));
    }
    sharing_.add_folder(path, use_of(volume, writes));
    if (writes) {
      const std::string plain = plain_target(written);
      keys.push_back(volume_called_after(
          source, plain.empty() || plain.ends_with('.') ? plain_target(volume.require("target").text()) : plain));
    }
    return keys;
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
      const auto value = project_.variables_of(service_->name()).find(source.text());
      if (!value) {
        source.fail(fmt::format("the variable {} is not set", source.text()));
      }
      keys.front().text = *value;
    }
    if (mode && source.key() == "file") {
      rules_.ignore(*mode);  // As Docker Compose does.
    } else if (mode) {
      keys.push_back(renamed(*mode, "mode"));
    }
    add(use, use.require("target").text(), std::move(keys), true);
  }

  Field root_;
  const Project& project_;
  const fs::path& file_;
  KeyRules& rules_;
  Sharing& sharing_;
  // Of the service that is being translated.
  Service* service_ = nullptr;
  DocumentNode mounts_;
  std::set<std::string> volume_names_;
};

}  // namespace

void translate_mounts(std::span<Service> services, const Field& root, const Project& project, const fs::path& file,
                      KeyRules& rules) {
  Sharing sharing(services);
  MountTranslator translator(root, project, file, rules, sharing);
  for (Service& service : services) {
    translator.translate(service);
  }
  sharing.settle(rules);
}

}  // namespace simclock::scenario::compose
