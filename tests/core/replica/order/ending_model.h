// The end of one view, as a model small enough to try every interleaving. The view has one command and then a
// plan. Whatever was once said may be heard at any later time, or never. Answers are counted by the real
// Quorum.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace emberline::order_test {

enum class Rule : unsigned char {
    none,
    freeze,
    named_boot_only,
    largest_held,
    adopt_proposals,
    boot_in_the_ballot,
    holding_stops_at_a_plan,
    keep_the_plan,
    larger_quorums,
    blank_answers,
};

struct Bounds {
    std::size_t voters = 3;
    int rounds = 2;
    int restarts = 0;
    int old_disks = 0;
    int wipes = 0;
    Rule without = Rule::none;
};

struct Verdict {
    std::optional<std::string_view> violation;
    std::size_t states = 0;
    bool reached_planned_end = false;
    bool reached_forced_end = false;
};

[[nodiscard]] Verdict explore_endings(const Bounds& bounds);

}  // namespace emberline::order_test
