#include "cli/frame/output.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>
#include <system_error>

#include "table/text.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr auto terminal_progress_period = 200ms;  // looks live, and hides runs too short to need it
constexpr auto file_progress_period = 5s;         // keeps a log readable
constexpr std::string_view erase_line = "\r\033[K";
// A line that wrapped could not be erased, so the terminal is told to cut it off.
constexpr std::string_view wrap_off = "\033[?7l";
constexpr std::string_view wrap_on = "\033[?7h";

std::string one_line(const nlohmann::json& document) {
    return document.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

void write_line(std::ostream& stream, std::string_view text) {
    stream << fmt::format("{}{}", text, text.ends_with('\n') ? "" : "\n") << std::flush;
}

}  // namespace

Output::Output(bool json)
    : json_(json),
      on_terminal_(isatty(STDERR_FILENO) != 0),
      next_progress_(std::chrono::steady_clock::now() + terminal_progress_period) {}

Output::~Output() {
    clear_progress();
}

void Output::result(const nlohmann::json& document, std::string_view words) {
    clear_progress();
    write_line(std::cout, json_ ? one_line(document) : words);
    if (!std::cout) {
        throw std::system_error(errno, std::generic_category(), "cannot write the result");
    }
}

void Output::note(std::string_view words) {
    clear_progress();
    write_line(std::cerr, words);
}

void Output::progress(double fraction, std::string_view words) {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_progress_) {
        return;
    }
    const std::string line = fmt::format("[{:3.0f}%] {}", std::clamp(fraction, 0.0, 1.0) * 100, words);
    if (on_terminal_) {
        next_progress_ = now + terminal_progress_period;
        progress_drawn_ = true;
        std::cerr << fmt::format("{}{}{}{}", erase_line, wrap_off, line, wrap_on);
    } else {
        next_progress_ = now + file_progress_period;
        write_line(std::cerr, line);
    }
}

void Output::error(std::string_view program, std::string_view message) {
    std::string words = fmt::format("{}: ", program);
    for (std::size_t start = 0; start < message.size();) {
        const std::string_view line = message.substr(start, message.find('\n', start) - start);
        words += printable(line) + '\n';
        start += line.size() + 1;
    }
    note(words);
    if (json_) {
        write_line(std::cout, one_line({{"error", message}}));
    }
}

void Output::clear_progress() {
    if (progress_drawn_) {
        std::cerr << erase_line;
        progress_drawn_ = false;
    }
}

}  // namespace emberline
