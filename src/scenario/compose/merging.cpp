#include "scenario/compose/merging.h"

#include <algorithm>
#include <map>
#include <utility>

namespace simclock::scenario::compose {
namespace {

using Kind = DocumentNode::Kind;
using Merging = DocumentNode::Merging;

enum class Rules : uint8_t { kOfCompose, kOwn };

// Of two things that are mounted in one place, the later counts.
void append_item(DocumentNode& list, DocumentNode item) {
  const DocumentNode* target = item.find("target");
  const auto same = std::ranges::find_if(list.children, [&](const DocumentNode& other) {
    if (target != nullptr) {
      return other.find("target") != nullptr && other.find("target")->text == target->text;
    }
    return item.kind == Kind::kScalar && other.text == item.text;
  });
  (same != list.children.end() ? *same : list.children.emplace_back()) = std::move(item);
}

void merge_value(DocumentNode& base, DocumentNode over, Rules rules);

void merge_entries(DocumentNode& base, DocumentNode over, Rules rules) {
  std::map<std::string, size_t> places;
  for (const DocumentNode& entry : base.children) {
    places.emplace(entry.key, places.size());
  }
  for (DocumentNode& entry : over.children) {
    const auto place = places.find(entry.key);
    if (place == places.end()) {
      base.children.push_back(std::move(entry));
    } else if (base.key == "environment") {
      base.children[place->second] = std::move(entry);  // To have no value means something there.
    } else {
      const Rules inner = entry.key == "x-simclock" ? Rules::kOwn : rules;
      merge_value(base.children[place->second], std::move(entry), inner);
    }
  }
}

void merge_value(DocumentNode& base, DocumentNode over, Rules rules) {
  const bool is_tagged = over.merging != Merging::kUsual || base.merging == Merging::kReset;
  const bool is_one_value =
      rules == Rules::kOwn || base.key == "command" || base.key == "entrypoint" || base.key == "test";
  if (!is_tagged && over.kind == Kind::kNull && rules == Rules::kOfCompose && !is_one_value) {
    return;
  }
  if (!is_tagged && base.kind == Kind::kMap && over.kind == Kind::kMap) {
    merge_entries(base, std::move(over), rules);
  } else if (!is_tagged && base.kind == Kind::kList && over.kind == Kind::kList && !is_one_value) {
    for (DocumentNode& item : over.children) {
      append_item(base, std::move(item));
    }
  } else {
    base = std::move(over);
  }
}

}  // namespace

void merge(DocumentNode& base, DocumentNode over) { merge_value(base, std::move(over), Rules::kOfCompose); }

void merge_own_keys(DocumentNode& base, DocumentNode over) { merge_value(base, std::move(over), Rules::kOwn); }

void drop_resets(DocumentNode& top) {
  std::erase_if(top.children, [](const DocumentNode& child) { return child.merging == Merging::kReset; });
  std::ranges::for_each(top.children, drop_resets);
}

}  // namespace simclock::scenario::compose
