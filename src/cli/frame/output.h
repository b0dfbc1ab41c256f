#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace emberline {

// Results go to standard output, and all else to standard error. Each call writes whole lines and flushes.
class Output {
public:
    explicit Output(bool json);
    ~Output();
    Output(const Output&) = delete;
    Output& operator=(const Output&) = delete;

    [[nodiscard]] bool wants_json() const { return json_; }

    // One of the two, as --json says. The JSON takes one line, so repeated calls give JSON Lines. Pass
    // other people's text through printable() on its way into `words`.
    void result(const nlohmann::json& document, std::string_view words);
    // A remark or warning.
    void note(std::string_view words);
    // Call it as often as you like: it redraws one line of a terminal, and writes to a file only rarely.
    void progress(double fraction, std::string_view words);
    void error(std::string_view program, std::string_view message);

private:
    void clear_progress();

    bool json_;
    bool on_terminal_;
    bool progress_drawn_ = false;
    std::chrono::steady_clock::time_point next_progress_;
};

}  // namespace emberline
