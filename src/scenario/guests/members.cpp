#include "scenario/guests/members.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/document/budget.h"

namespace simclock::scenario {
namespace {

// `cpu: free` is short for `cpu: {model: free}`.
bool is_short_cpu(const DocumentNode& entry) { return entry.key == "cpu" && entry.kind == DocumentNode::Kind::kScalar; }

void spell_out_cpu(DocumentNode& settings) {
  for (DocumentNode& entry : settings.children) {
    if (is_short_cpu(entry)) {
      entry.children = {{.kind = entry.kind, .key = "model", .text = entry.text, .origin = entry.origin}};
      entry.kind = DocumentNode::Kind::kMap;
    }
  }
}

// Maps are merged key by key, and anything else is replaced.
void lay_over(DocumentNode& base, const DocumentNode& own) {
  for (const DocumentNode& entry : own.children) {
    const auto found = std::ranges::find(base.children, entry.key, &DocumentNode::key);
    if (found == base.children.end()) {
      base.children.push_back(entry);
    } else if (found->kind == DocumentNode::Kind::kMap && entry.kind == DocumentNode::Kind::kMap) {
      lay_over(*found, entry);
    } else {
      *found = entry;
    }
  }
}

// Marks what each of `members` replaces in `base`. They are maps that are laid over it.
void mark_overridden(const DocumentNode& base, const std::vector<const DocumentNode*>& members) {
  using Kind = DocumentNode::Kind;
  static const DocumentNode kOnlyAModel{.kind = Kind::kMap, .children = {{.kind = Kind::kScalar, .key = "model"}}};
  const auto spelt_out = [](const DocumentNode* entry) {
    return entry != nullptr && is_short_cpu(*entry) ? &kOnlyAModel : entry;
  };
  for (const DocumentNode& entry : base.children) {
    std::vector<const DocumentNode*> merging;
    const bool all_give_it = std::ranges::all_of(members, [&](const DocumentNode* member) {
      const DocumentNode* own = spelt_out(member->find(entry.key));
      const bool is_map = own != nullptr && own->kind == Kind::kMap;
      if (is_map && entry.kind == Kind::kMap) {
        merging.push_back(own);
      }
      return own != nullptr && !(is_short_cpu(entry) && is_map && own->find("model") == nullptr);
    });
    if (all_give_it) {
      mark_overridden(entry, merging);
      entry.is_overridden = merging.empty() || std::ranges::all_of(entry.children, &DocumentNode::is_overridden);
    }
  }
}

// A guest's `env`, `start` and the like are only the defaults of its processes.
void mark_unused_defaults(const DocumentNode& settings, const DocumentNode* run) {
  const auto is_null = [](const DocumentNode& entry) { return entry.kind == DocumentNode::Kind::kNull; };
  if (run == nullptr || run->children.empty()) {
    return;
  }
  std::vector<const DocumentNode*> processes;
  for (const DocumentNode& process :
       run->kind == DocumentNode::Kind::kMap ? std::span(run, 1) : std::span(run->children)) {
    if (std::ranges::any_of(process.children, is_null)) {
      return;
    }
    processes.push_back(&process);
  }
  mark_overridden(settings, processes);
}

// A study may vary the number of guests, and a key that serves nobody in its smallest run is no slip.
bool has_fixed_count(const Field& group) {
  const auto count = group.find("count");
  return !count || count->is_fixed();
}

// The copy's own entries keep their first parents, so errors say whether the group or the member gave a key.
DocumentNode merged(const DocumentNode& group, DocumentNode member) {
  DocumentNode settings{.kind = group.kind, .key = group.key, .origin = group.origin, .parent = group.parent};
  std::ranges::copy_if(group.children, std::back_inserter(settings.children),
                       [](const DocumentNode& entry) { return entry.key != "members"; });
  const auto has_map_for_cpu = [](const DocumentNode& node) {
    return node.find("cpu") != nullptr && node.find("cpu")->kind == DocumentNode::Kind::kMap;
  };
  if (has_map_for_cpu(settings) || has_map_for_cpu(member)) {
    spell_out_cpu(settings);
    spell_out_cpu(member);
  }
  lay_over(settings, member);
  std::ranges::for_each(settings.children, link_parents);
  return settings;
}

}  // namespace

Members::Members(const Field& group, int64_t count) : group_(group) {
  std::map<std::string, int64_t> indexes;
  for (int64_t index = 0; index < count && group.find("members"); ++index) {
    indexes[name_of_copy(group, index)] = index;
  }
  std::vector<const DocumentNode*> own_settings;
  for (const Field& member : group.entries_of("members")) {
    const auto index = indexes.find(member.expanded_key());
    if (index == indexes.end()) {
      member.fail(
          fmt::format("no guest of this group has that name; it has {}, from {}", count, name_of_copy(group, 0)));
    }
    for (const Field& setting : member.entries()) {
      if (setting.key() == "count" || setting.key() == "members") {
        setting.fail("only the group can have this key");
      }
    }
    merged_[index->second] = merged(group.node(), member.node());
    member.blame([&] { Budget::spend(bytes_in(merged_[index->second])); });
    own_settings.push_back(&member.node());
    mark_unused_defaults(member.node(), merged_[index->second].find("run"));
  }
  if (std::ranges::none_of(own_settings, [](const DocumentNode* own) { return own->find("run") != nullptr; })) {
    mark_unused_defaults(group.node(), group.node().find("run"));
  }
  if (count > 0 && std::ssize(merged_) == count && has_fixed_count(group)) {
    mark_overridden(group.node(), own_settings);
  }
}

bool Members::has_own(int64_t index, std::string_view key) const {
  const auto field = settings_of(index).find(key);
  return field && field->node().parent != &group_.node();
}

Field Members::settings_of(int64_t index) const {
  const auto found = merged_.find(index);
  return found == merged_.end() ? group_ : Field(found->second, group_.scope());
}

}  // namespace simclock::scenario
