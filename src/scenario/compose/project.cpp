#include "scenario/compose/project.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <span>

#include "base/folders.h"
#include "scenario/compose/env_file.h"
#include "scenario/compose/long_forms.h"
#include "scenario/compose/merging.h"
#include "scenario/document/budget.h"
#include "scenario/document/field.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"

namespace simclock::scenario::compose {
namespace {

namespace fs = std::filesystem;
using Kind = DocumentNode::Kind;

constexpr size_t kMostFiles = 1000;
constexpr size_t kLongestChain = 64;

void interpolate_all(DocumentNode& node, const Variables& variables) {
  if (node.text.find('$') != std::string::npos) {
    node.text = Field(node, nullptr).blame([&] { return variables.interpolate(node.text); });
    node.is_unquoted = false;
  }
  for (DocumentNode& child : node.children) {
    interpolate_all(child, variables);
  }
}

void remove(DocumentNode& map, std::string_view key) {
  std::erase_if(map.children, [&](const DocumentNode& entry) { return entry.key == key; });
}

// One Compose file, ready but for its `include` and `extends`.
struct File {
  DocumentNode root;
  fs::path folder;  // What its paths are relative to.
};

class Loader {
 public:
  explicit Loader(fs::path first_file) : first_file_(std::move(first_file)) {}

  void add_env_file_in(const fs::path& folder, Variables& variables) const {
    const fs::path file = path_beside(first_file_, folder / ".env");
    if (std::error_code unreachable; !fs::exists(file, unreachable) || fs::is_directory(file, unreachable)) {
      InputLog::note_absence(file);
      return;
    }
    Values values;
    read_env_file(file, variables, values);
    variables.add(values);
  }

  // Those that COMPOSE_ENV_FILES names are relative to the current folder, as for `docker compose --env-file`.
  void add_env_files_of_project(Variables& variables) const {
    std::vector<std::string> named;
    boost::split(named, variables.find("COMPOSE_ENV_FILES").value_or(""), boost::is_any_of(","));
    std::erase(named, "");
    const std::string disabled = variables.find("COMPOSE_DISABLE_ENV_FILE").value_or("0");
    if (named.empty() && RE2::FullMatch(disabled, "(?i)0|f|false")) {
      return add_env_file_in("", variables);
    }
    if (named.empty() && !RE2::FullMatch(disabled, "(?i)1|t|true")) {
      throw InputError(fmt::format("COMPOSE_DISABLE_ENV_FILE is '{}', which is neither true nor false", disabled));
    }
    Values values;
    for (const std::string& file : named) {
      try {
        read_env_file(fs::absolute(file), variables, values);
      } catch (const InputError& error) {
        throw InputError(fmt::format("COMPOSE_ENV_FILES: {}", error.what()));
      }
    }
    variables.add(values);
  }

  DocumentNode load(DocumentNode parsed, const fs::path& folder, const Variables& variables) {
    File file = prepared(std::move(parsed), folder, variables);
    link_parents(file.root);
    Files others;
    if (DocumentNode* services = file.root.find("services")) {
      for (DocumentNode& service : services->children) {
        extend(service, file, others, variables, 0);
      }
    }
    link_parents(file.root);
    DocumentNode whole{.kind = Kind::kMap, .origin = file.root.origin};
    for (const Field& entry : Field(file.root, nullptr).items_of("include")) {
      merge(whole, included(entry, folder, variables));
    }
    remove(file.root, "include");
    merge(whole, std::move(file.root));
    return whole;
  }

  std::map<std::string, Variables> of_included_services;

 private:
  using Files = std::map<fs::path, File>;

  static File prepared(DocumentNode root, const fs::path& folder, const Variables& variables) {
    link_parents(root);
    for (const Field& service : Field(root, nullptr).entries_of("services")) {
      std::ignore = service.entries();
    }
    std::ignore = Field(root, nullptr).entries();
    interpolate_all(root, variables);
    spell_out_project(root, folder);
    return {std::move(root), folder};
  }

  DocumentNode parse(const Field& naming, const fs::path& path) {
    if (RE2::PartialMatch(naming.text(), "^(\\w+://|git@)")) {
      naming.fail("files are not fetched; download it, and give its path");
    }
    if (++files_read_ > kMostFiles) {
      naming.fail(fmt::format("this makes more files to read than the limit of {}", kMostFiles));
    }
    const std::string text = naming.blame([&] { return read_input_file(path_beside(first_file_, path)); });
    const Origin start{std::make_shared<std::string>(first_file_.parent_path() / path), 1};
    DocumentNode root = parse_with({}, text, start, Tags::kOfCompose);
    naming.blame([&] { Budget::spend(bytes_in(root)); });
    return root;
  }

  // The service keeps its `extends` until it is whole, so a cycle shows as a chain without end.
  void extend(DocumentNode& service, File& file, Files& others, const Variables& variables, size_t depth) {
    const std::optional<Field> extends = Field(service, nullptr).find("extends");
    if (!extends) {
      return;
    }
    if (depth > kLongestChain) {
      extends->fail("these services extend each other in a cycle");
    }
    File* home = &file;
    if (extends->is_map()) {
      extends->allow_keys({"service", "file"});
    }
    if (const auto named = extends->find("file")) {
      const fs::path path = rebased(file.folder, named->text());
      if (!others.contains(path)) {
        others.emplace(path, prepared(parse(*named, path), path.parent_path(), variables));
        link_parents(others.at(path).root);
      }
      home = &others.at(path);
    }
    const std::string name = (extends->is_map() ? extends->require("service") : *extends).text();
    DocumentNode* services = home->root.find("services");
    DocumentNode* base = services == nullptr ? nullptr : services->find(name);
    if (base == nullptr) {
      extends->fail(fmt::format("{} has no service '{}'", *home->root.origin.source, name));
    }
    extend(*base, *home, others, variables, depth + 1);
    extends->blame([&] { Budget::spend(bytes_in(*base)); });
    DocumentNode whole{.kind = Kind::kMap, .key = service.key, .children = base->children, .origin = service.origin};
    remove(service, "extends");
    merge(whole, std::move(service));
    service = std::move(whole);
  }

  DocumentNode included(const Field& entry, const fs::path& folder, Variables variables) {
    if (entry.is_map()) {
      entry.allow_keys({"path", "project_directory", "env_file"});
    }
    const std::vector<Field> paths = (entry.is_map() ? entry.require("path") : entry).items();
    if (paths.empty()) {
      entry.fail("it names no file");
    }
    const auto directory = entry.find("project_directory");
    const fs::path own_folder =
        directory ? rebased(folder, directory->text()) : rebased(folder, paths.front().text()).parent_path();
    Values values;
    for (const Field& env_file : entry.items_of("env_file")) {
      env_file.as([&](const std::string& path) {
        read_env_file(path_beside(first_file_, rebased(folder, path)), variables, values);
      });
    }
    variables.add(values);
    if (!entry.find("env_file")) {
      add_env_file_in(own_folder, variables);
    }
    DocumentNode whole{.kind = Kind::kMap, .origin = entry.node().origin};
    for (const Field& named : paths) {
      const fs::path path = rebased(folder, named.text());
      if (std::ranges::count(being_included_, path) > 0 || being_included_.size() > kLongestChain) {
        named.fail("these files include each other in a cycle");
      }
      being_included_.push_back(path);
      merge(whole, load(parse(named, path), own_folder, variables));
      being_included_.pop_back();
    }
    remove(whole, "name");
    for (const Field& service : Field(whole, nullptr).entries_of("services")) {
      of_included_services.emplace(service.key(), variables);
    }
    return whole;
  }

  fs::path first_file_;
  std::vector<fs::path> being_included_;
  size_t files_read_ = 0;
};

void name_project(Project& project, const fs::path& file) {
  constexpr const char* kVariable = "COMPOSE_PROJECT_NAME";
  link_parents(project.root);
  project.name = project.variables.find(kVariable).value_or("");
  if (const auto given = Field(project.root, nullptr).find("name"); given && project.name.empty()) {
    project.name = given->as([&](const std::string& text) { return project.variables.interpolate(text); });
  }
  project.name_is_given = !project.name.empty();
  if (!project.name_is_given) {
    project.name = without_dots(file).parent_path().filename();
  }
  boost::to_lower(project.name);
  RE2::GlobalReplace(&project.name, RE2("^[^a-z0-9]+|[^a-z0-9_-]", RE2::Latin1), "");
  project.variables.add({{kVariable, project.name}});
}

}  // namespace

Project load_project(const std::string& text, const fs::path& file, const std::vector<Assignment>& of_anchors,
                     Variables variables) {
  Project project{.root = parse_with(of_anchors, text, {std::make_shared<std::string>(file), 1}, Tags::kOfCompose),
                  .variables = std::move(variables)};
  Loader loader(file);
  loader.add_env_files_of_project(project.variables);
  name_project(project, file);
  project.root = loader.load(std::move(project.root), "", project.variables);
  drop_resets(project.root);
  project.of_included_services = std::move(loader.of_included_services);
  return project;
}

}  // namespace simclock::scenario::compose
