// A run is one use of a plan, or one silent test. The log alone has all of it, under one subject: a head that
// lists its steps, a command for each step, and any that call steps off. journal/crew-jobs.md has the
// reasons.
#pragma once

#include <deque>
#include <map>

#include "core/entry/entry.h"

namespace emberline {

inline constexpr std::string_view run_subject = "run";
inline constexpr std::uint32_t start_max_s = 86'400;

using RunId = std::uint32_t;

struct Step {
    std::string to;  // as `send --to` takes it
    std::string topic;
    std::string action;
    std::uint32_t start_s = 0;  // 0 for at once
    bool operator==(const Step&) const = default;
};

struct Plan {
    std::string name;
    std::vector<Step> steps;
    bool is_test = false;
    bool operator==(const Plan&) const = default;
};

struct Run {
    RunId id = 0;
    Plan plan;
    Entry head;
    // By the step's place. Of two tries, the second is superseded wherever the first stands.
    std::multimap<std::size_t, Entry> sent;
    std::multimap<std::size_t, Entry> call_offs;

    [[nodiscard]] bool is_half_sent() const;
};

// With neither, any run of a plan.
struct RunChoice {
    std::optional<RunId> id;
    std::optional<std::string> name;
    bool may_be_test = true;  // if its id or name is given

    [[nodiscard]] bool fits(const Run& run) const;
};

[[nodiscard]] std::string head_text(RunId id, const Plan& plan);
// Its remark names the run and the step.
[[nodiscard]] std::string step_text(RunId id, std::size_t place, const Step& step);

class Runs {
public:
    static constexpr std::size_t tests_kept = 256;
    static constexpr std::size_t plans_kept = 1024;

    explicit Runs(LogIndex incident_began_at = 0) : incident_(incident_began_at) {}

    // Takes the subject's entries that apply, in order. It passes over any that is none of the above. False
    // if it has had to forget a plan's run.
    bool add(Entry entry);
    [[nodiscard]] const Run* last(const RunChoice& choice) const;
    [[nodiscard]] const std::deque<Run>& newest_first() const { return runs_; }

private:
    bool add_head(Run run);

    LogIndex incident_;
    std::deque<Run> runs_;
};

}  // namespace emberline
