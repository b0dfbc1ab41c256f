// A console whose card stalls for 4 s, every 12 s.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr TrueTime first_stall = 5s;
constexpr Duration stall_gap = 12s;

struct Waits {  // the longest, in seconds
    double own = 0;
    double others = 0;
};

Waits waits_of_commands_sent_from(TrueTime from) {
    Scenario scenario = field(grid_of(25), 2);
    add_load(scenario, nodes(1, 2), 10, 0s, 120s);
    for (TrueTime at = first_stall; at < 120s; at += stall_gap) {
        scenario.faults.push_back(
            {.at = at, .until = at + 1s, .kind = FaultKind::slow_disk, .nodes = {node(1)}, .sync_time = 4s});
    }
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(130s);
    Waits waits;
    for (const auto& [label, command] : mesh.submitted()) {
        if (command.at >= from) {
            double& longest = command.console == node(1) ? waits.own : waits.others;
            longest = std::max(longest, to_seconds(command.accepted_at.value_or(mesh.now()) - command.at));
        }
    }
    return waits;
}

SEEDED_STORY(SlowCardStory, ACardThatHasStalledBeforeDelaysOnlyItsOwnConsole) {
    const Waits waits = waits_of_commands_sent_from(first_stall + stall_gap - 2s);
    figure("others_wait_s", waits.others);
    figure("own_wait_s", waits.own);
}

// Nothing foretells it, and a stamp can be neither given up nor sent unsaved.
SEEDED_STORY(OpenBug, TheFirstStallOfAConsolesCardDelaysNobodyElse) {
    const Waits waits = waits_of_commands_sent_from(0s);
    figure("others_wait_s", waits.others);
}

double wait_at_a_console_that_starts(bool after_a_stall, std::uint64_t seed) {
    Scenario scenario = field(grid_of(16), 3);
    scenario.seed = seed;
    add_load(scenario, {node(1)}, 2, 0s, 40s);
    add_fault(scenario, FaultKind::crash, {node(3)}, 0s, 30s);
    if (after_a_stall) {
        scenario.faults.push_back(
            {.at = 15s, .until = 16s, .kind = FaultKind::slow_disk, .nodes = {node(1)}, .sync_time = 7s});
    }
    add_load(scenario, {node(3)}, 1, 30100ms, 31s);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(60s);
    for (const auto& [label, command] : mesh.submitted()) {
        if (command.console == node(3)) {
            return to_seconds(command.accepted_at.value() - command.at);
        }
    }
    throw std::logic_error("that console took no command");
}

// One seed's wait varies by a second either way, stall or not, so it takes several.
constexpr std::uint64_t starts = 8;

TEST(SlowCardStory, AnOldStallAtOneConsoleDelaysNoOtherThatStarts) {
    double added = 0;
    for (std::uint64_t seed = 1; seed <= starts; ++seed) {
        added += wait_at_a_console_that_starts(true, seed) - wait_at_a_console_that_starts(false, seed);
    }
    EXPECT_LE(added / starts, 1);
}

SEEDED_STORY(SlowCardStory, NoStartAfterAnOldStallIsFarSlowerThanTheSlowestWithoutOne) {
    double worst_usual = 0;
    for (std::uint64_t seed = 1; seed <= starts; ++seed) {
        worst_usual = std::max(worst_usual, wait_at_a_console_that_starts(false, seed));
    }
    figure("past_worst_usual_s", wait_at_a_console_that_starts(true, story_seed()) - worst_usual);
}

// Its stamps lead for the card, while a new view has put its clock ahead of mesh time. The simulator checks
// each least age.
TEST(SlowCardStory, WhatIsStampedEarlyInAViewIsNotCalledOlderThanItIs) {
    for (std::uint64_t seed = 1; seed <= 6; ++seed) {
        Scenario scenario = field(grid_of(4), 4);
        scenario.seed = seed;
        add_load(scenario, nodes(1, 4), 3, 0s, 30s);
        add_fault(scenario, FaultKind::crash, nodes(1, 2), 4s, 11s);
        scenario.faults.push_back({.at = 10s,
                                   .until = 12s + static_cast<int>(seed) * 1s,
                                   .kind = FaultKind::slow_disk,
                                   .nodes = nodes(1, 4),
                                   .sync_time = 4s});
        Mesh mesh{scenario};
        warm_up(mesh);
        EXPECT_NO_THROW(mesh.run_for(70s)) << "seed " << seed;
        EXPECT_GT(mesh.delivered_count(node(4)), 10U);
    }
}

}  // namespace
}  // namespace emberline
