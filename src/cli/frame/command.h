// What a subcommand needs to declare itself. It hides CLI11, which takes long to compile.
//
//     void add_check_command(Command program) {
//         Command command = program.subcommand({"check", "Judge a run.", "emberline check out/run"});
//         auto& options = command.state<Options>();
//         command.option("DIR", options.folder, "The run's record").required();
//         command.on_run([&options](Output& output) { ...; return ExitCode::ok; });
//     }
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/frame/option_value.h"
#include "cli/frame/output.h"

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name
class App;
class Option;
}  // namespace CLI

namespace emberline {

enum class ExitCode : std::uint8_t {
    ok = 0,
    negative = 1,     // it ran, and the answer is no: a broken promise, a refused command, a split field
    bad_input = 2,    // a wrong option or file; any InputError
    unreachable = 3,  // a node or medium did not answer
    undecided = 4,    // no answer yet: a command that is pending or in doubt
    failed = 5,       // the system failed us (a full disk), or we found a mistake of our own
    interrupted = 130,
};

// Ends a subcommand with a message and a chosen code.
class CommandFailure : public std::runtime_error {
public:
    CommandFailure(ExitCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
    [[nodiscard]] ExitCode code() const { return code_; }

private:
    ExitCode code_;
};

struct CommandHelp {
    std::string name;
    std::string summary;
    std::string example;  // one command line or more
};

class Option {
public:
    explicit Option(CLI::Option* option) : option_(option) {}

    Option& required();
    Option& value_name(const std::string& name);  // shown in --help
    Option& one_of(const std::vector<std::string>& words);
    Option& between(double low, double high);
    Option& excludes(const Option& other);
    Option& needs(const Option& other);

private:
    CLI::Option* option_;
};

using CommandAction = std::function<ExitCode(Output&)>;

// What the subcommands of one program share.
struct Invocation {
    std::vector<std::shared_ptr<void>> states;
    CommandAction chosen;
    bool json = false;
};

// A handle: copy it freely.
class Command {
public:
    Command(CLI::App& app, Invocation& invocation) : app_(&app), invocation_(&invocation) {}

    // Subcommands nest. One with no on_run() demands one of its own.
    Command subcommand(const CommandHelp& help);
    // Also gives the subcommand its --json.
    void on_run(CommandAction action);

    // Somewhere for options to land, alive until the program ends.
    template <typename State>
    State& state() {
        return *static_cast<State*>(invocation_->states.emplace_back(std::make_shared<State>()).get());
    }

    // `names` is "--out", "-o,--out" or, for a positional, "DIR". T is a number, id, string or path, or an
    // optional or vector of one. --help shows what `target` holds now as the default.
    template <typename T>
    Option option(const std::string& names, T& target, const std::string& help) {
        const auto assign = [&target, names](const std::string& text) {
            OptionValue<T>::assign(target, names, text);
        };
        return add_option(names, help, OptionValue<T>::shape(target), assign);
    }
    Option flag(const std::string& names, bool& target, const std::string& help);

private:
    Option add_option(const std::string& names, const std::string& help, const OptionShape& shape,
                      const std::function<void(const std::string&)>& assign);

    CLI::App* app_;
    Invocation* invocation_;
};

// A whole main(): parses, runs the chosen subcommand, and turns any exception into a message and a code.
int run_program(const CommandHelp& help, const std::function<void(Command)>& add_commands, int argc,
                const char* const* argv);

}  // namespace emberline
