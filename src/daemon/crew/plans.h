// The plans that a console can run: those of its file, and silent tests.
#pragma once

#include <filesystem>

#include "core/service/roster/roster_log.h"
#include "daemon/crew/runs.h"

namespace emberline {

struct CheckedPlan {
    Plan plan;
    std::vector<std::vector<NodeId>> units;  // for each step, those that would owe a report. They rise
    std::string fault;                       // with one, no step may be sent
};

// Throws InputError if the file is no table of plans. A fault in a plan's line bars only that plan.
[[nodiscard]] std::vector<CheckedPlan> read_plans(const std::filesystem::path& file, const RosterLog& roster);

// A step for each of those topics that the targets have. Throws InputError.
[[nodiscard]] CheckedPlan plan_test(const std::string& to, const std::vector<std::string>& topics,
                                    const RosterLog& roster);

// As `send --to` takes them.
[[nodiscard]] std::string targets_text(std::span<const NodeId> units);

// Those that would have owed a report of the step at that index. Throws InputError for an unknown name.
[[nodiscard]] std::vector<NodeId> units_of(const Step& step, const RosterLog& roster,
                                           LogIndex index = end_of_log);

}  // namespace emberline
