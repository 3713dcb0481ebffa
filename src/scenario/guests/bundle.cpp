#include "scenario/guests/bundle.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/folders.h"
#include "base/secrets.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"
#include "scenario/limits.h"

namespace simclock::scenario {

namespace fs = std::filesystem;

namespace {

constexpr std::string_view kOutside = ".outside";

bool is_agents_runs(const fs::path& path) {
  std::error_code unreadable;  // Adding it says so.
  const fs::file_status status = fs::status(path, unreadable);
  return fs::is_directory(status) &&
         holds_agents_runs(path, static_cast<unsigned>(status.permissions()),
                           [&](const std::string& mark) { return fs::exists(mark, unreadable); });
}

bool lies_in_agents_runs(const fs::path& path) {
  std::error_code unreadable;
  fs::path reached;
  return std::ranges::any_of(fs::canonical(path, unreadable),
                             [&](const fs::path& step) { return is_agents_runs(reached /= step); });
}

}  // namespace

fs::path Bundle::source_of(const std::string& written) const { return path_beside(scenario_file_, written); }

const std::string& Bundle::add(const std::string& written) {
  if (const auto known = names_.find(written); known != names_.end()) {
    return known->second;
  }
  if (written.empty()) {
    throw InputError("the path is empty");
  }
  const fs::path name = name_for(written);
  add_as(source_of(written), name);
  return names_[written] = name.string();
}

const std::string& Bundle::add_with_links(const std::string& written) {
  std::string& name = names_with_links_[written];
  std::error_code unreadable;  // Adding it says so.
  for (auto entry = name.empty() && !written.empty() ? fs::recursive_directory_iterator(source_of(written), unreadable)
                                                     : fs::recursive_directory_iterator();
       name.empty() && entry != fs::end(entry); entry.increment(unreadable)) {
    if (entry->is_symlink(unreadable)) {
      // Under its usual name, others may want the same folder with its links followed.
      name = name_for(fs::absolute(source_of(written)));
      add_as(source_of(written), name, Links::kKeep);
    } else if (InputLog::is_output(*entry)) {
      entry.disable_recursion_pending();
    }
  }
  return name.empty() ? name = add(written) : name;
}

void Bundle::add_as(const fs::path& source, const fs::path& name, Links links) try {
  if (lies_in_agents_runs(source)) {
    throw InputError(source.string() + " is part of an agent's runs, which are kept from guests");
  }
  fs::path folder;
  for (const fs::path& step : name.parent_path()) {
    // Any folder will do as the source of one that only leads somewhere.
    if (!sources_.contains(folder /= step)) {
      add_entry(source_of("."), folder);
    }
  }
  add_tree(source, name, links);
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("cannot read {}: {}", error.path1().string(), error.code().message()));
}

const std::string& Bundle::add_image(const rootfs::Origin& origin) {
  std::string& name = image_names_[{origin.path, origin.name}];
  if (name.empty()) {
    const auto image = rootfs::open_image(origin);
    name = fs::path(kBundledImages) / image->packed().id.name();
    if (const auto other = images_.find(name);
        other != images_.end() && other->second->packed().file != image->packed().file) {
      throw InputError(
          fmt::format("the image {} differs from another of the scenario, but has the same XXH3 sums, by which hosts "
                      "tell images apart; add any file to one of them",
                      origin.path.string()));
    }
    // By this a study knows that its runs have one image, without reading it again for each.
    InputLog::note_image(origin.path, origin.name, image->packed().file.filename());
    add_entry(image->packed().file.parent_path(), kBundledImages);
    add_entry(image->packed().file, name);
    images_.emplace(name, image);
  }
  return name;
}

const rootfs::Image* Bundle::image_of(const Guest& guest) const {
  return guest.image.empty() ? nullptr : images_.at(guest.image).get();
}

// What lies below the scenario's folder keeps its path. Anything else is numbered, and keeps only its last part.
fs::path Bundle::name_for(const std::string& written) {
  const fs::path path(written);
  fs::path name = (path / "").lexically_normal().parent_path();
  const bool climbs = std::find(path.begin(), path.end(), "..") != path.end();
  const bool is_taken = !name.empty() && *name.begin() == kBundledImages;
  if (path.is_relative() && !climbs && !is_taken && !written.starts_with("~/") && !name.empty() && name != ".") {
    return name;
  }
  const bool nameless = !name.has_filename() || name.filename() == ".." || name.filename() == ".";
  return fs::path(kOutside) / std::to_string(outsiders_++) / (nameless ? "folder" : name.filename());
}

void Bundle::add_link(const fs::path& source, const fs::path& name) {
  InputLog::note_link(source);
  links_.insert(name);
  add_entry(source, name);
}

void Bundle::add_tree(const fs::path& source, const fs::path& name, Links links) {
  if (access(source.c_str(), R_OK) != 0) {
    throw fs::filesystem_error("", without_dots(source), {errno, std::generic_category()});
  }
  const fs::file_status status = fs::status(source);
  if (!fs::is_regular_file(status) && !fs::is_directory(status)) {
    throw InputError(source.string() + " is neither a file nor a folder");
  }
  InputLog::note(source);
  add_entry(source, name);
  whole_.insert(name);
  if (fs::is_directory(status)) {
    const std::set<fs::path> in_order(fs::directory_iterator(source), {});
    for (const fs::path& entry : in_order) {
      if (links == Links::kKeep && fs::is_symlink(entry)) {
        add_link(entry, name / entry.filename());
      } else if (std::error_code unreadable; fs::is_socket(entry, unreadable)) {
        continue;  // Nothing in the guest would listen on it.
      } else if (!InputLog::is_output(entry) &&
                 !(fs::is_symlink(entry) ? lies_in_agents_runs(entry) : is_agents_runs(entry))) {
        add_tree(entry, name / entry.filename(), links);
      }
    }
  }
}

void Bundle::add_entry(const fs::path& source, const fs::path& name) {
  if (!sources_.insert_or_assign(name.string(), source).second) {
    return;
  }
  if (files_.size() >= kMaxBundledFiles) {
    throw InputError(fmt::format("this makes more files to send than the limit of {}", kMaxBundledFiles));
  }
  files_.push_back(
      {is_link(name) ? fs::canonical(source.parent_path()) / source.filename() : fs::canonical(source), name.string()});
}

}  // namespace simclock::scenario
