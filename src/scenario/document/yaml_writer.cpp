#include "scenario/document/yaml_writer.h"

#include <yaml.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <new>

#include "base/error.h"

namespace simclock::scenario {
namespace {

using Kind = DocumentNode::Kind;

// Within brackets or braces, libyaml can write a blank only as empty text.
bool holds_a_blank(const DocumentNode& node) {
  return (node.kind == Kind::kNull && node.text.empty()) || std::ranges::any_of(node.children, holds_a_blank);
}

class YamlWriter {
 public:
  explicit YamlWriter(int block_depth) : block_depth_(block_depth) {
    if (yaml_emitter_initialize(&emitter_) == 0) {
      throw std::bad_alloc();
    }
    const auto append = [](void* text, unsigned char* bytes, size_t size) {
      static_cast<std::string*>(text)->append(bytes, bytes + size);
      return 1;
    };
    yaml_emitter_set_output(&emitter_, append, &text_);
    yaml_emitter_set_width(&emitter_, -1);
    yaml_emitter_set_unicode(&emitter_, 1);
  }
  YamlWriter(const YamlWriter&) = delete;
  ~YamlWriter() { yaml_emitter_delete(&emitter_); }

  std::string write_stream(const DocumentNode& root) {
    emit(yaml_stream_start_event_initialize(&event_, YAML_UTF8_ENCODING));
    emit(yaml_document_start_event_initialize(&event_, nullptr, nullptr, nullptr, 1));
    write_value(root, 0);
    emit(yaml_document_end_event_initialize(&event_, 1));
    emit(yaml_stream_end_event_initialize(&event_));
    return std::move(text_);
  }

 private:
  void emit(int is_made) {
    if (is_made == 0 || yaml_emitter_emit(&emitter_, &event_) == 0) {
      throw InputError("YAML can hold only UTF-8 text");
    }
  }

  void write_scalar(const std::string& text, yaml_scalar_style_t style) {
    emit(yaml_scalar_event_initialize(&event_, nullptr, nullptr, reinterpret_cast<const yaml_char_t*>(text.c_str()),
                                      static_cast<int>(text.size()), 1, 1, style));
  }

  void write_text(const std::string& text, bool is_literal) {
    const bool needs_quotes = text.empty() || text == "~" || boost::iequals(text, "null") ||
                              text.find('\n') != std::string::npos || text.find('\'') != std::string::npos;
    write_scalar(is_literal ? boost::replace_all_copy(text, "{{", "{{'{{'}}") : text,
                 needs_quotes ? YAML_DOUBLE_QUOTED_SCALAR_STYLE : YAML_ANY_SCALAR_STYLE);
  }

  void write_value(const DocumentNode& node, int depth) {
    const bool is_block = depth < block_depth_ || holds_a_blank(node);
    switch (node.kind) {
      case Kind::kNull:
        // Its spelling counts where text is wanted, as in [ls, ~].
        return write_scalar(node.text, YAML_PLAIN_SCALAR_STYLE);
      case Kind::kScalar:
        return write_text(node.text, node.is_literal);
      case Kind::kList:
        emit(yaml_sequence_start_event_initialize(&event_, nullptr, nullptr, 1,
                                                  is_block ? YAML_BLOCK_SEQUENCE_STYLE : YAML_FLOW_SEQUENCE_STYLE));
        for (const DocumentNode& item : node.children) {
          write_value(item, depth + 1);
        }
        return emit(yaml_sequence_end_event_initialize(&event_));
      case Kind::kMap:
        emit(yaml_mapping_start_event_initialize(&event_, nullptr, nullptr, 1,
                                                 is_block ? YAML_BLOCK_MAPPING_STYLE : YAML_FLOW_MAPPING_STYLE));
        for (const DocumentNode& entry : node.children) {
          write_text(entry.key, entry.is_literal);
          write_value(entry, depth + 1);
        }
        return emit(yaml_mapping_end_event_initialize(&event_));
    }
  }

  int block_depth_;
  yaml_emitter_t emitter_{};
  yaml_event_t event_{};
  std::string text_;
};

}  // namespace

DocumentNode literal_node(std::string key, std::string text) {
  return {.kind = Kind::kScalar, .is_literal = true, .key = std::move(key), .text = std::move(text)};
}

DocumentNode list_of_nodes(std::string key, std::vector<DocumentNode> items) {
  return {.kind = Kind::kList, .key = std::move(key), .children = std::move(items)};
}

DocumentNode map_of_nodes(std::string key, std::vector<DocumentNode> entries) {
  return {.kind = Kind::kMap, .key = std::move(key), .children = std::move(entries)};
}

std::string write_yaml(const DocumentNode& map, int block_depth) { return YamlWriter(block_depth).write_stream(map); }

std::string write_scenario(const DocumentNode& root) {
  std::string text;
  for (const DocumentNode& entry : root.children) {
    const bool has_groups = entry.key == "guests" || entry.key == "network";
    text += write_yaml(map_of_nodes("", {entry}), has_groups ? 3 : 2);
  }
  return text;
}

}  // namespace simclock::scenario
