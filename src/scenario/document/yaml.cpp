#include "scenario/document/yaml.h"

#include <fmt/format.h>
#include <re2/re2.h>
#include <yaml.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <new>
#include <utility>

#include "scenario/document/json.h"

namespace simclock::scenario {
namespace {

using Kind = DocumentNode::Kind;

std::string_view view_of(const yaml_char_t* text) { return text == nullptr ? "" : reinterpret_cast<const char*>(text); }

bool spells_null(std::string_view text) {
  return text.empty() || text == "~" || text == "null" || text == "Null" || text == "NULL";
}

// To YAML, an unquoted {{x}} is a map whose one key is the map {x}.
bool is_bare_template(const DocumentNode& key, const DocumentNode& value) {
  return key.kind == Kind::kMap && key.children.size() == 1 && key.children[0].kind == Kind::kNull &&
         value.kind == Kind::kNull;
}

// Inside [] or {}, libyaml takes a : or ? that starts a word for punctuation, as YAML 1.1 does, and so refuses
// [--listen, :8080]. It is shown stand-ins there: two of the noncharacters that Unicode keeps for a program's own use.
// See journal/bugs/scenario/bug-input-was-misread.md.
class LeadingMarks {
 public:
  explicit LeadingMarks(std::string& text) {
    static const RE2 kOwnStandInOrUtf16(R"(\xef\xb7[\x90\x91]|(?i:\\u(0000)?fdd[01])|\x00)", RE2::Latin1);
    static const RE2 kColon(before_a_word(":"), RE2::Latin1);
    static const RE2 kQuestionMark(before_a_word("\\?"), RE2::Latin1);
    if (!RE2::PartialMatch(text, kOwnStandInOrUtf16)) {
      hidden_ = RE2::GlobalReplace(&text, kColon, "\\1\ufdd0\\2");
      hidden_ += RE2::GlobalReplace(&text, kQuestionMark, "\\1\ufdd1\\2");
    }
  }

  void restore_in(std::string& value) const {
    if (hidden_ > 0) {
      boost::replace_all(value, "\ufdd0", ":");
      boost::replace_all(value, "\ufdd1", "?");
    }
  }

 private:
  static std::string before_a_word(const std::string& mark) {
    return R"(((?:[\[{,]|:\s)(?:\s|#[^\n]*\n)*))" + mark + R"(([^\s,\[\]{}]))";
  }

  int hidden_ = 0;
};

// Those that only say what the value plainly is. PyYAML's dump writes those of Python.
bool changes_nothing(std::string_view tag, Kind kind) {
  constexpr std::string_view kStandard = "tag:yaml.org,2002:";
  constexpr auto kOfScalars = std::to_array<std::string_view>(
      {"str", "int", "float", "bool", "timestamp", "merge", "python/str", "python/unicode"});
  const std::string_view name = tag.starts_with(kStandard) ? tag.substr(kStandard.size()) : "";
  switch (kind) {
    case Kind::kNull:
      return name == "null";
    case Kind::kScalar:
      return std::ranges::count(kOfScalars, name) > 0;
    case Kind::kList:
      return name == "seq" || name == "python/tuple";
    case Kind::kMap:
      break;
  }
  return name == "map";
}

void apply_tag(const std::string& tag, Tags known, DocumentNode& node) {
  if (known == Tags::kOfCompose && (tag == "!reset" || tag == "!override")) {
    node.merging = tag == "!reset" ? DocumentNode::Merging::kReset : DocumentNode::Merging::kOverride;
    return;
  }
  if (tag == YAML_NULL_TAG && node.kind == Kind::kScalar && spells_null(node.text)) {
    node.kind = Kind::kNull;
  }
  if (!tag.empty() && !changes_nothing(tag, node.kind)) {
    node.origin.fail(
        fmt::format("the YAML tag {} has no meaning here; if it is part of the text, put quotes around that",
                    boost::replace_first_copy(tag, "tag:yaml.org,2002:", "!!")));
  }
}

class YamlReader {
 public:
  YamlReader(std::string text, Origin start, const AnchorEditor& edit_anchor, Tags tags)
      : text_(std::move(text)), marks_(text_), start_(std::move(start)), edit_anchor_(edit_anchor), tags_(tags) {
    if (yaml_parser_initialize(&parser_) == 0) {
      throw std::bad_alloc();
    }
    yaml_parser_set_input_string(&parser_, reinterpret_cast<const unsigned char*>(text_.data()), text_.size());
  }
  YamlReader(const YamlReader&) = delete;
  ~YamlReader() {
    yaml_event_delete(&event_);
    yaml_parser_delete(&parser_);
  }

  DocumentNode read_stream() {
    DocumentNode root{.origin = start_};
    advance();
    while (advance() != YAML_STREAM_END_EVENT) {
      advance();
      DocumentNode document = read_value(0);
      advance();
      if (document.kind == Kind::kNull) {
        continue;
      }
      if (root.kind != Kind::kNull) {
        document.origin.fail("a second YAML document starts here, and a file may hold only one");
      }
      root = std::move(document);
    }
    return root;
  }

 private:
  [[nodiscard]] Origin origin_at(size_t line) const {
    return {start_.source, start_.line == 0 ? 0 : static_cast<uint32_t>(start_.line + line)};
  }

  yaml_event_type_t advance() {
    yaml_event_delete(&event_);
    if (yaml_parser_parse(&parser_, &event_) == 0) {
      fail_on_syntax();
    }
    return event_.type;
  }

  [[noreturn]] void fail_on_syntax() const {
    const std::string_view problem = parser_.problem == nullptr ? "out of memory" : parser_.problem;
    if (parser_.error == YAML_READER_ERROR) {
      const std::string_view before = std::string_view(text_).substr(0, parser_.problem_offset);
      origin_at(std::ranges::count(before, '\n')).fail(fmt::format("this is not UTF-8 text: {}", problem));
    }
    std::string cause = fmt::format("bad YAML at column {}: {}", parser_.problem_mark.column + 1, problem);
    if (parser_.context != nullptr) {
      cause += fmt::format(" {} that starts on line {}", parser_.context, parser_.context_mark.line + 1);
    }
    origin_at(parser_.problem_mark.line).fail(cause + advice_on_line(parser_.problem_mark.line));
  }

  [[nodiscard]] const char* advice_on_line(size_t number) const {
    std::string_view line = text_;
    std::string_view from_previous = line;
    for (; number > 0; --number) {
      from_previous = std::exchange(line, line.substr(line.find('\n') + 1));
    }
    if (from_previous.substr(0, from_previous.size() - line.size()).find(":\u00a0") != std::string_view::npos) {
      return "; the line before holds a no-break space, which YAML does not take for a space";
    }
    line = line.substr(0, line.find('\n'));
    if (line.substr(0, line.find_first_not_of(" \t")).find('\t') != std::string_view::npos) {
      return "; indent with spaces, not tabs";
    }
    if (line.find("\u00a0") != std::string_view::npos) {
      return "; the line holds a no-break space, which YAML does not take for a space";
    }
    if (line.find("{{") != std::string_view::npos) {
      return "; try quotes around the value that holds {{...}}";
    }
    if (RE2::PartialMatch({line.data(), line.size()}, R"(:[,\]}])")) {
      return "; inside [] or {}, put a space after a key's ':', or quotes around text that ends with one";
    }
    return RE2::PartialMatch({line.data(), line.size()}, R"([\s\[{,][*&%@`|>])")
               ? "; text that starts with one of * & % @ ` | > needs quotes"
               : "";
  }

  DocumentNode read_value(int depth) {
    DocumentNode node{.origin = origin_at(event_.start_mark.line)};
    count(node, depth);
    std::string anchor;
    std::string tag;
    switch (event_.type) {
      case YAML_ALIAS_EVENT:
        return copy_of_anchor(node.origin, depth);
      case YAML_SEQUENCE_START_EVENT:
        anchor = view_of(event_.data.sequence_start.anchor);
        tag = view_of(event_.data.sequence_start.tag);
        read_list(node, depth);
        break;
      case YAML_MAPPING_START_EVENT:
        anchor = view_of(event_.data.mapping_start.anchor);
        tag = view_of(event_.data.mapping_start.tag);
        read_map(node, depth);
        break;
      default:
        anchor = view_of(event_.data.scalar.anchor);
        tag = view_of(event_.data.scalar.tag);
        read_scalar(node);
    }
    apply_tag(tag, tags_, node);
    if (!anchor.empty()) {
      if (edit_anchor_) {
        edit_anchor_(path_, node);
      }
      count_all(node, depth);
      anchors_[anchor] = node;
      node.anchored = true;
    }
    return node;
  }

  DocumentNode read_value_at(std::string step, int depth) {
    path_.push_back(std::move(step));
    DocumentNode value = read_value(depth);
    path_.pop_back();
    return value;
  }

  void read_scalar(DocumentNode& node) const {
    const auto& scalar = event_.data.scalar;
    node.text.assign(reinterpret_cast<const char*>(scalar.value), scalar.length);
    marks_.restore_in(node.text);
    node.is_unquoted = scalar.plain_implicit != 0;
    node.kind = node.is_unquoted && spells_null(node.text) ? Kind::kNull : Kind::kScalar;
    check_text(node.origin, node.text);
  }

  void read_list(DocumentNode& list, int depth) {
    list.kind = Kind::kList;
    while (advance() != YAML_SEQUENCE_END_EVENT) {
      list.children.push_back(read_value_at(std::to_string(list.children.size()), depth + 1));
    }
  }

  void read_map(DocumentNode& map, int depth) {
    map.kind = Kind::kMap;
    while (advance() != YAML_MAPPING_END_EVENT) {
      DocumentNode key = read_value_at("=", depth + 1);  // No flag's path has this step.
      advance();
      DocumentNode value = read_value_at(key.text, depth + 1);
      if (is_bare_template(key, value) && map.children.empty() && advance() == YAML_MAPPING_END_EVENT) {
        map.kind = Kind::kScalar;
        map.text = "{{" + key.children[0].key + "}}";
        return;
      }
      if (key.kind == Kind::kList || key.kind == Kind::kMap) {
        key.origin.fail("a key must be plain text");
      }
      value.key = std::move(key.text);
      value.origin = value.origin.source == key.origin.source ? key.origin : value.origin;  // A flag may have set it.
      map.children.push_back(std::move(value));
    }
    resolve_keys(map);
  }

  DocumentNode copy_of_anchor(const Origin& use, int depth) {
    const std::string name(view_of(event_.data.alias.anchor));
    const auto found = anchors_.find(name);
    if (found == anchors_.end()) {
      use.fail(fmt::format("*{0} has no &{0} before it; text that starts with * needs quotes", name));
    }
    count_all(found->second, depth);
    return found->second;
  }

  // Aliases let a small file describe a huge tree, so copies are counted before they are made.
  void count(const DocumentNode& node, int depth) {
    bytes_ += sizeof node + node.key.size() + node.text.size();
    check_size(origin_at(event_.start_mark.line), depth, bytes_);
  }

  void count_all(const DocumentNode& node, int depth) {
    count(node, depth);
    for (const DocumentNode& child : node.children) {
      count_all(child, depth + 1);
    }
  }

  std::string text_;
  LeadingMarks marks_;
  Origin start_;
  const AnchorEditor& edit_anchor_;
  Tags tags_;
  std::vector<std::string> path_;
  yaml_parser_t parser_{};
  yaml_event_t event_{};
  std::map<std::string, DocumentNode> anchors_;
  uint64_t bytes_ = 0;
};

}  // namespace

DocumentNode parse_yaml(const std::string& text, const Origin& start, const AnchorEditor& edit_anchor, Tags tags) {
  std::optional<DocumentNode> json = parse_json(text, start);
  return json ? std::move(*json) : YamlReader(text, start, edit_anchor, tags).read_stream();
}

}  // namespace simclock::scenario
