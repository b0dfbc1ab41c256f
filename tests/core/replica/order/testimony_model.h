// The first half of a view's end after a power cut, as a model small enough to try every interleaving: from
// the voters' promises to a proposal. ending_model.h has the Paxos that follows.
//
// Every voter's card has lost a stable command, and one console has it. Voters lose and regain power at any
// step, and their promises stay on air. Time passes in ticks. All that is assumed is the stated limit: that
// console is heard before a quorum has run together for the length of the wait.
#pragma once

#include <cstddef>

namespace emberline::order_test {

struct WaitRules {
    bool whole_wait = true;    // it does not end when the remembered view's sources have testified
    bool second_round = true;  // the promises that count are made after it
    bool same_boots = true;    // by the boots that began it
};

struct PowerBounds {
    bool is_console_remembered = true;  // or a view that the voters have forgotten admitted it
    bool is_console_in_time = true;
    int power_cuts = 2;  // of one voter each, after the first
    WaitRules rules;
};

struct PowerVerdict {
    bool lost_the_command = false;
    bool kept_the_command = false;
    std::size_t states = 0;
};

[[nodiscard]] PowerVerdict explore_power_cuts(const PowerBounds& bounds);

}  // namespace emberline::order_test
