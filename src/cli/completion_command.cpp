// The script is made from the commands' own definitions, so it cannot fall out of step with them.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "cli/commands.h"

namespace simclock::cli {
namespace {

constexpr std::string_view kScript = R"(_simclock() {{
  local word=${{COMP_WORDS[COMP_CWORD]}} before=${{COMP_WORDS[COMP_CWORD - 1]}} choices=
  if ((COMP_CWORD == 1)); then
    choices='{commands} --help --version'
  elif [[ $word == -* ]]; then
    case ${{COMP_WORDS[1]}} in
{flags}    esac
  else
    case "${{COMP_WORDS[1]}} $before" in
{values}    esac
  fi
  COMPREPLY=($(compgen -W "$choices" -- "$word"))
}}
complete -o default -F _simclock simclock
)";

// CLI11 keeps an option's choices only in the text that --help shows: a|b, or {a,b} at its end.
std::string choices_of(const CLI::Option& option) {
  std::string type = option.get_type_name();
  if (type.ends_with('}')) {
    return boost::replace_all_copy(type.substr(type.rfind('{') + 1, type.size() - type.rfind('{') - 2), ",", " ");
  }
  return type.find('|') == std::string::npos ? "" : boost::replace_all_copy(type, "|", " ");
}

std::string bash_script(const CLI::App& app) {
  std::vector<std::string> commands;
  std::string flags;
  std::string values;
  for (const CLI::App* command : app.get_subcommands({})) {
    std::vector<std::string> names;
    for (const CLI::Option* option : command->get_options()) {
      if (!option->get_positional()) {
        names.push_back(option->get_name());
      }
      if (const std::string choices = choices_of(*option); !choices.empty()) {
        const std::string before = option->get_positional() ? command->get_name() : option->get_name();
        values += fmt::format("      '{} {}') choices='{}' ;;\n", command->get_name(), before, choices);
      }
    }
    commands.push_back(command->get_name());
    flags += fmt::format("      {}) choices='{}' ;;\n", command->get_name(), fmt::join(names, " "));
  }
  return fmt::format(kScript, fmt::arg("commands", fmt::join(commands, " ")), fmt::arg("flags", flags),
                     fmt::arg("values", values));
}

}  // namespace

void add_completion_command(CLI::App& app) {
  const auto shell = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("completion", "Print a script that completes commands and flags in a shell");
  command->add_option("SHELL", *shell, "Load it with: source <(simclock completion bash)")
      ->required()
      ->check(CLI::IsMember({"bash", "zsh"}));
  command->callback([&app, shell] {
    fmt::print("{}{}", *shell == "zsh" ? "autoload -U +X bashcompinit && bashcompinit\n" : "", bash_script(app));
  });
}

}  // namespace simclock::cli
