// A run's figures and each promise's verdict. docs/scenarios.md defines them.
#pragma once

#include <limits>
#include <string>

#include "core/transport.h"
#include "scenario/scenario.h"

namespace emberline {

// Times here are in seconds. This one stands for "it never happened".
inline constexpr double never = std::numeric_limits<double>::infinity();

struct Spread {
    std::size_t count = 0;
    double p50 = 0;
    double p90 = 0;
    double p99 = 0;
    double max = 0;
};

enum class Outcome : std::uint8_t {
    held,
    broken,
    not_judged,  // the run lies outside the promise's stated conditions, or never put it to the test
};

struct Verdict {
    std::string name;
    Outcome outcome = Outcome::held;
    std::string detail;  // the figure, or the first violation
};

struct Report {
    Spread everywhere;
    double goodput = 0;
    std::optional<double> cost;
    std::optional<double> air_cost;
    double stall = 0;
    std::array<Verdict, 5> promises;

    // No wrong answer: one order, only submitted bytes, no skip or repeat, nothing accepted replaced.
    bool safe = true;
    // Every command of a connected console, and every accepted one, reached every connected node.
    bool complete = true;
    [[nodiscard]] bool passed() const;  // safe, complete, and no promise broken
};

[[nodiscard]] std::string summary_text(const Report& report);  // for a terminal
[[nodiscard]] std::string report_json(const Report& report);   // as in report.json

}  // namespace emberline
