#include "study/inputs.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <bit>
#include <nlohmann/json.hpp>

#include "base/content_id.h"
#include "base/crypto/file_speller.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/folder_lock.h"
#include "base/folders.h"
#include "base/hash.h"
#include "cluster/agent/traits.h"
#include "cluster/coordinator/commands/commands.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/coordinator/gathering/library_names.h"
#include "cluster/coordinator/gathering/sighting_comparison.h"
#include "cluster/coordinator/resuming/changed_files.h"
#include "cluster/store/disk.h"
#include "cluster/transport/key.h"
#include "rootfs/import/image.h"
#include "scenario/check_reader.h"
#include "study/study.h"

namespace simclock::study {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Inputs, key, files, places, of_hosts, traits, sightings, meanings, links, images)

namespace {

namespace fs = std::filesystem;

constexpr std::array kPartsWithPaths{&Inputs::files,    &Inputs::places, &Inputs::of_hosts, &Inputs::sightings,
                                     &Inputs::meanings, &Inputs::links,  &Inputs::images};

// JSON holds only UTF-8, and a file's name may be any bytes.
std::string escaped(std::string_view path) {
  std::string text;
  for (const unsigned char byte : path) {
    text += byte == '%' || byte > '~' ? fmt::format("%{:02x}", byte) : std::string(1, static_cast<char>(byte));
  }
  return text;
}

// Throws std::invalid_argument if it is damaged.
std::string unescaped(std::string_view text) {
  std::string path;
  for (size_t at = 0; at < text.size(); at += text[at] == '%' ? 3 : 1) {
    path += text[at] == '%' ? static_cast<char>(std::stoi(std::string(text.substr(at + 1, 2)), nullptr, 16)) : text[at];
  }
  return path;
}

Inputs with_keys(const Inputs& inputs, std::string (*convert)(std::string_view)) {
  Inputs converted{.key = inputs.key, .traits = inputs.traits};
  for (const auto part : kPartsWithPaths) {
    for (const auto& [key, hash] : inputs.*part) {
      (converted.*part)[convert(key)] = hash;
    }
  }
  return converted;
}

std::optional<std::string> find_difference(const Inputs::Hashes& some, const Inputs::Hashes& others) {
  for (const auto& [key, hash] : some) {
    if (const auto other = others.find(key); other != others.end() && other->second != hash) {
      return key;
    }
  }
  return std::nullopt;
}

uint64_t hash_of_text(std::string_view text, const KeyedSum::Key& secret, uint64_t mode = 0) {
  KeyedSum sum(secret);
  sum.add(as_view(text));
  return hash64(sum.finish(), mode);
}

uint64_t hash_of_link(const fs::path& link, const KeyedSum::Key& secret) {
  std::error_code is_no_link;
  return hash_of_text(fs::read_symlink(link, is_no_link).native(), secret);
}

bool is_image(const rootfs::Origin& origin, uint64_t hash, const KeyedSum::Key& secret) try {
  return hash_of_text(rootfs::open_image(origin)->packed().file.filename().native(), secret) == hash;
} catch (const InputError&) {
  return false;
}

}  // namespace

InputBook::InputBook(fs::path study_folder, fs::path scenario_file)
    : folder_(std::move(study_folder)), scenario_file_(std::move(scenario_file)) {}

std::string InputBook::key_of(const fs::path& path) const {
  const std::string beside = scenario_file_.parent_path() / "";
  const std::string& text = path.native();
  const bool is_beside = text.starts_with(beside) && text.size() > beside.size() && text[beside.size()] != '/';
  return path == scenario_file_ ? "" : text.substr(is_beside ? beside.size() : 0);
}

fs::path InputBook::path_of(const std::string& key) const {
  return key.empty() ? scenario_file_ : scenario_file_.parent_path() / key.substr(0, key.find('\0'));
}

// A folder counts by the names in it, and a file by its contents. Guests see the modes of both.
uint64_t InputBook::hash_of(const fs::path& path, const KeyedSum::Key& secret) const {
  std::error_code unreachable;
  const fs::file_status status = fs::status(path, unreachable);
  const auto mode = path == scenario_file_ ? 0 : static_cast<uint64_t>(status.permissions() & fs::perms::all);
  if (fs::is_directory(status)) {
    std::set<std::string> names;
    for (const fs::path& entry : fs::directory_iterator(path)) {
      if (std::error_code dangling; !fs::equivalent(entry, folder_, dangling)) {
        names.insert(entry.filename());
      }
    }
    return hash_of_text(fmt::format("{}", fmt::join(names, "/")), secret, mode);
  }
  if (!fs::is_regular_file(status)) {
    return 0;
  }
  KeyedSum sum(secret);
  FileSpeller speller(std::bind_front(&KeyedSum::add, &sum));
  const uint64_t size = fs::file_size(path);
  for_each_data(FileDescriptor::open(path, O_RDONLY), size, std::bind_front(&FileSpeller::add, &speller));
  speller.finish(size);
  return hash64(sum.finish(), mode);
}

Inputs InputBook::describe(const scenario::InputsRead& read, Inputs::Hashes of_hosts, Inputs::Hashes traits) const {
  KeyedSum::Key secret = this->read().key;
  if (secret == KeyedSum::Key{}) {
    secret = std::bit_cast<KeyedSum::Key>(std::array{cluster::random_id(), cluster::random_id()});
  }
  Inputs inputs{.key = secret, .of_hosts = std::move(of_hosts), .traits = std::move(traits)};
  std::map<std::string, uint64_t> hashes;
  for (const fs::path& path : read.paths) {
    const std::string& text = path.native();
    const std::string key = key_of(path);
    inputs.files[key] = hashes[text] = hash_of(path, secret);
    if (!key.empty() && key != text) {
      inputs.places[text] = hashes[text];
    }
  }
  for (const fs::path& link : read.links) {
    inputs.links[key_of(link)] = hash_of_link(link, secret);
  }
  for (const auto& [origin, packed] : read.images) {
    inputs.images[key_of(origin.first) + '\0' + origin.second] = hash_of_text(packed, secret);
  }
  for (const auto& [key, path] : read.aliases) {
    if (const auto itself = hashes.find(path); itself != hashes.end()) {
      inputs.meanings[key + "\n."] = itself->second;
    } else if (std::error_code unreachable; fs::is_regular_file(path, unreachable)) {
      inputs.meanings[key + "\n."] = hash_of(path, secret);
    }
    const std::string within = path / "";
    for (auto each = hashes.lower_bound(within); each != hashes.end() && each->first.starts_with(within); ++each) {
      inputs.meanings[key + "\n./" + each->first.substr(within.size())] = each->second;
    }
  }
  for (const auto& [key, file] : read.meanings) {
    inputs.meanings[key] = hash_of_text(file, secret);
  }
  return inputs;
}

Inputs InputBook::read() const try {
  const fs::path file = folder_ / kInputsFile;
  if (!fs::exists(file)) {
    return {};
  }
  auto json = nlohmann::json::parse(read_file(file));
  for (const char* part : {"places", "links", "images"}) {  // Earlier releases lack some.
    json.emplace(part, nlohmann::json::object());
  }
  json.emplace("key", KeyedSum::Key{});
  return with_keys(json.get<Inputs>(), unescaped);
} catch (const std::invalid_argument&) {
  throw InputError(fmt::format("{} is damaged: a path in it has a stray '%'", (folder_ / kInputsFile).string()));
} catch (const nlohmann::json::exception& error) {
  throw InputError(fmt::format("{} is damaged: {}", (folder_ / kInputsFile).string(), error.what()));
}

std::optional<fs::path> InputBook::find_disagreement(const Inputs& known, const Inputs& inputs) const {
  if (const auto file = cluster::find_disagreement(known.sightings, inputs.sightings)) {
    return file;
  }
  for (const auto& file : {find_difference(inputs.files, known.places), find_difference(inputs.places, known.files)}) {
    if (file) {
      return without_dots(*file);
    }
  }
  for (const auto part : kPartsWithPaths) {
    const std::optional<std::string> key = find_difference(inputs.*part, known.*part);
    if (!key) {
      continue;
    }
    if (part != &Inputs::meanings) {
      return without_dots(path_of(*key));
    }
    const std::string name = key->substr(0, key->find('\n'));
    if (key->starts_with('$') || key->find("\nimage for ") != std::string::npos) {
      throw InputError(fmt::format("{} is not what it was in the study's earlier runs", name));
    }
    throw InputError(
        fmt::format("'{}' names another file than in the study's earlier runs; look at PATH, HOME and the folder "
                    "that they were run from",
                    name));
  }
  return std::nullopt;
}

std::optional<fs::path> InputBook::enter(const Inputs& inputs) const {
  const auto turn = fs::exists(folder_ / kStudyFile) ? std::optional(FolderLock::take_turn(folder_)) : std::nullopt;
  Inputs known = read();
  bool has_grown = known.traits.empty() && !inputs.traits.empty();
  if (has_grown) {
    known.traits = inputs.traits;
  } else if (const auto difference = cluster::compare_traits(inputs.traits, known.traits);
             difference && !inputs.traits.empty()) {
    throw InputError("each host of this run is unlike those of the study's earlier runs: " + *difference);
  }
  // Only a run that is about to begin takes this machine's cache.
  if (auto library = inputs.files.empty() ? std::nullopt : find_other_library()) {
    return library;
  }
  if (auto file = find_disagreement(known, inputs)) {
    return file;
  }
  known.key = known.key == KeyedSum::Key{} ? inputs.key : known.key;
  for (const auto part : kPartsWithPaths) {
    for (const auto& entry : inputs.*part) {
      has_grown |= (known.*part).insert(entry).second;
    }
  }
  if (has_grown) {
    write_file_durably(folder_ / kInputsFile, as_view(nlohmann::json(with_keys(known, escaped)).dump() + '\n'));
  }
  return std::nullopt;
}

std::optional<fs::path> InputBook::compare(const std::function<std::optional<Inputs>()>& next) const {
  constexpr std::array kOfScenario{&Inputs::files, &Inputs::meanings, &Inputs::links, &Inputs::images};
  const Inputs known = read();
  Inputs unseen = known;
  while (std::ranges::any_of(kOfScenario, [&](const auto part) { return !(unseen.*part).empty(); })) {
    const std::optional<Inputs> inputs = next();
    if (!inputs) {
      break;
    }
    if (auto file = find_disagreement(known, *inputs)) {
      return file;
    }
    for (const auto part : kOfScenario) {
      std::erase_if(unseen.*part, [&](const auto& entry) { return (*inputs.*part).contains(entry.first); });
    }
  }
  return std::nullopt;
}

void InputBook::require_same_checkers() const {
  const Inputs known = read();
  scenario::InputsRead now;
  for (const auto& [key, hash] : known.meanings) {
    const std::string name = key.substr(0, key.find('\n'));
    if (const std::string alias = name + scenario::kCheckerAlias; key == alias + "\n.") {
      if (const auto program =
              scenario::find_checker_on_path({.command = {name}, .folder = scenario_file_.parent_path()})) {
        now.aliases[alias] = *program;
      }
    }
  }
  std::ignore = find_disagreement(known, describe(now, {}));
}

std::optional<fs::path> InputBook::find_other_version(const Inputs::Hashes& sightings) const {
  return cluster::find_disagreement(read().sightings, sightings);
}

std::optional<fs::path> InputBook::find_other_library() const {
  return find_other_version(cluster::library_names_in(cluster::read_loader_cache()));
}

std::optional<fs::path> InputBook::find_changed_on_hosts(const Study& study) const {
  const Inputs::Hashes sightings = read().sightings;
  std::optional<cluster::ChangedFile> changed;
  if (study.cluster_file.empty()) {
    changed = cluster::find_changed_file(sightings, study.epoch_seconds);
  } else if (!sightings.empty()) {
    cluster::Site site(study.cluster_file, folder_, 0, cluster::new_run_id());
    changed = cluster::find_changed_file(sightings, study.epoch_seconds, site.address_book(),
                                         site.address_book().addresses.size());
  }
  return changed && changed->is_everywhere ? std::optional(changed->path) : std::nullopt;
}

std::optional<fs::path> InputBook::find_changed(bool is_host) const {
  const Inputs known = read();
  // A path may have led through the command's folder, which need not be there any more.
  const auto place_of = [this](const std::string& key) {
    return key.empty() ? scenario_file_ : without_dots(path_of(key));
  };
  for (const auto& [key, hash] : known.files) {
    if (hash_of(hash == 0 ? path_of(key) : place_of(key), known.key) != hash) {
      return without_dots(path_of(key));
    }
  }
  for (const auto& [key, hash] : known.links) {
    if (hash_of_link(place_of(key), known.key) != hash) {
      return path_of(key).lexically_normal();
    }
  }
  for (const auto& [key, hash] : known.images) {
    if (!is_image({place_of(key), key.substr(key.find('\0') + 1)}, hash, known.key)) {
      return without_dots(path_of(key));
    }
  }
  for (const auto& [file, fingerprint] : known.of_hosts) {
    if (is_host && cluster::fingerprint_of(file) != fingerprint) {
      return file;
    }
  }
  return find_other_library();
}

}  // namespace simclock::study
