#include "scenario/compose/sharing.h"

#include <fmt/format.h>

#include <algorithm>

#include "rootfs/import/image.h"
#include "scenario/compose/native_nodes.h"
#include "scenario/guest_paths.h"

namespace simclock::scenario::compose {
namespace {

namespace fs = std::filesystem;
using Use = Sharing::Use;

// Links give one folder several names. What cannot be reached is refused where it is copied.
fs::path real_place_of(const fs::path& path) {
  std::error_code unreachable;
  const fs::path real = fs::weakly_canonical(path, unreachable);
  return unreachable ? path : real;
}

void add(std::vector<Use>& uses, const Use& use) {
  if (use.service->count != 0) {
    uses.push_back(use);
  }
}

std::string names_of(const Use& writer, const Use& other) {
  return writer.service == other.service ? "the replicas of " + writer.service->name()
                                         : fmt::format("{} and {}", writer.service->name(), other.service->name());
}

bool image_fills(const Service& service, const DocumentNode& mount) {
  const DocumentNode* named = service.guest.find("image");
  if (named == nullptr || mount.find("empty") != nullptr) {
    return false;
  }
  const auto image = rootfs::open_image({named->find("from")->text, named->find("name")->text});
  const rootfs::Entry* folder = image->resolve(mount.key).entry;
  return folder != nullptr && folder->size > 0;
}

void copy(const Use& from, const Use& to) {
  DocumentNode& mount = *to.service->guest.find("mounts")->find(to.target);
  const bool was_bound = std::erase_if(mount.children, [](const DocumentNode& key) { return key.key == "from"; }) > 0;
  if (was_bound && mount.find("empty") == nullptr) {
    mount.children.push_back(text_node(to.written, "empty", "true"));
  }
  mount.children.push_back(text_node(to.written, "copy", from.service->name() + ":" + from.target));
}

// Whether the image of any service through which the volume has come has put files into it.
bool was_filled_earlier(const DocumentNode* mount, std::span<const Service> services) {
  // A cycle is refused later.
  for (size_t step = 0; step < services.size() && mount->find("copy") != nullptr; ++step) {
    const std::string& source = mount->find("copy")->text;
    const size_t colon = source.find(":/");
    const Service& giver = *std::ranges::find(services, source.substr(0, colon), &Service::name);
    mount = giver.guest.find("mounts")->find(source.substr(colon + 1));
    if (giver.field.blame([&] { return image_fills(giver, *mount); })) {
      return true;
    }
  }
  return false;
}

}  // namespace

void fill_volumes_only_once(std::span<Service> services) {
  for (Service& service : services) {
    DocumentNode* mounts = service.guest.find("mounts");
    for (DocumentNode& mount : mounts != nullptr ? std::span(mounts->children) : std::span<DocumentNode>{}) {
      if (mount.find("empty") == nullptr && was_filled_earlier(&mount, services)) {
        mount.children.push_back(text_node(service.field, "empty", "true"));
      }
    }
  }
}

Sharing::Sharing(std::span<const Service> services) {
  for (const Service& service : services) {
    if (service.count != 0) {
      services_.emplace(service.name(), &service);
    }
  }
}

void Sharing::add_volume(const std::string& name, const Use& use) { add(volumes_[name], use); }
void Sharing::add_folder(const fs::path& folder, const Use& use) { add(folders_[real_place_of(folder)], use); }
void Sharing::add_file(const fs::path& file, const Use& use) { add(files_[real_place_of(file)], use); }

// A cycle ends the search, and is refused later.
const std::set<const Service*>& Sharing::finished_before(const Service* service) {
  const auto [known, is_new] = finished_before_.try_emplace(service);
  for (const Field& need : is_new ? service->field.entries_of("depends_on") : std::vector<Field>{}) {
    if (const auto other = services_.find(need.key()); other != services_.end()) {
      known->second.merge(std::set(finished_before(other->second)));
      if (const auto condition = need.find("condition");
          condition && condition->text() == "service_completed_successfully") {
        known->second.insert(other->second);
      }
    }
  }
  return known->second;
}

std::pair<const Use*, const Use*> Sharing::clash(const Uses& writers, const Uses& others, Turns turns) {
  for (const Use& writer : writers) {
    for (const Use& other : writer.writes ? std::span(others) : std::span<const Use>{}) {
      if (other.service == writer.service
              ? writer.service->may_be_several()
              : !comes_before(other, writer) && !(turns == Turns::kHandOn && comes_before(writer, other))) {
        return {&writer, &other};
      }
    }
  }
  return {};
}

void Sharing::refuse_if_shared(const std::string& what, const Uses& writers, const Uses& others, Turns turns) {
  if (const auto [writer, other] = clash(writers, others, turns); writer != nullptr) {
    writer->written.fail(fmt::format(
        "{} share {}, but each is a machine with a disk of its own, and would never see what another writes there. "
        "Make it read-only (:ro), or give each its own. A service that mounts the same source only after the writer's "
        "`service_completed_successfully` gets a copy",
        names_of(*writer, *other), what));
  }
}

void Sharing::hand_on(const std::string& what, const Uses& uses) {
  refuse_if_shared(what, uses, uses, Turns::kHandOn);
  for (const Use& use : uses) {
    const Use* last = nullptr;
    for (const Use& writer : uses) {
      if (writer.writes && writer.service != use.service && comes_before(writer, use) &&
          (last == nullptr || comes_before(*last, writer))) {
        last = &writer;
      }
    }
    if (last != nullptr) {
      copy(*last, use);
    }
  }
}

void Sharing::settle(KeyRules& rules) {
  for (const auto& [name, uses] : volumes_) {
    hand_on(fmt::format("the volume '{}'", name), uses);
  }
  for (auto outer = folders_.begin(); outer != folders_.end(); ++outer) {
    hand_on("the folder " + outer->first.string(), outer->second);
    for (auto inner = std::next(outer); inner != folders_.end() && is_within(inner->first, outer->first); ++inner) {
      const std::string what = "the folder " + inner->first.string();
      refuse_if_shared(what, outer->second, inner->second, Turns::kClash);
      refuse_if_shared(what, inner->second, outer->second, Turns::kClash);
    }
  }
  for (const auto& [file, uses] : files_) {
    Uses all = uses;
    for (const auto& [folder, through_folder] : folders_) {
      if (is_within(file, folder)) {
        all.insert(all.end(), through_folder.begin(), through_folder.end());
      }
    }
    if (const auto [writer, other] = clash(all, uses, Turns::kClash); writer != nullptr) {
      rules.warn(writer->written, fmt::format("{} each have their own copy of {}; if none writes to it, add :ro",
                                              names_of(*writer, *other), file.filename().string()));
    }
  }
}

}  // namespace simclock::scenario::compose
