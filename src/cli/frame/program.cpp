// The only file that includes CLI11.
#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <span>

#include "cli/frame/command.h"
#include "core/base/formats.h"

namespace emberline {
namespace {

constexpr const char* json_flag = "--json";
constexpr std::string_view exit_codes_help =
    "Exit codes: 0 done, 1 the answer is no, 2 bad input, 3 unreachable, 4 not decided yet, 5 failed.";

std::string footer(const std::string& example) {
    return fmt::format("Example:\n  {}\n\n{}", CLI::detail::find_and_replace(example, "\n", "\n  "),
                       exit_codes_help);
}

// The subcommand as far as it was understood, such as "emberline cluster".
std::string understood_part(const CLI::App& app) {
    std::string words = app.get_name();
    for (auto chosen = app.get_subcommands(); !chosen.empty(); chosen = chosen.front()->get_subcommands()) {
        words += " " + chosen.front()->get_name();
    }
    return words;
}

// In `log --data X export`, the export would not see the option, and would read the default node.
void refuse_unused_options(const CLI::App& parent) {
    for (const CLI::Option* option : parent.parse_order()) {
        if (option->get_name() != json_flag) {
            throw InputError(fmt::format("options go after `{}`, and {} stands before it",
                                         understood_part(parent), option->get_name()));
        }
    }
}

// A file that took the place of a closed standard stream would get our messages. Using these still fails.
void fill_closed_streams() {
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
        if (::fcntl(stream, F_GETFD) < 0) {
            ::open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
        }
    }
}

// A script's empty variable leaves an option with no value, and CLI11 would then take the next word for it.
void refuse_empty_values(std::span<const char* const> words) {
    for (const std::string_view word : words) {
        if (word == "--") {
            return;
        }
        if (word.starts_with("--") && word.find('=') == word.size() - 1) {
            throw InputError(fmt::format("{} has no value", printable(word)));
        }
    }
}

ExitCode parse_and_run(CLI::App& app, const Invocation& invocation, int argc, const char* const* argv) {
    refuse_empty_values({argv, argv + argc});
    try {
        app.parse(argc, argv);
    } catch (const CLI::Success& help_or_version) {
        app.exit(help_or_version);
        return ExitCode::ok;
    } catch (const CLI::ParseError& error) {
        throw InputError(fmt::format("{} (see `{} --help`)", error.what(), understood_part(app)));
    }
    if (!invocation.chosen) {
        std::cerr << app.help();
        return ExitCode::bad_input;
    }
    Output output{invocation.json};
    return invocation.chosen(output);
}

}  // namespace

Option& Option::required() {
    option_->required()->default_str("");
    return *this;
}

Option& Option::value_name(const std::string& name) {
    option_->type_name(name);
    return *this;
}

Option& Option::one_of(const std::vector<std::string>& words) {
    option_->check(CLI::IsMember(words));
    return *this;
}

Option& Option::between(double low, double high) {
    option_->check([low, high](const std::string& text) {
        const std::optional<double> value = parse_number<double>(trimmed(text));
        const bool fits = value && *value >= low && *value <= high;
        return fits ? "" : fmt::format("{} is not a number from {} to {}", in_quotes(text), low, high);
    });
    return *this;
}

Option& Option::excludes(const Option& other) {
    option_->excludes(other.option_);
    return *this;
}

Option& Option::needs(const Option& other) {
    option_->needs(other.option_);
    return *this;
}

Command Command::subcommand(const CommandHelp& help) {
    return {*app_->add_subcommand(help.name, help.summary)->footer(footer(help.example)), *invocation_};
}

void Command::on_run(CommandAction action) {
    app_->add_flag(json_flag, invocation_->json, "Print the result as JSON");
    // A nested subcommand's callback runs before its parent's, and wins.
    app_->callback([app = app_, invocation = invocation_, action = std::move(action)] {
        if (invocation->chosen) {
            refuse_unused_options(*app);
        } else {
            invocation->chosen = action;
        }
    });
}

Option Command::flag(const std::string& names, bool& target, const std::string& help) {
    return Option{app_->add_flag(names, target, help)};
}

Option Command::add_option(const std::string& names, const std::string& help, const OptionShape& shape,
                           const std::function<void(const std::string&)>& assign) {
    const auto assign_all = [assign](const CLI::results_t& texts) {
        std::for_each(texts.begin(), texts.end(), assign);
        return true;
    };
    CLI::Option* const added = app_->add_option(names, assign_all, help);
    added->type_name(shape.value_name)->default_str(shape.default_text);
    if (shape.repeats && added->get_positional()) {
        // Not allow_extra_args(), with which CLI11 would read a word in square brackets as a list.
        added->expected(CLI::detail::expected_max_vector_size, -1);
    }
    if (!added->get_positional()) {
        added->check([app = app_](const std::string& text) {
            const bool is_option =
                text.starts_with("--") && app->get_option_no_throw(text.substr(0, text.find('='))) != nullptr;
            return is_option ? fmt::format("it has no value before {}", printable(text)) : "";
        });
    }
    if (shape.repeats) {
        added->take_all();
    }
    return Option{added};
}

int run_program(const CommandHelp& help, const std::function<void(Command)>& add_commands, int argc,
                const char* const* argv) {
    fill_closed_streams();
    spdlog::set_default_logger(spdlog::stderr_logger_mt("program"));  // standard output is for results
    Invocation invocation;
    const auto fail = [&](ExitCode code, const std::exception& error) {
        const bool json = std::find(argv, argv + argc, std::string_view{json_flag}) != argv + argc;
        Output{json}.error(help.name, error.what());
        return static_cast<int>(code);
    };
    try {
        CLI::App app{help.summary, help.name};
        app.footer(footer(help.example))->require_subcommand(0, 1);
        app.set_version_flag(
            "--version", fmt::format("{} {} (wire format {}, disk format {})", help.name, EMBERLINE_VERSION,
                                     wire_format_version, disk_format_version));
        add_commands(Command{app, invocation});
        return static_cast<int>(parse_and_run(app, invocation, argc, argv));
    } catch (const CommandFailure& error) {
        return fail(error.code(), error);
    } catch (const InputError& error) {
        return fail(ExitCode::bad_input, error);
    } catch (const std::exception& error) {
        return fail(ExitCode::failed, error);
    }
}

}  // namespace emberline
